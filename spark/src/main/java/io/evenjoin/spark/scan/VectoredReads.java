package io.evenjoin.spark.scan;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;

/**
 * Parquet's vectored reads, its default since 1.16, give pages as slices of a larger buffer. Spark's decoder of
 * DELTA_BYTE_ARRAY ignores where a slice begins, and so returns other bytes for a page that is not compressed.
 */
public final class VectoredReads {
    static final String ENABLED = "parquet.hadoop.vectored.io.enabled";

    private VectoredReads() {}

    /** Checks the value of a reader's or a table's own option, which would override {@link #turnOff}. */
    static void requireOff(String option) {
        if (!option.trim().equalsIgnoreCase("false")) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "An input has the option " + ENABLED + ", under which Spark's reader can return wrong text.",
                    "Remove it from that reader or table.");
        }
    }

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
