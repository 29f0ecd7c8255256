package io.evenjoin.harness.bench;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that {@code bench}, {@code logs} and {@code sweep} share. */
final class BenchOptions extends RunOptions {
    @Option(names = "--how", description = "Overrides the workload's join type: ${COMPLETION-CANDIDATES}.")
    Optional<Job.How> how = Optional.empty();

    @Option(
            names = "--engines",
            split = ",",
            converter = EngineByLabel.class,
            defaultValue = "evenjoin,floor,duckdb,spark-tuned",
            description = "In the order to run them: ${COMPLETION-CANDIDATES}.")
    List<Engine> engines;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "For one run of one engine.")
    long timeoutSeconds = 900;

    @Option(
            names = "--peer-limit",
            paramLabel = "FACTOR",
            description = "Stops a peer that takes this many times as long as the fastest peer so far.")
    double peerLimit = Double.POSITIVE_INFINITY;

    /**
     * Gains the cost of a result to its readers; there is no gain to measure. It is off because it reads each result
     * twice more, for 11 to 17 s in Spark in journal/runs/benchmarks-0.1.md. Turn it on after a change to the writer.
     * See journal/known-matches.md.
     */
    @Option(names = "--read-back", description = "Also times Spark and DuckDB hashing every value of each result.")
    boolean readBack;

    @Option(names = "--fingerprint-rows", description = "Above this, a result's heaviest key is counted, not hashed.")
    long maxFingerprintRows = 10_000_000_000L;

    @Option(
            names = "--tables",
            paramLabel = "DIR",
            description = "Keeps the tables and their answers here, for later commands with the same --seed.")
    Optional<Path> tables = Optional.empty();

    @Option(
            names = "--runs",
            paramLabel = "FILE",
            description = "Appends each run to this file. Its earlier runs with the same --seed count too.")
    Optional<Path> runs = Optional.empty();

    @Option(names = "--baseline", paramLabel = "CHECKOUT", description = "Where the baseline engine is.")
    Path baseline = Shell.HOME.resolve("../baseline");

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "Runs evenjoin and Spark on a cluster of evenjoin's. Give --cores too.")
    Optional<Path> cluster = Optional.empty();

    @Option(
            names = "--master",
            description = "Runs evenjoin and Spark on any other cluster. Give --store and --cores too.")
    Optional<String> master = Optional.empty();

    @Option(
            names = "--store",
            paramLabel = "URL",
            description = "A folder that all workers reach: hdfs://host:8020/bench.")
    Optional<String> store = Optional.empty();

    static final class EngineByLabel implements ITypeConverter<Engine> {
        @Override
        public Engine convert(String label) {
            return Engine.named(label);
        }
    }
}
