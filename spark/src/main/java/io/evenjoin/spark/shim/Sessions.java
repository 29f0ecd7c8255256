package io.evenjoin.spark.shim;

import org.apache.spark.sql.SparkSession;

/** Copies sessions, which Spark's Scala API keeps to itself. */
public final class Sessions {
    private Sessions() {}

    /** A copy of the session that differs in one setting. */
    public static SparkSession withSetting(SparkSession spark, String key, String value) {
        // A query has the session as the class that can clone it, whose name differs between lines of Spark.
        SparkSession copy =
                spark.emptyDataFrame().queryExecution().sparkSession().cloneSession();
        copy.conf().set(key, value);
        return copy;
    }
}
