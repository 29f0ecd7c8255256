package io.evenjoin.storage.parquet;

import java.util.Arrays;
import java.util.BitSet;

/** Some rows of a row group, as a list and as bits. All its columns share them. */
public final class PickedRows {
    /** How many numbers that are greater than any limit must follow a list of positions. */
    public static final int SENTINELS = 16;

    private final IntList list = new IntList();
    private long[] words;
    private int count;

    void set(BitSet rows) {
        words = rows.toLongArray();
        count = rows.cardinality();
        int[] target = list.scratch(count + SENTINELS);
        for (int word = 0, next = 0; word < words.length; word++) {
            for (long left = words[word]; left != 0; left &= left - 1) {
                target[next++] = word * Long.SIZE + Long.numberOfTrailingZeros(left);
            }
        }
        end(target, count);
    }

    public int count() {
        return count;
    }

    /** The rows in ascending order, and then the {@link #SENTINELS}. */
    public int[] list() {
        return list.array();
    }

    /** Which of the 64 rows from this one on are picked. It may be any number. */
    public long bitsFrom(int row) {
        return word(row >> 6) >>> row | word((row >> 6) + 1) << 1 << ~row;
    }

    /** Adds the {@link #SENTINELS} to a list of positions. */
    public static void end(int[] positions, int count) {
        Arrays.fill(positions, count, count + SENTINELS, Integer.MAX_VALUE);
    }

    /** The index of the first position from that index on which is not less than the limit. */
    public static int endOf(int[] positions, int from, int limit) {
        int at = from;
        while (positions[at + SENTINELS - 1] < limit) {
            at += SENTINELS;
        }
        // No branch could be predicted.
        at += 8 & (int) ((positions[at + 7] - (long) limit) >> Integer.SIZE);
        at += 4 & (int) ((positions[at + 3] - (long) limit) >> Integer.SIZE);
        at += 2 & (int) ((positions[at + 1] - (long) limit) >> Integer.SIZE);
        return at + (1 & (int) ((positions[at] - (long) limit) >> Integer.SIZE));
    }

    private long word(int index) {
        return index >= 0 && index < words.length ? words[index] : 0;
    }
}
