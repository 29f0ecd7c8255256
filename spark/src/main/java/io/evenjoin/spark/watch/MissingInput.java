package io.evenjoin.spark.watch;

import io.evenjoin.core.error.EvenJoinException;
import java.time.Duration;
import java.util.Optional;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/** Rings when tasks have gone on finding no copy of some input, with never a patience between two such failures. */
final class MissingInput extends SparkListener implements Alarm {
    private final SparkContext spark;
    private final long patienceMillis;
    private long sinceMillis;
    private long latestMillis;
    private volatile EvenJoinException alarm;

    MissingInput(SparkContext spark, Duration patience) {
        this.spark = spark;
        this.patienceMillis = patience.toMillis();
        spark.addSparkListener(this);
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd task) {
        if (task.reason() instanceof ExceptionFailure failure
                && failure.exception().isDefined()) {
            JobFailures.unreachableInput(failure.exception().get())
                    .ifPresent(error -> note(
                            error, task.taskInfo().launchTime(), task.taskInfo().finishTime()));
        }
    }

    @Override
    public Optional<EvenJoinException> check() {
        return Optional.ofNullable(alarm);
    }

    @Override
    public void close() {
        spark.removeSparkListener(this);
    }

    private void note(EvenJoinException error, long launchMillis, long failureMillis) {
        if (failureMillis - latestMillis > patienceMillis) {
            // The task has been waiting on silent data nodes for some of its time.
            sinceMillis = Math.max(launchMillis, failureMillis - patienceMillis / 2);
        }
        latestMillis = failureMillis;
        if (failureMillis - sinceMillis >= patienceMillis) {
            alarm = error;
        }
    }
}
