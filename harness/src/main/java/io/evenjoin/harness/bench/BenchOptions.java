package io.evenjoin.harness.bench;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that {@code bench} and {@code sweep} share. */
final class BenchOptions {
    @Option(names = "--scale", description = "1 is 20 million clicks and 6 million impressions.")
    BigDecimal scale = BigDecimal.ONE;

    @Option(names = "--seed", description = "New each time, unless given.")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(names = "--how", description = "Overrides the workload's join type: ${COMPLETION-CANDIDATES}.")
    Optional<Job.How> how = Optional.empty();

    @Option(
            names = "--engines",
            split = ",",
            converter = EngineByLabel.class,
            defaultValue = "evenjoin,floor,duckdb,spark-tuned",
            description = "In the order to run them: ${COMPLETION-CANDIDATES}.")
    List<Engine> engines;

    @Option(names = "--repeats", description = "Runs of each engine. One that fails or times out is not run again.")
    int repeats = 3;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "For one run of one engine.")
    long timeoutSeconds = 900;

    @Option(
            names = "--peer-limit",
            paramLabel = "FACTOR",
            description = "Stops a peer that takes this many times as long as the fastest peer so far.")
    double peerLimit = Double.POSITIVE_INFINITY;

    @Option(names = "--heap", description = "Every JVM's heap, such as 64g. By default, half of the memory.")
    Optional<String> heap = Optional.empty();

    @Option(names = "--read-back", description = "Also times Spark and DuckDB hashing every value of each result.")
    boolean readBack;

    @Option(names = "--fingerprint-rows", description = "Above this, a result's heaviest key is counted, not hashed.")
    long maxFingerprintRows = 10_000_000_000L;

    @Option(names = "--baseline", paramLabel = "CHECKOUT", description = "Where the baseline engine is.")
    Path baseline = Shell.HOME.resolve("../baseline");

    @Option(names = "--dir", description = "Where to make the scratch folder.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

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

    @Option(names = "--cores", description = "The cores that Spark's settings are tuned for.")
    int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "--conf", paramLabel = "KEY=VALUE", description = "A Spark setting for every engine on Spark.")
    Map<String, String> settings = new LinkedHashMap<>();

    static final class EngineByLabel implements ITypeConverter<Engine> {
        @Override
        public Engine convert(String label) {
            return Engine.named(label);
        }
    }
}
