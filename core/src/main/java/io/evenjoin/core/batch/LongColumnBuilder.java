package io.evenjoin.core.batch;

import java.util.Arrays;

/** Builds a {@link LongColumn}. */
public final class LongColumnBuilder extends ColumnBuilder {
    private long[] values;

    LongColumnBuilder(int capacity) {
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
