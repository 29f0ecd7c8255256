package io.evenjoin.core.report;

/**
 * One stage of a join on its timeline, in milliseconds since the join began.
 *
 * @param retries task attempts that failed or were lost
 */
public record StageSpan(String name, long startMillis, long endMillis, int tasks, int retries, CoreTime coreTime) {
    /** Manifests of 0.1 have no core time. */
    public StageSpan {
        coreTime = coreTime == null ? CoreTime.NONE : coreTime;
    }
}
