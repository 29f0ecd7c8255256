package io.evenjoin.spark.stage;

import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.shim.TaskCounters;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.scheduler.AccumulableInfo;

/**
 * How much of a stage's planned rows and pairs is done. A running task's share comes from the metrics in its executor's
 * heartbeats; of several attempts of a task, the one that came furthest counts.
 */
public final class StageProgress {
    /** The name of the accumulator that counts the pairs which a task has joined. */
    public static final String PAIRS_TRIED = "pairs joined";

    /**
     * A task's progress is reported as it is up to this share of its planned work. Beyond it, progress only approaches
     * 1, because the plan may have been too low.
     */
    private static final double TRUSTED_SHARE = 0.95;

    private final List<TaskCost> costs;
    private final double pairsPerRow;
    private final boolean visitsAllPairs;
    private final boolean isClaimed;
    private final double plannedWork;
    private final Set<Integer> completed = ConcurrentHashMap.newKeySet();

    private final Map<Integer, Double> workByTask = new ConcurrentHashMap<>();

    /**
     * @param pairsPerRow how many pairs take as long as one row takes to be read
     * @param isClaimed whether the costs are those of units, which any task may claim
     */
    StageProgress(List<TaskCost> costs, double pairsPerRow, boolean visitsAllPairs, boolean isClaimed) {
        this.isClaimed = isClaimed;

        this.visitsAllPairs = visitsAllPairs;
        this.costs = costs;
        this.pairsPerRow = pairsPerRow;
        plannedWork = costs.stream().mapToDouble(this::work).sum();
    }

    /** The stage's planned work, in rows. */
    double plannedWork() {
        return plannedWork;
    }

    /** The share of the stage that is done, from 0 to 1. It changes whenever a task does any work, and only then. */
    double share() {
        if (isClaimed) {
            return 1
                    - shareLeft(workByTask.values().stream()
                                    .mapToDouble(Double::doubleValue)
                                    .sum()
                            / plannedWork);
        }
        double left = 0;
        for (int task = 0; task < costs.size(); task++) {
            double planned = work(costs.get(task));
            left += completed.contains(task) ? 0 : planned * shareLeft(workByTask.getOrDefault(task, 0.0) / planned);
        }
        return Math.max(0, 1 - left / plannedWork);
    }

    /** Takes the metrics of a running attempt. */
    void advanced(int task, List<AccumulableInfo> metrics) {
        workByTask.merge(task, work(metrics), Math::max);
    }

    void succeeded(int task, List<AccumulableInfo> metrics) {
        advanced(task, metrics);
        // A tile that proves too heavy is deferred to a later stage, with all its pairs.
        if (isClaimed || !visitsAllPairs || !costs.get(task).isProduct() || work(metrics) > work(costs.get(task)) / 2) {
            completed.add(task);
        }
    }

    private static double shareLeft(double done) {
        return done <= TRUSTED_SHARE ? 1 - done : (1 - TRUSTED_SHARE) * TRUSTED_SHARE / done;
    }

    private double work(TaskCost cost) {
        return Math.max(1, (double) cost.rows() + cost.pairs() / pairsPerRow);
    }

    private double work(List<AccumulableInfo> metrics) {
        long rows = greatest(metrics, TaskCounters.ROWS_MOVED);
        long pairs = greatest(metrics, List.of(PAIRS_TRIED, TaskCounters.ROWS_WRITTEN));
        return (double) rows + (double) pairs / pairsPerRow;
    }

    private static long greatest(List<AccumulableInfo> metrics, List<String> names) {
        return metrics.stream()
                .filter(metric -> metric.name().exists(names::contains))
                .mapToLong(metric ->
                        metric.update().isDefined() && metric.update().get() instanceof Long value ? value : 0)
                .max()
                .orElse(0);
    }
}
