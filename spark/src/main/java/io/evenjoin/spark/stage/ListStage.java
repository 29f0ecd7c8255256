package io.evenjoin.spark.stage;

import io.evenjoin.spark.failure.RetryPolicy;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;

/**
 * A stage whose tasks have fixed work, so that Spark can run them again by their number. It has one job at a time. If Spark
 * gives that up, the finished tasks are kept while {@link RetryPolicy.ForStage} submits the others again.
 */
abstract class ListStage<T> extends Stage<T> {
    private final Tasks<T> tasks;
    private final RetryPolicy.ForStage retries;
    private boolean isComplete;

    /** @param result is asked once, when the stage is complete */
    record Tasks<T>(
            int count, Supplier<SimpleFutureAction<?>> submitUnfinished, IntSupplier finished, Supplier<T> result) {
        static <V, T> Tasks<T> collecting(RDD<V> partitions, Function<TaskResults<V>, T> result) {
            TaskResults<V> values = new TaskResults<>(partitions);
            return new Tasks<>(
                    partitions.getNumPartitions(),
                    values::submitUnfinished,
                    values::finished,
                    () -> result.apply(values));
        }
    }

    ListStage(SparkContext spark, String name, String mark, Tasks<T> tasks, RetryPolicy.ForStage retries) {
        super(spark, name, mark);
        this.tasks = tasks;
        this.retries = retries;
        isComplete = tasks.count() == 0;
    }

    final CompletableFuture<Void> submitUnfinished() {
        return submit(tasks.submitUnfinished(), job -> {
            requireSuccess(job);
            complete();
        });
    }

    final int finishedTasks() {
        return tasks.finished().getAsInt();
    }

    /** Ends the stage, without any tasks that are unfinished. */
    final void complete() {
        isComplete = true;
    }

    @Override
    final boolean isComplete() {
        return isComplete;
    }

    @Override
    T result() {
        return tasks.result().get();
    }

    @Override
    boolean recovers(Exception failure) {
        return retries.shouldResubmit(failure, finishedTasks());
    }
}
