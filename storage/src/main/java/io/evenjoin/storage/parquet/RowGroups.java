package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodedRowGroup.Chunk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Counts an attempt's rows, on which the size of its row groups depends, and hands on the finished row groups. */
final class RowGroups {
    private final Consumer<EncodedRowGroup> target;
    private final WriterLimits limits;
    private long expectedRows;
    private long assumedRows;

    RowGroups(Consumer<EncodedRowGroup> target, WriterLimits limits) {
        this.target = target;
        this.limits = limits;
    }

    void expect(long rows) {
        expectedRows += rows;
    }

    long expectedRows() {
        return expectedRows;
    }

    /** The most rows that a row group may have now. */
    int groupRows() {
        return limits.groupRows(assumedRows + expectedRows);
    }

    void assumeEarlierRows(long rows) {
        assumedRows = rows;
    }

    /** Takes the chunks of a row group's two sides in either order, each by its index in the schema. */
    void write(Map<Integer, Chunk> oneSide, Map<Integer, Chunk> otherSide, long rows) {
        Map<Integer, Chunk> columns = new TreeMap<>(oneSide);
        columns.putAll(otherSide);
        target.accept(new EncodedRowGroup(rows, List.copyOf(columns.values())));
    }
}
