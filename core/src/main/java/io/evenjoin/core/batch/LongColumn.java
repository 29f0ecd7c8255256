package io.evenjoin.core.batch;

import java.util.Arrays;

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

    /** Builds a {@link LongColumn}. */
    public static final class Builder extends Column.Builder {
        private long[] values;

        Builder(int capacity) {
            super(capacity);
            values = new long[capacity];
        }

        @Override
        public LongColumn build() {
            return new LongColumn(values, nullsOrNone());
        }

        public void appendValue(long value) {
            reserve(1);
            values[rows++] = value;
        }

        @Override
        public void appendNull() {
            appendValue(0);
            writableNulls()[rows - 1] = true;
        }

        @Override
        void append(Column source, int count) {
            reserve(count);
            appendNulls(source, count);
            System.arraycopy(((LongColumn) source).values(), 0, values, rows, count);
            rows += count;
        }

        @Override
        void gather(Column source, int[] positions, int from, int to) {
            reserve(to - from);
            gatherNulls(source, positions, from, to);
            long[] sourceValues = ((LongColumn) source).values();
            for (int i = from, row = rows; i < to; i++, row++) {
                values[row] = sourceValues[positions[i]];
            }
            rows += to - from;
        }

        @Override
        long sizeBytes() {
            return (long) rows * Long.BYTES;
        }

        @Override
        void resize() {
            values = Arrays.copyOf(values, capacity);
        }
    }
}
