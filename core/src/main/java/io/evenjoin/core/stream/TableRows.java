package io.evenjoin.core.stream;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The chunks of a table, column by column, so that a value is found from its row's id in few steps. */
final class TableRows {
    final Tuning tuning;
    final List<TableColumn> columns;

    /** By chunk, then by row. */
    private final int[][] rowBytes;

    /**
     * @param dictionary null unless the numbers are ids
     * @param fixedLength that of the texts of all chunks, or {@link BytesColumn#VARIABLE}
     */
    record TableColumn(
            ColumnType type, Dictionary dictionary, StoredColumn[] chunks, int fixedLength, boolean hasNulls) {
        boolean hasFields() {
            return type == ColumnType.LONG || dictionary != null || hasNulls;
        }

        long number(int id) {
            return chunks[id >>> TableChunk.ROW_BITS].number(TableChunk.positionOf(id));
        }
    }

    TableRows(JoinSpec spec, Side side, TableChunk[] chunks) {
        tuning = spec.tuning();
        rowBytes = Arrays.stream(chunks).map(chunk -> chunk.rowBytes).toArray(int[][]::new);
        List<ColumnType> types = spec.columnTypes().on(side);
        columns = IntStream.range(0, types.size())
                .mapToObj(index ->
                        column(types.get(index), spec.dictionaries().on(side).get(index), chunks, index))
                .toList();
    }

    int rowBytes(int id) {
        return rowBytes[id >>> TableChunk.ROW_BITS][TableChunk.positionOf(id)];
    }

    private static TableColumn column(ColumnType type, Dictionary dictionary, TableChunk[] chunks, int index) {
        StoredColumn[] stored = new StoredColumn[chunks.length];
        int fixedLength = chunks.length == 0 ? 0 : chunks[0].columns[index].fixedLength();
        boolean hasNulls = false;
        for (int chunk = 0; chunk < chunks.length; chunk++) {
            stored[chunk] = chunks[chunk].columns[index];
            fixedLength = stored[chunk].fixedLength() == fixedLength ? fixedLength : BytesColumn.VARIABLE;
            hasNulls |= stored[chunk].nullMask() != 0;
        }
        return new TableColumn(type, dictionary, stored, fixedLength, hasNulls);
    }
}
