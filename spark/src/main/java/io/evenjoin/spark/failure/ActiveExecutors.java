package io.evenjoin.spark.failure;

import io.evenjoin.spark.rows.Expressions;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.ExecutorAllocationClient;
import org.apache.spark.SparkContext;

/** The executors to which Spark gives tasks: those that it has, less any that it is removing or decommissioning. */
public final class ActiveExecutors {
    private ActiveExecutors() {}

    /** None under a local master. */
    public static Set<String> ids(SparkContext spark) {
        return spark.schedulerBackend() instanceof ExecutorAllocationClient cluster
                ? Expressions.list(cluster.getExecutorIds()).stream()
                        .filter(cluster::isExecutorActive)
                        .collect(Collectors.toSet())
                : Set.of();
    }
}
