package io.evenjoin.harness.faults.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The jars of a stock Spark, and ours that were built for its line.
 *
 * @param harness has the program that Spark runs. The jars of Delta and Iceberg are beside it.
 */
public record SparkJars(List<Path> spark, Path dropIn, Path harness) {
    /** The Spark that the command line has in its folder. */
    public static SparkJars of(Path evenjoin) throws IOException {
        Path jars = evenjoin.resolve("jars");
        return new SparkJars(
                named(jars, "(?!evenjoin|duckdb|picocli).*"),
                named(jars, "evenjoin-spark.*").get(0),
                Path.of(StockSpark.harnessJar()));
    }

    /** A distribution of an older line, for which the modules {@code spark} and {@code harness} have been built. */
    public static SparkJars ofDistribution(Path home) throws IOException {
        Path jars = home.toAbsolutePath().resolve("jars");
        String line =
                named(jars, "spark-core_.*").get(0).toString().replaceAll(".*spark-core_[\\d.]+-(\\d+\\.\\d+).*", "$1");
        Path checkout = Path.of(System.getProperty("evenjoin.home"));
        return new SparkJars(
                named(jars, ".*"),
                named(checkout.resolve("spark/target/spark-" + line), "evenjoin-spark.*jar")
                        .get(0),
                checkout.resolve("harness/target/spark-" + line + "/evenjoin-harness.jar"));
    }

    String scalaVersion() {
        return spark.stream().anyMatch(jar -> jar.getFileName().toString().startsWith("spark-core_2.12"))
                ? "2.12"
                : "2.13";
    }

    private static List<Path> named(Path folder, String pattern) throws IOException {
        try (Stream<Path> jars = Files.list(folder)) {
            return jars.filter(jar -> jar.getFileName().toString().matches(pattern))
                    .toList();
        }
    }
}
