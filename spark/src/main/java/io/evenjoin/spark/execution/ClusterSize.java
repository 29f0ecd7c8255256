package io.evenjoin.spark.execution;

import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.ExpectedWorkers;
import io.evenjoin.spark.stage.LiveWorkers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;

/**
 * The cluster that a join is planned for. The numbers of buckets and tiles follow from it, and so does the order of the
 * rows. A query that is evaluated twice must have the same order both times, although executors may have come or gone
 * in between.
 *
 * <p>That cluster includes executors that have yet to come, or to come back. Dynamic allocation starts as many as there are tasks
 * waiting, so a join that was planned for the few of the moment would never get more.
 */
public record ClusterSize(int cores, int workers, int hosts) {
    private static final int REMEMBERED_JOINS = 100_000;

    /**
     * Even small tables are planned for this many cores, as they may have a large product. If they do not, their tasks
     * end before Spark has asked for many executors.
     */
    private static final int MIN_WANTED_CORES = 32;

    /**
     * The least input for each pair of cores. A shuffle has blocks for every pair, which must not become tiny. So 1 GB
     * is planned for 32 cores, and 1 TB for 1,000.
     */
    private static final double BYTES_PER_PAIR_OF_CORES = 1e6;

    /** By application and join, with the least recently used first. */
    private static final Map<Integer, ClusterSize> FIRST_SEEN = new LinkedHashMap<>(16, 0.75f, true);

    /** For a join whose size is not known. */
    public static ClusterSize now(SparkContext spark) {
        return now(spark, 0);
    }

    /** The executors that are up, or if they are fewer, those that a join of so many stored bytes wants and may get. */
    public static ClusterSize now(SparkContext spark, long inputBytes) {
        ClusterSize present = new ClusterSize(
                ExecutorState.cores(spark),
                LiveWorkers.count(spark),
                LiveWorkers.hosts(spark).size());
        if (spark.isLocal()) {
            return present;
        }
        SparkConf conf = spark.getConf();
        int coresEach = Math.max(
                1,
                present.workers > 0 && present.cores > 2 && !conf.contains("spark.executor.cores")
                        ? present.cores / present.workers
                        : conf.getInt("spark.executor.cores", 1) / conf.getInt("spark.task.cpus", 1));
        double wantedCores = Math.max(MIN_WANTED_CORES, Math.sqrt(inputBytes / BYTES_PER_PAIR_OF_CORES));
        int workers = Math.max(
                Math.min(ExpectedWorkers.requested(spark), (int) Math.ceil(wantedCores / coresEach)),
                ExecutorState.isDynamic(spark) ? 0 : ExpectedWorkers.of(spark));
        // Executors that have yet to come are taken to share their hosts as the present ones do.
        int hosts = present.workers == 0 ? workers : (int) ((long) workers * present.hosts / present.workers);
        return workers > present.workers && workers * coresEach >= present.cores
                ? new ClusterSize(workers * coresEach, workers, hosts)
                : present;
    }

    /**
     * Returns the size that the cluster had when this was first asked about a join.
     *
     * @param join equal for all evaluations of one join. Another join with the same hash code only gets a less fitting
     *     plan.
     */
    public static ClusterSize firstSeen(SparkContext spark, Object join) {
        return now(spark).orFirstSeen(spark, join);
    }

    /** Like {@link #firstSeen}, where this is the size that the cluster has now. */
    public ClusterSize orFirstSeen(SparkContext spark, Object join) {
        synchronized (FIRST_SEEN) {
            ClusterSize first = FIRST_SEEN.computeIfAbsent(
                    List.of(spark.applicationId(), join).hashCode(), any -> this);
            if (FIRST_SEEN.size() > REMEMBERED_JOINS) {
                FIRST_SEEN.remove(FIRST_SEEN.keySet().iterator().next());
            }
            return first;
        }
    }
}
