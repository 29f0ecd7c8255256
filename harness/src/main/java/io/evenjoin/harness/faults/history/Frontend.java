package io.evenjoin.harness.faults.history;

/** The program that executes a statement. */
public enum Frontend {
    /** {@code evenjoin join --cluster}. */
    JOIN_COMMAND,
    /** {@code evenjoin sql --cluster}. */
    SQL_COMMAND,
    /** A stock Spark with our jar and {@code spark.sql.extensions}, and nothing else of ours. */
    SPARK_WITH_JAR,
    /** The same Spark without them. */
    CONTROL;

    public boolean onStockSpark() {
        return this == SPARK_WITH_JAR || this == CONTROL;
    }
}
