package io.evenjoin.core.batch;

import java.util.Arrays;

/** A growing {@link Column}. What {@link #build} returns shares its arrays, and is valid until the next change. */
public abstract sealed class ColumnBuilder permits LongColumnBuilder, BytesColumnBuilder, DictionaryColumnBuilder {
    int rows;
    int capacity;
    private boolean[] nulls;

    ColumnBuilder(int capacity) {
        this.capacity = capacity;
    }

    public abstract Column build();

    public abstract void appendNull();

    /** Appends the first {@code count} rows of the source. */
    abstract void append(Column source, int count);

    /** Appends the source's rows at {@code positions[from .. to)}. */
    abstract void gather(Column source, int[] positions, int from, int to);

    abstract long sizeBytes();

    abstract void resize();

    void clear() {
        if (nulls != null) {
            Arrays.fill(nulls, 0, rows, false);
        }
        rows = 0;
    }

    final void reserve(int count) {
        int needed = Math.addExact(rows, count);
        if (needed > capacity) {
            capacity = Math.max(needed, capacity + capacity / 2);
            nulls = nulls == null ? null : Arrays.copyOf(nulls, capacity);
            resize();
        }
    }

    final boolean[] nullsOrNone() {
        return nulls;
    }

    final boolean[] writableNulls() {
        if (nulls == null) {
            nulls = new boolean[capacity];
        }
        return nulls;
    }

    final void appendNulls(Column source, int count) {
        if (source.nulls() != null) {
            System.arraycopy(source.nulls(), 0, writableNulls(), rows, count);
        }
    }

    final void gatherNulls(Column source, int[] positions, int from, int to) {
        boolean[] isNull = source.nulls();
        if (isNull != null) {
            boolean[] target = writableNulls();
            for (int i = from, row = rows; i < to; i++, row++) {
                target[row] = isNull[positions[i]];
            }
        }
    }
}
