package io.evenjoin.harness.faults.history;

/** Where the rows of a statement's join go. */
public enum Sink {
    /** Counts and sums, which are in the reply. */
    AGGREGATE,
    /** A sum over an expression that is slow and reads both sides, so Spark's tasks spend seconds on the join's rows. */
    SLOW_EXPRESSION,
    /** {@code write.parquet} to a new folder. */
    WRITE,
    /** {@code INSERT OVERWRITE} of one partition of a table in the catalog, which is Spark's own write. */
    INSERT_OVERWRITE,
    /** One {@code write.parquet} after another, each replacing the last. */
    OVERWRITES,
    /** The same with {@code partitionBy}. Each version has one partition more. */
    PARTITIONED_OVERWRITES;

    public boolean stores() {
        return this != AGGREGATE && this != SLOW_EXPRESSION;
    }

    /** Whether docs/spark.md says that the write is evenjoin's. */
    public boolean ourWrite() {
        return stores() && this != INSERT_OVERWRITE;
    }

    public boolean overwrites() {
        return this == OVERWRITES || this == PARTITIONED_OVERWRITES;
    }
}
