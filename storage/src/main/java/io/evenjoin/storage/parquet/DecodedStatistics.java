package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.schema.PrimitiveType;

/** Computes the statistics of a copied chunk of a flat column from its decoded values, since the input's may be false. */
final class DecodedStatistics implements ObjIntConsumer<Column> {
    private final ColumnChunkStatistics statistics;
    private final Values values;
    private int[] allRows = new int[0];
    private int[] definedRows = new int[0];

    DecodedStatistics(PrimitiveType type) {
        statistics = new ColumnChunkStatistics(type);
        values = new Values(type);
    }

    @Override
    public void accept(Column column, int rows) {
        if (allRows.length < rows) {
            allRows = IntStream.range(0, rows).toArray();
            definedRows = new int[rows];
        }
        boolean[] nulls = column.nulls();
        int defined = nulls == null ? rows : findDefined(nulls, rows);
        values.clear();
        values.gather(column, nulls == null ? allRows : definedRows, 0, defined);
        statistics.addNulls(rows - defined);
        statistics.add(values, () -> allRows, defined);
    }

    Statistics toFooter() {
        return statistics.toFooter();
    }

    private int findDefined(boolean[] nulls, int rows) {
        int defined = 0;
        for (int row = 0; row < rows; row++) {
            definedRows[defined] = row;
            defined += nulls[row] ? 0 : 1;
        }
        return defined;
    }
}
