package io.evenjoin.harness.faults.history;

/** Where the rows of a statement's join go. */
public enum Sink {
    /** Counts and sums, which are in the reply. */
    AGGREGATE,
    /** A sum over an expression that is slow and reads both sides, so Spark's tasks spend seconds on the join's rows. */
    SLOW_EXPRESSION,
    /** {@code write.parquet} to a new folder. */
    WRITE,
    /** {@code INSERT OVERWRITE} of a partition that has a location of its own, which is Spark's own write. */
    INSERT_OVERWRITE,
    /** One {@code write.parquet} after another, each replacing the last. */
    OVERWRITES,
    /** The same with {@code partitionBy}. Each version has one partition more. */
    PARTITIONED_OVERWRITES,
    /** {@code INSERT OVERWRITE} of a new partition of a table in the catalog. The partition's folder is the result. */
    NEW_PARTITION,
    /** One such statement after another, static and dynamic in turn, each replacing the last. */
    INSERT_OVERWRITES,
    /** A new, partitioned Delta table. */
    DELTA_TABLE;

    public boolean stores() {
        return this != AGGREGATE && this != SLOW_EXPRESSION;
    }

    /** Whether docs/spark.md says that the write is evenjoin's. */
    public boolean ourWrite() {
        return stores() && this != INSERT_OVERWRITE;
    }

    public boolean overwrites() {
        return this == OVERWRITES || this == PARTITIONED_OVERWRITES || this == INSERT_OVERWRITES;
    }

    public boolean writesOwnPartition() {
        return this == NEW_PARTITION || this == INSERT_OVERWRITES;
    }
}
