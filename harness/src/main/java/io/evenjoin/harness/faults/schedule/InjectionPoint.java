package io.evenjoin.harness.faults.schedule;

import java.util.List;

/**
 * A point in a job at which a fault is injected, known by the job's progress lines. A job that skips one reaches it at
 * its commit.
 */
public enum InjectionPoint {
    /** The executors are yet to be launched. */
    START("start", 1),
    PROFILE("profile", 1),
    ROUTE("route", 1),
    /** The hot keys have been split, and their chunks lie on the workers' disks. */
    JOIN("join", 1),
    NEXT_ROUND("route", 2),
    PAD("pad", 1),
    COMMIT("commit", 1),
    SECOND_COMMIT_STEP("commit", 2),
    THIRD_COMMIT_STEP("commit", 3),
    FOURTH_COMMIT_STEP("commit", 4),
    /** The command has exited. */
    DONE("", Integer.MAX_VALUE),
    /** Only in a statement: another operator, or Spark's own write, reads the join's rows. */
    CONSUME("consume", 1),
    /** Only in a statement: half of the tasks that write or consume the join's rows have ended. */
    HALFWAY("halfway", 1);

    private final String stage;
    private final int occurrence;

    InjectionPoint(String stage, int occurrence) {
        this.stage = stage;
        this.occurrence = occurrence;
    }

    public boolean reachedIn(List<String> stages) {
        return stages.stream().filter(name -> name.startsWith(stage)).count() >= occurrence
                || (compareTo(COMMIT) < 0 && COMMIT.reachedIn(stages));
    }
}
