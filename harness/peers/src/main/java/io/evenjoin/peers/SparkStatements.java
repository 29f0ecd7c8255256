package io.evenjoin.peers;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;

/**
 * Runs each argument, or else each line of its input, as a Spark SQL statement, and times it.
 * Settings arrive as {@code -Dspark.*} system properties. The UDF {@code costly} stands for one that scores or parses a row.
 */
public final class SparkStatements {
    private SparkStatements() {}

    public static void main(String[] arguments) {
        SparkSession spark = SparkSession.builder().appName("peer").getOrCreate();
        spark.sparkContext().setLogLevel("WARN");
        spark.udf().register("costly", (UDF1<Long, Long>) SparkStatements::costly, DataTypes.LongType);
        Stream<String> statements =
                arguments.length > 0 ? Stream.of(arguments) : new BufferedReader(new InputStreamReader(System.in)).lines();
        try {
            for (String statement : (Iterable<String>) statements::iterator) {
                long startNanos = System.nanoTime();
                Dataset<Row> result = spark.sql(statement);
                List<Row> rows = result.collectAsList();
                double seconds = (System.nanoTime() - startNanos) / 1e9;
                rows.forEach(System.out::println);
                if (result.queryExecution().executedPlan().toString().contains("EvenJoin ")) {
                    System.out.println("the plan has EvenJoin");
                }
                System.out.println("statement seconds: " + seconds);
            }
        } finally {
            spark.stop();
        }
    }

    /** Takes a few microseconds. */
    private static long costly(long id) {
        long value = id;
        for (int round = 0; round < 2000; round++) {
            value = (value ^ value >>> 31) * 0x9E3779B97F4A7C15L + round;
        }
        return value >>> 40;
    }
}
