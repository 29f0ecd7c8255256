package io.evenjoin.spark.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.storage.parquet.Shredder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.execution.datasources.parquet.ParquetWriteSupport;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.Platform;

/**
 * Shreds a nested field. Each value is an {@link UnsafeRow} with that one field. Structs, arrays and maps of ordinary
 * types are walked by a {@link NestedValue}, and all others by Spark's Parquet write support.
 */
record SparkShredder(StructField field) implements Shredder {
    @Override
    public ObjIntConsumer<Column> writingTo(RecordConsumer consumer, List<? extends Leaf> leaves) {
        if (NestedValue.canWalk(field.dataType())) {
            NestedValue value = NestedValue.ofField(field.dataType(), leaves);
            return asRows(row -> value.write(row, 0, 0));
        }
        ParquetWriteSupport writer =
                SparkParquet.of(new StructType().add(field)).rowWriter();
        writer.prepareForWrite(consumer);
        return asRows(writer::write);
    }

    private static ObjIntConsumer<Column> asRows(Consumer<UnsafeRow> writer) {
        UnsafeRow row = new UnsafeRow(1);
        long[] nullBitsAndNumber = new long[2];
        return (column, position) -> {
            if (column instanceof BytesColumn opaque) {
                long offset = (long) Platform.BYTE_ARRAY_OFFSET + opaque.offsets()[position];
                row.pointTo(opaque.bytes(), offset, opaque.length(position));
            } else {
                nullBitsAndNumber[1] = ((LongColumn) column).values()[position];
                row.pointTo(nullBitsAndNumber, Platform.LONG_ARRAY_OFFSET, 2 * Long.BYTES);
            }
            writer.accept(row);
        };
    }
}
