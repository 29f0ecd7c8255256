package io.evenjoin.spark.stage;

import java.io.Serializable;
import java.util.function.Consumer;
import org.apache.spark.SparkContext;
import org.apache.spark.util.AccumulatorV2;

/**
 * Carries one value from each task to the driver; a map task has no result of its own to put it in. Spark delivers that of every
 * successful attempt, before it counts the task as finished.
 */
public final class TaskReports<T extends Serializable> extends AccumulatorV2<T, T> {
    private static final long serialVersionUID = 1;

    /** On the driver only. */
    private final transient Consumer<T> receiver;

    /** In a task only. */
    private volatile T report;

    private TaskReports(Consumer<T> receiver) {
        this.receiver = receiver;
    }

    public static <T extends Serializable> TaskReports<T> to(SparkContext spark, Consumer<T> receiver) {
        TaskReports<T> reports = new TaskReports<>(receiver);
        spark.register(reports);
        return reports;
    }

    @Override
    public void add(T added) {
        report = added;
    }

    @Override
    public void merge(AccumulatorV2<T, T> ofTask) {
        if (!ofTask.isZero()) {
            receiver.accept(ofTask.value());
        }
    }

    @Override
    public T value() {
        return report;
    }

    @Override
    public boolean isZero() {
        return report == null;
    }

    @Override
    public TaskReports<T> copy() {
        TaskReports<T> copy = new TaskReports<>(receiver);
        copy.report = report;
        return copy;
    }

    @Override
    public void reset() {
        report = null;
    }
}
