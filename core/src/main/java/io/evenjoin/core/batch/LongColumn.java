package io.evenjoin.core.batch;

/**
 * Values of at most 64 bits, sign-extended: booleans as 0 or 1, integers, dates, times, the unscaled value of decimals
 * of up to 18 digits, and the raw bits of floats and doubles.
 */
public record LongColumn(long[] values, boolean[] nulls) implements Column {
    @Override
    public long sizeBytes(int from, int to) {
        return (long) (to - from) * Long.BYTES;
    }

    @Override
    public long sizeBytes(int[] positions, int from, int to) {
        return sizeBytes(from, to);
    }

    @Override
    public long maxValueBytes(int rows) {
        return Long.BYTES;
    }
}
