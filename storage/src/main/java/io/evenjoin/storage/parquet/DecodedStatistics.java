package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.schema.PrimitiveType;

/** Computes the statistics of a copied chunk from the values that occur in it, since the input's may be false. */
final class DecodedStatistics implements ObjIntConsumer<Column> {
    private final ColumnChunkStatistics statistics;
    private final Values values;
    private final PageEncoder encoder;

    DecodedStatistics(PrimitiveType type, PageEncoder encoder) {
        statistics = new ColumnChunkStatistics(type);
        values = new Values(type);
        this.encoder = encoder;
    }

    /** @param column has no nulls */
    @Override
    public void accept(Column column, int count) {
        int[] all = encoder.identity(count);
        values.clear();
        values.gather(column, all, 0, count);
        statistics.add(values, () -> all, count);
    }

    Statistics toFooter(long nulls) {
        statistics.addNulls(nulls);
        return statistics.toFooter();
    }
}
