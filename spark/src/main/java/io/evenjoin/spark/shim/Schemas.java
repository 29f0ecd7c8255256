package io.evenjoin.spark.shim;

import org.apache.spark.sql.types.StructType;

/**
 * For the command line alone. It is apart from {@link CatalystRules}, which the extension links against, since Spark
 * 3.5.0 lacks it.
 */
public final class Schemas {
    private Schemas() {}

    /**
     * Merges the schemas of two files as the option {@code mergeSchema} does, ignoring case. Throws if they conflict.
     */
    public static StructType merge(StructType one, StructType other) {
        return one.merge(other, false);
    }
}
