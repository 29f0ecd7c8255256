package io.evenjoin.core.report;

/**
 * One stage of a join on its timeline, in milliseconds since the join began.
 *
 * @param retries task attempts that failed or were lost
 */
public record StageSpan(String name, long startMillis, long endMillis, int tasks, int retries, CoreTime coreTime) {}
