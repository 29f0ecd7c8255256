package io.evenjoin.harness.faults.history;

/** How a client asks for a join. */
public enum Way {
    /** {@code join --out}. */
    FOLDER,
    /** {@code join --out-table}. */
    TABLE,
    /** A line of a {@code batch}. */
    BATCH,
    /** {@code write.parquet} over a join in Spark SQL, unless the folder exists. */
    SQL_WRITE,
    /** The same with {@code partitionBy}. */
    SQL_PARTITIONED_WRITE,
    /** Counts and sums in Spark SQL. The answer is in the reply, and nothing is stored. */
    REPORT;

    /** Whether the job prints a line for each stage, and each worker's counts at the end. */
    public boolean detailed() {
        return this == FOLDER || this == TABLE;
    }

    /** Whether the reply is evenjoin's own, and not that of our Spark program. */
    public boolean commandLine() {
        return detailed() || this == BATCH;
    }
}
