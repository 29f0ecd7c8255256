package io.evenjoin.harness.faults.history;

/** How a client asks for a join. */
public enum SubmitMode {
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
    REPORT,
    /** {@code join --out} on the client's own cores, over the cluster's HDFS. It waits for no turn. */
    EMBEDDED;

    /** Whether the job prints a line for each stage, and each worker's counts at the end. */
    public boolean detailed() {
        return this == FOLDER || this == TABLE || this == EMBEDDED;
    }

    /** Whether the reply is evenjoin's own, and not that of our Spark program. */
    public boolean commandLine() {
        return detailed() || this == BATCH;
    }
}
