package io.evenjoin.core.batch;

/**
 * Values of any length; row {@code i} is {@code bytes[offsets[i] .. offsets[i + 1])}, and the first need not begin at
 * zero. Strings and binaries are
 * themselves, and a decimal of over 18 digits is its unscaled value in the fewest big-endian two's-complement bytes.
 * Any other type, nested ones included, is opaque to all but the code that made the batch.
 */
public record BytesColumn(int[] offsets, byte[] bytes, boolean[] nulls) implements Column {
    /** Spare bytes after the last value, so that short values can be copied and hashed in whole words. */
    public static final int SLACK_BYTES = 32;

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
        int length = 0;
        for (int row = 0; row < rows; row++) {
            length = Math.max(length, offsets[row + 1] - offsets[row]);
        }
        return (long) Integer.BYTES + length;
    }

    void addLengths(int rows, long[] sums) {
        for (int row = 0; row < rows && offsets[rows] > offsets[0]; row++) {
            sums[row] += length(row);
        }
    }

    /** The total length of the values at {@code positions[from .. to)}. */
    public long valueBytes(int[] positions, int from, int to) {
        long length = 0;
        for (int i = from; i < to; i++) {
            length += length(positions[i]);
        }
        return length;
    }
}
