package io.evenjoin.spark.execution.output;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.spark.parquet.ParquetLayouts;
import io.evenjoin.storage.parquet.ResultLayout;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * What a writer must know of the batches of a {@link BatchProducer}.
 *
 * @param columns where each field of the schema is in the batches
 * @param sides all the columns of each side's batches
 * @param firstLeaves where those nested columns begin that the batches have as leaves
 */
public record ResultShape(
        StructType schema,
        List<ResultColumn> columns,
        Both<List<Attribute>> sides,
        boolean isPacked,
        List<ResultColumn> firstLeaves) {
    public ResultShape(StructType schema, List<ResultColumn> columns, Both<List<Attribute>> sides, boolean isPacked) {
        this(schema, columns, sides, isPacked, List.of());
    }

    /** The Parquet layout of some of the fields. */
    public ResultLayout layout(IntPredicate isStored) {
        List<Integer> stored =
                IntStream.range(0, schema.size()).filter(isStored).boxed().toList();
        return ParquetLayouts.of(
                new StructType(
                        stored.stream().map(field -> schema.fields()[field]).toArray(StructField[]::new)),
                stored.stream().map(columns()::get).toList(),
                firstLeaves);
    }
}
