package io.evenjoin.spark.run;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.watch.JobFailures;
import java.time.Duration;

/**
 * Decides how long a stage is submitted again and again. Spark cannot, because every new submission starts its count of
 * failures afresh.
 */
final class Setbacks {
    /** Beyond those of a whole minority failing in turn. */
    private static final int SLACK = 3;

    private final String stage;
    private final int allowedLosses;
    private final Duration patienceWithInput;
    private int fewestUnfinished;
    private int lossesInARow;
    private long stuckSinceNanos = System.nanoTime();

    Setbacks(String stage, int tasks, int workers, Duration patienceWithInput) {
        this.stage = stage;
        this.fewestUnfinished = tasks;
        this.allowedLosses = workers / 2 + SLACK;
        this.patienceWithInput = patienceWithInput;
    }

    /** Ends a stage that loses worker after worker and gets no further, as when a task kills each executor that runs it. */
    void noteLoss(int unfinishedTasks) {
        lossesInARow = hasAdvanced(unfinishedTasks) ? 1 : lossesInARow + 1;
        if (lossesInARow > allowedLosses) {
            throw new EvenJoinException(
                    ErrorCode.JOB_FAILED,
                    "Stage '" + stage + "' lost a worker " + lossesInARow + " times in a row without getting further.",
                    "The executors' logs tell why they end. If it is for lack of memory, give them more.");
        }
    }

    /** Whether to go on where Spark has given a task up. Starting the job over would throw the finished ones away. */
    boolean outlives(Exception failure, int unfinishedTasks) {
        boolean advanced = hasAdvanced(unfinishedTasks);
        return JobFailures.unreachableInput(failure).isPresent()
                ? System.nanoTime() - stuckSinceNanos < patienceWithInput.toNanos()
                : advanced && JobFailures.blamesOnlyMachines(failure);
    }

    private boolean hasAdvanced(int unfinishedTasks) {
        if (unfinishedTasks >= fewestUnfinished) {
            return false;
        }
        fewestUnfinished = unfinishedTasks;
        lossesInARow = 0;
        stuckSinceNanos = System.nanoTime();
        return true;
    }
}
