package io.evenjoin.core.task;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One task's part of a tile whose output is too large for one task. Each side's rows are assigned to stripes by their
 * position, and a share pairs each left stripe with one right stripe, as in a Latin square. Every row thus has an equal
 * part of its partners in each share. The output is even whichever rows make it: a few wide ones, or a few that pass a
 * condition with all the others.
 *
 * <pre>
 *                 right stripe
 *                  0   1   2
 *    left     0  | 0 | 1 | 2 |      the share that has these pairs
 *    stripe   1  | 2 | 0 | 1 |
 *             2  | 1 | 2 | 0 |
 * </pre>
 *
 * @param dividesRight false for an as-of join, whose left rows must meet all their partners: a share is then one left
 *     stripe
 */
public record TileShare(int index, int count, boolean dividesRight) implements Serializable {
    public static final TileShare WHOLE = new TileShare(0, 1, true);

    public TileShare {
        Objects.checkIndex(index, count);
    }

    /**
     * Returns a row's group in this share; a left and a right row meet here if their groups are equal. The stripes are
     * rotated for each run of {@code count} rows, so that a periodic pattern in the rows cannot favour one.
     */
    public int group(Side side, long position) {
        if (isUndivided(side)) {
            return 0;
        }
        long first = Key.reduce(Key.mix(2 * (position / count) + side.ordinal()), count);
        return (int) ((first + position + side.of(index, 0)) % count);
    }

    /** Returns how many pairs are in this share, given the tile's rows on each side. */
    public long area(Both<Long> rows) {
        Both<long[]> sizes = Both.of(side -> groupSizes(side, rows.on(side)));
        return IntStream.range(0, count)
                .mapToLong(group -> sizes.left()[group] * sizes.right()[group])
                .sum();
    }

    private boolean isUndivided(Side side) {
        return side == Side.RIGHT && !dividesRight;
    }

    private long[] groupSizes(Side side, long rows) {
        long[] sizes = new long[count];
        if (isUndivided(side)) {
            sizes[0] = rows;
            return sizes;
        }
        Arrays.fill(sizes, rows / count);
        LongStream.range(rows - rows % count, rows).forEach(position -> sizes[group(side, position)]++);
        return sizes;
    }
}
