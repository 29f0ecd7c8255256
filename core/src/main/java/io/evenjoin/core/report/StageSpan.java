package io.evenjoin.core.report;

import java.util.Optional;

/**
 * One stage of a join on its timeline, in milliseconds since the job began.
 *
 * @param retries task attempts that failed or were lost
 * @param times empty if the stage had no work, and in a manifest of 0.4 or earlier
 */
public record StageSpan(
        String name,
        long startMillis,
        long endMillis,
        int tasks,
        int retries,
        CoreTime coreTime,
        Optional<StageTimes> times) {}
