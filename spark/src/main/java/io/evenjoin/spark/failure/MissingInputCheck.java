package io.evenjoin.spark.failure;

import io.evenjoin.core.error.EvenJoinException;
import java.time.Duration;
import java.util.Optional;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.TaskInfo;

/**
 * Fails a job whose tasks have kept failing with {@code BlockMissingException} for the time that
 * {@link RetryPolicy#afterWorking} allows. A gap as long as the timeout between two such failures starts the count
 * again. It ignores the other jobs of a batch.
 */
final class MissingInputCheck implements HealthCheck {
    private final long timeoutMillis;
    private final long startMillis = System.currentTimeMillis();
    private final FailedAttempts attempts;
    private long sinceMillis;
    private long latestMillis;
    private volatile EvenJoinException error;

    /** Follows the jobs of this thread, and of the threads that it starts. */
    MissingInputCheck(SparkContext spark, Duration timeout) {
        timeoutMillis = timeout.toMillis();
        attempts = new FailedAttempts(spark, "evenjoin.monitor", this::onFailure);
        attempts.followThisThread();
    }

    @Override
    public Optional<EvenJoinException> check() {
        return Optional.ofNullable(error);
    }

    @Override
    public void close() {
        attempts.close();
    }

    private void onFailure(SparkListenerTaskEnd attempt) {
        if (attempt.reason() instanceof ExceptionFailure failure
                && failure.exception().isDefined()) {
            JobFailures.unreachableInput(failure.exception().get())
                    .ifPresent(missing -> record(missing, attempt.taskInfo()));
        }
    }

    private void record(EvenJoinException missing, TaskInfo attempt) {
        if (attempt.finishTime() - latestMillis > timeoutMillis) {
            // The attempt has spent some of its time waiting for data nodes that did not answer.
            sinceMillis = Math.max(attempt.launchTime(), attempt.finishTime() - timeoutMillis / 2);
        }
        latestMillis = attempt.finishTime();
        Duration worked = Duration.ofMillis(Math.max(0, sinceMillis - startMillis));
        if (latestMillis - sinceMillis
                >= RetryPolicy.afterWorking(Duration.ofMillis(timeoutMillis), worked)
                        .toMillis()) {
            error = missing;
        }
    }
}
