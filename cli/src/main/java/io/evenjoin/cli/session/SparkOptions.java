package io.evenjoin.cli.session;

import io.evenjoin.cluster.client.ClusterClient;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options that say where a command runs. */
public final class SparkOptions {
    @Option(
            names = "--master",
            paramLabel = "URL",
            description = "A Spark master, such as spark://host:7077. By default, Spark runs embedded.")
    private String master;

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "The folder of a cluster, or of one of its nodes. Bare paths are then in its HDFS.")
    private Path cluster;

    @Option(
            names = "--conf",
            paramLabel = "KEY=VALUE",
            description = "A Spark setting; Hadoop's start with spark.hadoop. May be repeated.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--min-workers",
            paramLabel = "N",
            description = "Fails if fewer workers are up for long. By default, a majority of those at the start.")
    private Optional<Integer> minWorkers = Optional.empty();

    @Option(
            names = "--catalog",
            paramLabel = "FILE",
            description = "The properties of an Iceberg catalog. See docs/iceberg.md.")
    private Optional<Path> catalog = Optional.empty();

    /** Shared by all of a command's applications, so that a resubmitted job keeps the first one's quorum. */
    private ClusterClient client;

    /** Our defaults, then the cluster's settings, then the user's. */
    public SparkSettings settings() throws IOException {
        overrides.keySet().forEach(SparkOptions::requireKnownIfOurs);
        return catalog.isPresent() ? withoutCatalog().withCatalog(catalog.get()) : withoutCatalog();
    }

    private static void requireKnownIfOurs(String key) {
        List<String> ours = Stream.of(Setting.values()).map(Setting::key).toList();
        if (key.startsWith("spark.evenjoin.") && !ours.contains(key)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "There is no setting " + key + ".", Suggestions.remedy(key, ours));
        }
    }

    private SparkSettings withoutCatalog() throws IOException {
        minWorkers.ifPresent(workers -> overrides.put(Setting.MIN_WORKERS.key(), workers.toString()));
        if (cluster == null) {
            return SparkSettings.defaultsFor(master == null ? "local[*]" : master)
                    .with(overrides);
        }
        if (master != null) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "Both --master and --cluster say where to run.", "Give only one of them.");
        }
        if (client == null) {
            client = new ClusterClient(cluster, overrides);
        }
        return SparkSettings.defaultsFor(client).with(overrides);
    }
}
