package io.evenjoin.spark.scan;

import org.apache.spark.SparkContext;

/**
 * Parquet's vectored reads, its default since 1.16, give pages as slices of a larger buffer. Spark's decoder of
 * DELTA_BYTE_ARRAY ignores where a slice begins, and so returns other bytes for a page that is not compressed.
 */
public final class VectoredReads {
    private static final String ENABLED = "parquet.hadoop.vectored.io.enabled";

    private VectoredReads() {}

    /**
     * Restores the earlier default for the whole application, because any of its scans may fill a cache or a shuffle
     * that a join then reads. See journal/bug-new-sparks-reader-and-sliced-pages.md.
     */
    public static void turnOffByDefault(SparkContext context) {
        context.hadoopConfiguration().setBooleanIfUnset(ENABLED, false);
    }
}
