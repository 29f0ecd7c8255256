package io.evenjoin.spark.run;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;

/**
 * Ends a stage that loses worker after worker and gets no further, as when one of its tasks kills each executor that
 * runs it. Spark cannot see that, because every new submission starts its count of failures afresh.
 */
final class Setbacks {
    /** Beyond those of a whole minority failing in turn. */
    private static final int SLACK = 3;

    private final String stage;
    private final int allowed;
    private int fewestUnfinished = Integer.MAX_VALUE;
    private int inARow;

    Setbacks(String stage, int workers) {
        this.stage = stage;
        this.allowed = workers / 2 + SLACK;
    }

    void note(int unfinishedTasks) {
        inARow = unfinishedTasks < fewestUnfinished ? 1 : inARow + 1;
        fewestUnfinished = Math.min(fewestUnfinished, unfinishedTasks);
        if (inARow > allowed) {
            throw new EvenJoinException(
                    ErrorCode.JOB_FAILED,
                    "Stage '" + stage + "' lost a worker " + inARow + " times in a row without getting further.",
                    "The executors' logs tell why they end. If it is for lack of memory, give them more.");
        }
    }
}
