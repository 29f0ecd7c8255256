package io.evenjoin.harness.faults.history;

import java.util.EnumSet;
import java.util.List;

/** Where the rows of a statement's join go. */
public enum Sink {
    /** Counts and sums, which are in the reply. */
    AGGREGATE,
    /**
     * A sum over an expression that is slow and reads both sides, so Spark's tasks spend seconds on the join's rows.
     */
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
    DELTA_TABLE,
    /**
     * A {@code MERGE} that updates, deletes and inserts rows of a Delta table. It runs two joins, and Delta's own
     * write.
     */
    DELTA_MERGE,
    /** A new, partitioned Iceberg table. It needs a Spark for which Iceberg has a runtime. */
    ICEBERG_TABLE,
    /** {@code INSERT INTO} such a table, which is empty. */
    ICEBERG_APPEND,
    /** An append of plain, partitioned Parquet to a new folder of an object store. A reader may see part of it. */
    S3_APPEND,
    /** {@code INSERT INTO} a partitioned table that has rows, as have all that follow. */
    APPEND,
    /** {@code INSERT OVERWRITE} of the whole table. */
    REPLACE_TABLE,
    /** A dynamic overwrite of some of its partitions. */
    REPLACE_PARTITIONS,
    /** A dynamic overwrite by a join of the table itself, which must change each row once. */
    UPDATE,
    /** An append without a join, which is Spark's own. It only follows a killed driver. */
    SPARKS_APPEND;

    /** Those that a run has unless it names others. */
    public static List<Sink> usual() {
        return List.copyOf(EnumSet.range(AGGREGATE, INSERT_OVERWRITES));
    }

    public boolean hasOldRows() {
        return compareTo(APPEND) >= 0;
    }

    public boolean isIceberg() {
        return this == ICEBERG_TABLE || this == ICEBERG_APPEND;
    }

    /** Whether its driver may be killed between two renames in HDFS. */
    public boolean mayCrash() {
        return hasOldRows() || this == ICEBERG_APPEND;
    }

    public boolean stores() {
        return this != AGGREGATE && this != SLOW_EXPRESSION;
    }

    /** Whether docs/spark.md says that the write is evenjoin's. */
    public boolean ourWrite() {
        return stores() && this != INSERT_OVERWRITE && this != SPARKS_APPEND && this != DELTA_MERGE;
    }

    public boolean isDelta() {
        return this == DELTA_TABLE || this == DELTA_MERGE;
    }

    public boolean overwrites() {
        return this == OVERWRITES || this == PARTITIONED_OVERWRITES || this == INSERT_OVERWRITES;
    }

    public boolean writesOwnPartition() {
        return this == NEW_PARTITION || this == INSERT_OVERWRITES;
    }
}
