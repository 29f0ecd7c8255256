package io.evenjoin.spark.shim;

import org.apache.spark.TaskContext;

/** Stops a killed task. The public API tells that a task is killed, but not why, and the driver needs the reason. */
public final class TaskKill {
    private TaskKill() {}

    public static void throwIfKilled(TaskContext task) {
        task.killTaskIfInterrupted();
    }
}
