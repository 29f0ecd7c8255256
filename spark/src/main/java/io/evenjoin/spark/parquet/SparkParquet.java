package io.evenjoin.spark.parquet;

import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.api.WriteSupport.WriteContext;
import org.apache.spark.sql.execution.datasources.parquet.ParquetWriteSupport;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;

/**
 * Spark's mapping of a schema to Parquet, whatever the session's settings: the standard layout, timestamps as 64-bit
 * microseconds, and no rebase to the old calendar.
 */
record SparkParquet(ParquetWriteSupport rowWriter, WriteContext context) {
    static SparkParquet of(StructType schema) {
        Configuration format = new Configuration(false);
        format.set(SQLConf.PARQUET_WRITE_LEGACY_FORMAT().key(), "false");
        format.set(SQLConf.PARQUET_OUTPUT_TIMESTAMP_TYPE().key(), "TIMESTAMP_MICROS");
        format.set(SQLConf.PARQUET_FIELD_ID_WRITE_ENABLED().key(), "false");
        format.set(SQLConf.PARQUET_ANNOTATE_VARIANT_LOGICAL_TYPE().key(), "true");
        ParquetWriteSupport.setSchema(schema, format);
        SQLConf calendar = new SQLConf();
        calendar.setConfString(SQLConf.PARQUET_REBASE_MODE_IN_WRITE().key(), "CORRECTED");
        calendar.setConfString(SQLConf.PARQUET_INT96_REBASE_MODE_IN_WRITE().key(), "CORRECTED");
        return SQLConf.withExistingConf(calendar, () -> {
            ParquetWriteSupport rowWriter = new ParquetWriteSupport();
            return new SparkParquet(rowWriter, rowWriter.init(format));
        });
    }
}
