package io.evenjoin.harness.bench;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The options of any benchmark that generates tables and runs Spark on them. */
class RunOptions {
    @Option(names = "--scale", description = "1 is 20 million clicks and 6 million impressions.")
    BigDecimal scale = BigDecimal.ONE;

    @Option(names = "--seed", description = "New each time, unless given.")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(names = "--repeats", description = "Runs of each. One that fails or times out is not run again.")
    int repeats = 3;

    @Option(names = "--heap", description = "Every JVM's heap, such as 64g. By default, half of the memory.")
    Optional<String> heap = Optional.empty();

    @Option(names = "--dir", description = "Where to make the scratch folder.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--cores", description = "The cores that Spark's settings are tuned for.")
    int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "--conf", paramLabel = "KEY=VALUE", description = "A Spark setting for every engine on Spark.")
    Map<String, String> settings = new LinkedHashMap<>();
}
