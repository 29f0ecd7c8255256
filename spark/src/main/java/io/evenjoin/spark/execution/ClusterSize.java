package io.evenjoin.spark.execution;

import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.LiveWorkers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkContext;

/**
 * The cluster that a join is planned for. The numbers of buckets and tiles follow from it, and so does the order of the rows.
 * A query that is evaluated twice must have the same order both times, although executors may have come or gone in between.
 */
public record ClusterSize(int cores, int workers) {
    private static final int REMEMBERED_JOINS = 100_000;

    /** By application and join, with the least recently used first. */
    private static final Map<Integer, ClusterSize> FIRST_SEEN = new LinkedHashMap<>(16, 0.75f, true);

    public static ClusterSize now(SparkContext spark) {
        return new ClusterSize(
                ExecutorState.cores(spark), new LiveWorkers(spark).now().size());
    }

    /**
     * Returns the size that the cluster had when this was first asked about a join.
     *
     * @param join equal for all evaluations of one join. Another join with the same hash code only gets a less fitting plan.
     */
    public static ClusterSize firstSeen(SparkContext spark, Object join) {
        ClusterSize now = now(spark);
        synchronized (FIRST_SEEN) {
            ClusterSize first = FIRST_SEEN.computeIfAbsent(
                    List.of(spark.applicationId(), join).hashCode(), any -> now);
            if (FIRST_SEEN.size() > REMEMBERED_JOINS) {
                FIRST_SEEN.remove(FIRST_SEEN.keySet().iterator().next());
            }
            return first;
        }
    }
}
