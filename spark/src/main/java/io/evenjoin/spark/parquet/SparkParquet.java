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
        format.set("spark.sql.parquet.writeLegacyFormat", "false");
        format.set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS");
        format.set("spark.sql.parquet.fieldId.write.enabled", "false");
        format.set("spark.sql.parquet.variant.annotateLogicalType.enabled", "true");
        ParquetWriteSupport.setSchema(schema, format);
        SQLConf calendar = new SQLConf();
        calendar.setConfString("spark.sql.parquet.datetimeRebaseModeInWrite", "CORRECTED");
        calendar.setConfString("spark.sql.parquet.int96RebaseModeInWrite", "CORRECTED");
        return SQLConf.withExistingConf(calendar, () -> {
            ParquetWriteSupport rowWriter = new ParquetWriteSupport();
            return new SparkParquet(rowWriter, rowWriter.init(format));
        });
    }
}
