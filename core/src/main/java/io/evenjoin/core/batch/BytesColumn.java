package io.evenjoin.core.batch;

import java.util.Arrays;

/**
 * Values of any length; row {@code i} is {@code bytes[offsets[i] .. offsets[i + 1])}, and the first need not begin at
 * zero. Strings and binaries are
 * themselves, and a decimal of over 18 digits is its unscaled value in the fewest big-endian two's-complement bytes.
 * Any other type, nested ones included, is opaque to all but the code that made the batch.
 *
 * @param fixedLength the length of every value, a null's included, or {@link #VARIABLE} if they may differ. Ids and codes
 *     usually have one length, and then need neither their offsets nor a branch.
 */
public record BytesColumn(int[] offsets, byte[] bytes, boolean[] nulls, int fixedLength) implements Column {
    /** Spare bytes after the last value, so that short values can be copied and hashed in whole words. */
    public static final int SLACK_BYTES = 32;

    public static final int VARIABLE = -1;

    public BytesColumn(int[] offsets, byte[] bytes, boolean[] nulls) {
        this(offsets, bytes, nulls, VARIABLE);
    }

    public int length(int row) {
        return offsets[row + 1] - offsets[row];
    }

    @Override
    public long sizeBytes(int from, int to) {
        return (long) (to - from) * Integer.BYTES + offsets[to] - offsets[from];
    }

    @Override
    public long sizeBytes(int[] positions, int from, int to) {
        return (long) (to - from) * Integer.BYTES + valueBytes(positions, from, to);
    }

    @Override
    public long maxValueBytes(int rows) {
        int length = Math.max(0, fixedLength);
        for (int row = 0; row < rows && fixedLength == VARIABLE; row++) {
            length = Math.max(length, offsets[row + 1] - offsets[row]);
        }
        return (long) Integer.BYTES + length;
    }

    /** The total length of the values at {@code positions[from .. to)}. */
    public long valueBytes(int[] positions, int from, int to) {
        if (fixedLength != VARIABLE) {
            return (long) fixedLength * (to - from);
        }
        long length = 0;
        for (int i = from; i < to; i++) {
            length += length(positions[i]);
        }
        return length;
    }

    /** Adds each row's length to its sum, unless the length is fixed. */
    void addVariableLengths(int rows, long[] sums) {
        if (fixedLength == VARIABLE) {
            for (int row = 0; row < rows; row++) {
                sums[row] += length(row);
            }
        }
    }

    /** Fills in the offsets of so many values of one length, after {@code offsets[row]}. */
    public static void countUp(int[] offsets, int row, int rows, int length) {
        int at = offsets[row];
        if (length == 0) {
            Arrays.fill(offsets, row, row + rows + 1, at);
            return;
        }
        for (int next = row + 1; next < row + rows + 1; next++) {
            at += length;
            offsets[next] = at;
        }
    }
}
