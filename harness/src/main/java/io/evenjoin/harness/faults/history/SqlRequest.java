package io.evenjoin.harness.faults.history;

import java.util.List;
import java.util.Map;

/**
 * A statement over the tables {@code clicks} and {@code impressions}.
 *
 * @param clicks the folder of that table
 * @param queries one, or one for each overwrite
 * @param mayDiffer whether a side breaks ties by chance, so that a task that runs again may have other rows
 * @param settings those of the run, and those that a fault such as decommissioning needs
 * @param expected the true result of each query, or of the one query on each version of an input that is replaced. For
 *     a table with old rows, what it must hold afterwards, and what it held
 */
public record SqlRequest(
        Frontend frontend,
        Sink sink,
        String clicks,
        String out,
        List<String> queries,
        boolean mayDiffer,
        Map<String, String> settings,
        List<Fingerprint> expected) {
    public static final String MODE = "spark.evenjoin.mode";

    /** The setting for a statement with several joins: so many are over before a fault is aimed. */
    public static final String JOINS_BEFORE_FAULT = "spark.harness.joinsBeforeFault";

    public boolean auto() {
        return "auto".equals(settings.get(MODE));
    }

    public boolean allocatesDynamically() {
        return settings.containsKey("spark.dynamicAllocation.enabled");
    }
}
