package io.evenjoin.spark.failure;

import io.evenjoin.spark.rows.Expressions;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.ExecutorAllocationClient;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.HealthTracker;
import org.apache.spark.scheduler.TaskSchedulerImpl;

/** The executors to which Spark gives tasks: those that it has, less any that it has excluded, or is removing or decommissioning. */
public final class ActiveExecutors {
    private ActiveExecutors() {}

    /** None under a local master. */
    public static Set<String> ids(SparkContext spark) {
        return spark.schedulerBackend() instanceof ExecutorAllocationClient cluster
                ? Expressions.list(cluster.getExecutorIds()).stream()
                        .filter(id -> cluster.isExecutorActive(id) && !isExcluded(spark, id))
                        .collect(Collectors.toSet())
                : Set.of();
    }

    /** Under {@code spark.excludeOnFailure}, by itself or with its host. */
    private static boolean isExcluded(SparkContext spark, String id) {
        if (!(spark.taskScheduler() instanceof TaskSchedulerImpl scheduler)
                || scheduler.healthTrackerOpt().isEmpty()) {
            return false;
        }
        HealthTracker health = scheduler.healthTrackerOpt().get();
        synchronized (scheduler) {
            return health.isExecutorExcluded(id)
                    || Expressions.list(health.excludedNodeList().toSeq()).stream()
                            .anyMatch(host ->
                                    scheduler.getExecutorsAliveOnHost(host).exists(ids -> ids.contains(id)));
        }
    }
}
