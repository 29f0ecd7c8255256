package io.evenjoin.peers;

import org.apache.spark.sql.SparkSession;

/** Runs each argument as a Spark SQL statement, and times it. Settings arrive as {@code -Dspark.*} system properties. */
public final class SparkStatements {
    private SparkStatements() {}

    public static void main(String[] statements) {
        SparkSession spark = SparkSession.builder().appName("peer").getOrCreate();
        spark.sparkContext().setLogLevel("WARN");
        try {
            for (String statement : statements) {
                long startNanos = System.nanoTime();
                spark.sql(statement).collectAsList().forEach(System.out::println);
                System.out.println("statement seconds: " + (System.nanoTime() - startNanos) / 1e9);
            }
        } finally {
            spark.stop();
        }
    }
}
