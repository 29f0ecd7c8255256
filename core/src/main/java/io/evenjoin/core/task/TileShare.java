package io.evenjoin.core.task;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One of several tasks' part of a tile's pairs. Each side's rows are dealt into stripes by their position, and a share pairs
 * each left stripe with one right stripe. So every row has an equal part of its partners in each share, and it does not
 * matter which rows make the output: a few wide ones, or a few that pass a condition with all the others.
 *
 * <pre>
 *                 right stripe
 *                  0   1   2
 *    left     0  | 0 | 1 | 2 |      the share that has these pairs
 *    stripe   1  | 2 | 0 | 1 |
 *             2  | 1 | 2 | 0 |
 * </pre>
 */
public record TileShare(int index, int count) implements Serializable {
    public static final TileShare WHOLE = new TileShare(0, 1);

    /** Rows of the two sides meet in this share if they have the same. Each run of rows starts at another stripe. */
    public int group(Side side, long position) {
        long first = Key.reduce(Key.mix(2 * (position / count) + side.ordinal()), count);
        return (int) ((first + position + side.of(index, 0)) % count);
    }

    /** How many of the pairs of so many rows are in this share. */
    public long area(Both<Long> rows) {
        Both<long[]> sizes = Both.of(side -> groupSizes(side, rows.on(side)));
        return IntStream.range(0, count)
                .mapToLong(group -> sizes.left()[group] * sizes.right()[group])
                .sum();
    }

    private long[] groupSizes(Side side, long rows) {
        long[] sizes = new long[count];
        Arrays.fill(sizes, rows / count);
        LongStream.range(rows - rows % count, rows).forEach(position -> sizes[group(side, position)]++);
        return sizes;
    }
}
