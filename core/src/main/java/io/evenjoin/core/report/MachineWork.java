package io.evenjoin.core.report;

/**
 * What one machine did in one stage.
 *
 * @param doneMillis when the driver got its last result, since the stage began
 */
public record MachineWork(String host, long doneMillis, TaskTimes times) {}
