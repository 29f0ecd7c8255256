package io.evenjoin.spark.stage;

import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.rows.Expressions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.InternalAccumulator;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.AccumulableInfo;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorMetricsUpdate;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;

/**
 * How much of a stage's planned rows and pairs is done. A running task's share comes from the metrics in its executor's
 * heartbeats; of several attempts of a task, the one that came furthest counts.
 */
public final class StageProgress extends SparkListener implements AutoCloseable {
    /** The name of the accumulator that counts the pairs on which a condition was tested, or in a spread tile that passed. */
    public static final String PAIRS_TRIED = "pairs joined";

    /** Marks the Spark jobs that run this stage. */
    private static final String PROPERTY = "evenjoin.stage";

    /** Up to this share of its planned work a task is taken at its word. The rest is left for an estimate too low. */
    private static final double TRUSTED_SHARE = 0.95;

    private final SparkContext spark;
    private final List<TaskCost> demands;
    private final double pairsPerRow;
    private final boolean visitsAllPairs;
    private final double plannedWork;
    private final Set<Integer> completed = ConcurrentHashMap.newKeySet();
    private final String id = UUID.randomUUID().toString();
    private final Set<Integer> sparkStages = new HashSet<>();
    private final Map<Long, Integer> taskByAttempt = new HashMap<>();
    private final Map<Integer, Double> workByTask = new ConcurrentHashMap<>();

    /** @param pairsPerRow how many pairs take as long as one row takes to be read */
    StageProgress(SparkContext spark, List<TaskCost> demands, double pairsPerRow, boolean visitsAllPairs) {
        this.spark = spark;
        this.visitsAllPairs = visitsAllPairs;
        this.demands = demands;
        this.pairsPerRow = pairsPerRow;
        plannedWork = demands.stream().mapToDouble(this::work).sum();
        spark.setLocalProperty(PROPERTY, id);
        spark.addSparkListener(this);
    }

    /** In rows. */
    double plannedWork() {
        return plannedWork;
    }

    /** From 0 to 1. It changes whenever a task does any work, and only then. */
    double share(List<Integer> unfinished) {
        Set<Integer> open = new HashSet<>(unfinished);
        double left = 0;
        for (int task = 0; task < demands.size(); task++) {
            double planned = work(demands.get(task));
            boolean done = completed.contains(task) && !open.contains(task);
            left += done ? 0 : planned * shareLeft(workByTask.getOrDefault(task, 0.0) / planned);
        }
        return Math.max(0, 1 - left / plannedWork);
    }

    /** A job's last stage is ours; any others make its input. */
    @Override
    public void onJobStart(SparkListenerJobStart job) {
        if (job.properties() != null && id.equals(job.properties().getProperty(PROPERTY))) {
            Expressions.list(job.stageInfos()).stream()
                    .map(stage -> stage.stageId())
                    .max(Integer::compare)
                    .ifPresent(sparkStages::add);
        }
    }

    @Override
    public void onTaskStart(SparkListenerTaskStart event) {
        if (sparkStages.contains(event.stageId())) {
            taskByAttempt.put(event.taskInfo().taskId(), event.taskInfo().partitionId());
        }
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd event) {
        Integer task = taskByAttempt.remove(event.taskInfo().taskId());
        if (task != null && event.taskInfo().successful()) {
            double work = work(Expressions.list(event.taskInfo().accumulables()));
            workByTask.merge(task, work, Math::max);
            // A tile that proves too heavy is left to a later stage, with all its pairs.
            if (!visitsAllPairs || !demands.get(task).isProduct() || work > work(demands.get(task)) / 2) {
                completed.add(task);
            }
        }
    }

    @Override
    public void onExecutorMetricsUpdate(SparkListenerExecutorMetricsUpdate heartbeat) {
        for (var attempt : Expressions.list(heartbeat.accumUpdates())) {
            Integer task = taskByAttempt.get((Long) attempt._1());
            if (task != null) {
                workByTask.merge(task, work(Expressions.list(attempt._4())), Math::max);
            }
        }
    }

    @Override
    public void close() {
        spark.setLocalProperty(PROPERTY, null);
        spark.removeSparkListener(this);
    }

    private static double shareLeft(double done) {
        return done <= TRUSTED_SHARE ? 1 - done : (1 - TRUSTED_SHARE) * TRUSTED_SHARE / done;
    }

    private double work(TaskCost demand) {
        return Math.max(1, (double) demand.rows() + demand.pairs() / pairsPerRow);
    }

    private double work(List<AccumulableInfo> metrics) {
        long rows = greatest(
                metrics,
                InternalAccumulator.input$.MODULE$.RECORDS_READ(),
                InternalAccumulator.shuffleRead$.MODULE$.RECORDS_READ(),
                InternalAccumulator.shuffleWrite$.MODULE$.RECORDS_WRITTEN());
        long pairs = greatest(metrics, PAIRS_TRIED, InternalAccumulator.output$.MODULE$.RECORDS_WRITTEN());
        return (double) rows + (double) pairs / pairsPerRow;
    }

    private static long greatest(List<AccumulableInfo> metrics, String... names) {
        return metrics.stream()
                .filter(metric -> metric.name().exists(List.of(names)::contains))
                .mapToLong(metric ->
                        metric.update().isDefined() && metric.update().get() instanceof Long value ? value : 0)
                .max()
                .orElse(0);
    }
}
