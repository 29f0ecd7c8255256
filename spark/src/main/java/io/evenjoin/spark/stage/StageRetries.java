package io.evenjoin.spark.stage;

import io.evenjoin.spark.failure.JobFailures;
import java.time.Duration;

/**
 * Decides whether to submit a stage's unfinished tasks again after Spark has given the stage up. Spark does that after
 * four failures of one task, which failing machines can cause; and starting the job over would discard the finished tasks.
 */
final class StageRetries {
    private final Duration inputTimeout;
    private int mostFinished;
    private long lastProgressNanos = System.nanoTime();

    /** @param inputTimeout how long to go on while some input has no copy in reach, and no task finishes */
    StageRetries(Duration inputTimeout) {
        this.inputTimeout = inputTimeout;
    }

    boolean shouldResubmit(Exception failure, int finishedTasks) {
        boolean advanced = finishedTasks > mostFinished;
        if (advanced) {
            mostFinished = finishedTasks;
            lastProgressNanos = System.nanoTime();
        }
        return JobFailures.unreachableInput(failure).isPresent()
                ? System.nanoTime() - lastProgressNanos < inputTimeout.toNanos()
                : advanced && JobFailures.blamesOnlyMachines(failure);
    }
}
