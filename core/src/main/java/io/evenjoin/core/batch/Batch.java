package io.evenjoin.core.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Some rows of one side, stored by column.
 *
 * @param rowSizes the memory that each row takes, or null unless the batch was {@link #measured}
 */
public record Batch(int rows, List<Column> columns, long[] rowSizes) {
    /** With fewer columns whose values vary in size, it is as fast to measure rows column by column each time. */
    private static final int MIN_MEASURED_COLUMNS = 3;

    public Batch(int rows, List<Column> columns) {
        this(rows, columns, null);
    }

    /** Returns a batch of nulls. Its columns share their arrays, so a wide one costs no more than a narrow one. */
    public static Batch ofNulls(List<ColumnType> columnTypes, int rows) {
        boolean[] nulls = new boolean[rows];
        Arrays.fill(nulls, true);
        Column longs = new LongColumn(new long[rows], nulls);
        Column bytes = new BytesColumn(new int[rows + 1], new byte[BytesColumn.SLACK_BYTES], nulls);
        return new Batch(
                rows,
                columnTypes.stream()
                        .map(columnType -> columnType == ColumnType.LONG ? longs : bytes)
                        .toList());
    }

    public Column column(int index) {
        return columns.get(index);
    }

    /** Returns the same rows with more columns. No value is copied. */
    public Batch plus(List<Column> more) {
        List<Column> all = new ArrayList<>(columns);
        all.addAll(more);
        return new Batch(rows, all);
    }

    /** Returns the same rows with each column at its place in a wider batch. The other places hold null, and must not be read. */
    public Batch placedAt(List<Integer> places) {
        Column[] placed = new Column[places.isEmpty() ? 0 : Collections.max(places) + 1];
        for (int i = 0; i < places.size(); i++) {
            placed[places.get(i)] = columns.get(i);
        }
        return new Batch(rows, Arrays.asList(placed));
    }

    public List<ColumnType> columnTypes() {
        return columns.stream()
                .map(column -> column instanceof LongColumn ? ColumnType.LONG : ColumnType.BYTES)
                .toList();
    }

    /**
     * Returns the same rows, such that finding their size does not take longer the more columns they have.
     *
     * @param sizes has room for each row, and belongs to the result
     */
    public Batch measured(long[] sizes) {
        int varying = 0;
        for (Column column : columns) {
            boolean varies = column instanceof DictionaryColumn
                    || (column instanceof BytesColumn plain && plain.fixedLength() == BytesColumn.VARIABLE);
            varying += varies ? 1 : 0;
        }
        if (varying < MIN_MEASURED_COLUMNS) {
            return this;
        }
        sizeOfEachRow(sizes);
        return new Batch(rows, columns, sizes);
    }

    /** Fills the start of the array with the memory that each row takes. */
    public void sizeOfEachRow(long[] sizes) {
        long fixedBytes = 0;
        for (Column column : columns) {
            fixedBytes += column instanceof LongColumn
                    ? Long.BYTES
                    : Integer.BYTES
                            + Math.max(0, DictionaryColumn.plainPart(column).fixedLength());
        }
        Arrays.fill(sizes, 0, rows, fixedBytes);
        for (Column column : columns) {
            if (column instanceof DictionaryColumn encoded) {
                encoded.dictionary().addLengths(encoded.ids(), rows, sizes);
            }
            if (!(column instanceof LongColumn)) {
                DictionaryColumn.plainPart(column).addVariableLengths(rows, sizes);
            }
        }
    }

    /** The memory that rows {@code [from, to)} take. */
    public long sizeBytes(int from, int to) {
        if (rowSizes != null) {
            return sum(rowSizes, from, to);
        }
        long bytes = 0;
        for (Column column : columns) {
            bytes += column.sizeBytes(from, to);
        }
        return bytes;
    }

    /** The memory that the rows at {@code positions[from .. to)} would take as a batch of their own. */
    public long sizeBytes(int[] positions, int from, int to) {
        if (rowSizes != null) {
            return sum(rowSizes, positions, from, to);
        }
        long bytes = 0;
        for (Column column : columns) {
            bytes += column.sizeBytes(positions, from, to);
        }
        return bytes;
    }

    /** Returns an upper bound on the memory of any one row. */
    public long maxRowBytes() {
        long bytes = 0;
        for (Column column : columns) {
            bytes += column.maxValueBytes(rows);
        }
        return bytes;
    }

    /** The most rows for a batch of so many columns: those that are asked for, unless that makes over a million values. */
    public static int rowsFitting(int columns, int rows) {
        return Math.min(rows, Math.max(1, (1 << 20) / Math.max(1, columns)));
    }

    private static long sum(long[] sizes, int from, int to) {
        long sum = 0;
        for (int row = from; row < to; row++) {
            sum += sizes[row];
        }
        return sum;
    }

    private static long sum(long[] sizes, int[] positions, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += sizes[positions[i]];
        }
        return sum;
    }
}
