package io.evenjoin.cli.session;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that say where a command runs. */
public final class SparkOptions {
    @Option(
            names = "--master",
            paramLabel = "URL",
            description = "A Spark master, such as spark://host:7077. By default, Spark runs embedded.")
    private String master = "local[*]";

    @Option(
            names = "--conf",
            paramLabel = "KEY=VALUE",
            description = "A Spark setting; Hadoop's start with spark.hadoop. May be repeated.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    /** Our defaults, then the cluster's settings, then the user's. */
    public SparkSettings settings() {
        return SparkSettings.defaultsFor(master).with(overrides);
    }
}
