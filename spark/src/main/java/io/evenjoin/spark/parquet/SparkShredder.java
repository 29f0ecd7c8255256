package io.evenjoin.spark.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.storage.parquet.Shredder;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.execution.datasources.parquet.ParquetWriteSupport;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.Platform;

/**
 * Shreds a nested field with Spark's Parquet write support. Each value is an {@link UnsafeRow} with
 * that one field.
 */
record SparkShredder(StructField field) implements Shredder {
    @Override
    public ObjIntConsumer<Column> writingTo(RecordConsumer consumer) {
        ParquetWriteSupport writer =
                SparkParquet.of(new StructType().add(field)).rowWriter();
        writer.prepareForWrite(consumer);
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
            writer.write(row);
        };
    }
}
