package io.evenjoin.core.batch;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** A growing {@link Batch}. What {@link #build} returns shares its arrays, and is valid until the next change. */
public final class BatchBuilder {
    private final Column.Builder[] columns;

    public BatchBuilder(List<ColumnType> columnTypes, int expectedRows) {
        this(columnTypes, Map.of(), expectedRows);
    }

    /** @param dictionaries for the columns that are to be built as a {@link DictionaryColumn}, by index */
    public BatchBuilder(List<ColumnType> columnTypes, Map<Integer, Dictionary> dictionaries, int expectedRows) {
        columns = new Column.Builder[columnTypes.size()];
        for (int i = 0; i < columns.length; i++) {
            columns[i] = switch (columnTypes.get(i)) {
                case LONG -> new LongColumn.Builder(expectedRows);
                case BYTES ->
                    dictionaries.containsKey(i)
                            ? new DictionaryColumn.Builder(dictionaries.get(i), expectedRows)
                            : new BytesColumn.Builder(expectedRows);
            };
        }
    }

    /** Returns a column's builder, for appending single values. Every column must get the same number. */
    public Column.Builder column(int index) {
        return columns[index];
    }

    public void append(Batch source) {
        for (int i = 0; i < columns.length; i++) {
            columns[i].append(source.column(i), source.rows());
        }
    }

    /** Makes room for that many more rows. */
    public void reserve(int rows) {
        for (Column.Builder column : columns) {
            column.reserve(rows);
        }
    }

    /** Makes room at once for the text and binary values of all these batches, so that appending them copies no array. */
    public void reserveFor(Iterator<Batch> batches) {
        long[] bytes = new long[columns.length];
        batches.forEachRemaining(batch ->
                Arrays.setAll(bytes, i -> bytes[i] + valueBytes(batch.column(i), batch.rows())));
        for (int i = 0; i < columns.length; i++) {
            columns[i].reserveExactly(bytes[i]);
        }
    }

    private static int valueBytes(Column column, int rows) {
        Column stored = column instanceof DictionaryColumn encoded ? encoded.others() : column;
        return stored instanceof BytesColumn values ? values.offsets()[rows] - values.offsets()[0] : 0;
    }

    public void appendNulls(int rows) {
        for (Column.Builder column : columns) {
            for (int row = 0; row < rows; row++) {
                column.appendNull();
            }
        }
    }

    /** Appends the source's rows at {@code positions[from .. to)}. */
    public void gather(Batch source, int[] positions, int from, int to) {
        for (int i = 0; i < columns.length; i++) {
            columns[i].gather(source.column(i), positions, from, to);
        }
    }

    /** Likewise, with nulls in all columns but the kept ones. */
    public void gather(Batch source, int[] positions, int from, int to, BitSet kept) {
        for (int i = 0; i < columns.length; i++) {
            if (kept.get(i)) {
                columns[i].gather(source.column(i), positions, from, to);
            } else {
                for (int row = from; row < to; row++) {
                    columns[i].appendNull();
                }
            }
        }
    }

    /** Appends the rows that {@link BatchSerializer#serialize} wrote. They must have no dictionary ids. */
    public void deserialize(byte[] serialized) {
        append(new BatchDeserializer(Map.of()).deserialize(SerializedRows.of(serialized)));
    }

    /** Returns the number of rows, or zero if there are no columns. */
    public int rows() {
        return columns.length == 0 ? 0 : columns[0].rows;
    }

    public long sizeBytes() {
        long bytes = 0;
        for (Column.Builder column : columns) {
            bytes += column.sizeBytes();
        }
        return bytes;
    }

    public Batch build() {
        Column[] built = new Column[columns.length];
        for (int i = 0; i < columns.length; i++) {
            built[i] = columns[i].build();
        }
        return new Batch(rows(), List.of(built));
    }

    public void clear() {
        for (Column.Builder column : columns) {
            column.clear();
        }
    }
}
