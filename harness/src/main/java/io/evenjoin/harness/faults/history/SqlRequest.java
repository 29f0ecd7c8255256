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

    /** The setting for how many executors another job holds while the statement runs. */
    public static final String HELD_EXECUTORS = "spark.harness.heldExecutors";

    public static final String MOST_CORES = "spark.cores.max";

    public int heldExecutors() {
        return Integer.parseInt(settings.getOrDefault(HELD_EXECUTORS, "0"));
    }

    /** How many executors the statement waits for, on so many machines of one core. */
    public int executorsAtStart(int machines) {
        return allocatesDynamically() ? 0 : Integer.parseInt(settings.getOrDefault(MOST_CORES, "" + machines));
    }

    public boolean auto() {
        return "auto".equals(settings.get(MODE));
    }

    public boolean allocatesDynamically() {
        return settings.containsKey("spark.dynamicAllocation.enabled");
    }
}
