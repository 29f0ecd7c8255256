package io.evenjoin.storage.scan;

import java.util.Arrays;

/**
 * Says which rows of a window have a value, with one bit for each, and moves the values to their rows. The columns
 * that are read side by side use one in turn, so that it stays in the cache.
 */
final class Presence {
    private final long[] values;
    private final int[] valuePositions;
    private final int[] valuesBefore;
    private long[] bits;
    private long[] spareBits;

    Presence(int windowRows) {
        values = new long[windowRows];
        valuePositions = new int[windowRows];
        bits = new long[words(windowRows) + 1];
        spareBits = new long[bits.length];
        valuesBefore = new int[bits.length];
    }

    /** Reads the levels of the next rows, and returns how many have a value. */
    int read(RleBitPackingDecoder levels, int rows) {
        levels.readBits(bits, rows);
        int present = 0;
        for (int word = 0; word < words(rows); word++) {
            valuesBefore[word] = present;
            present += Long.bitCount(bits[word]);
        }
        return present;
    }

    /**
     * Narrows the window to some of its rows. Returns how many of those have a value, and lists where these are among
     * the window's values in {@link #valuePositions}.
     */
    int retain(int[] rows, int kept) {
        Arrays.fill(spareBits, 0, words(kept), 0);
        int present = 0;
        for (int i = 0; i < kept; i++) {
            int row = rows[i];
            long word = bits[row >>> 6];
            long bit = word >>> row & 1;
            valuePositions[present] = valuesBefore[row >>> 6] + Long.bitCount(word & ~(-1L << row));
            spareBits[i >>> 6] |= bit << i;
            present += (int) bit;
        }
        long[] narrowed = spareBits;
        spareBits = bits;
        bits = narrowed;
        return present;
    }

    int[] valuePositions() {
        return valuePositions;
    }

    /** Where the values must be put, one after another, for {@link #spread}. */
    long[] values() {
        return values;
    }

    /** Moves the values to their rows, and zeroes the nulls. */
    void spread(long[] window, boolean[] nulls, int rows) {
        Arrays.fill(window, 0, rows, 0);
        Arrays.fill(nulls, 0, rows, true);
        int next = 0;
        for (int word = 0; word < words(rows); word++) {
            for (long left = bits[word]; left != 0; left &= left - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(left);
                window[row] = values[next++];
                nulls[row] = false;
            }
        }
    }

    private static int words(int rows) {
        return (rows + Long.SIZE - 1) / Long.SIZE;
    }
}
