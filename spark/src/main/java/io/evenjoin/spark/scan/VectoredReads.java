package io.evenjoin.spark.scan;

import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;

/**
 * Parquet's vectored reads, its default since 1.16, give pages as slices of a larger buffer. Spark's decoder of
 * DELTA_BYTE_ARRAY ignores where a slice begins, and so returns other bytes for a page that is not compressed.
 */
public final class VectoredReads {
    private static final String ENABLED = "parquet.hadoop.vectored.io.enabled";

    private VectoredReads() {}

    /**
     * Turns them off for the whole application, whatever its settings, because any of its scans may fill a cache or a shuffle
     * that a join then reads. See journal/bug-new-sparks-reader-and-sliced-pages.md.
     */
    public static void turnOff(SparkSession spark) {
        Configuration hadoop = spark.sparkContext().hadoopConfiguration();
        if (hadoop.getBoolean(ENABLED, true)) {
            hadoop.setBoolean(ENABLED, false);
        }
        if (spark.conf().getOption(ENABLED).isDefined()) {
            spark.conf().set(ENABLED, false);
        }
    }
}
