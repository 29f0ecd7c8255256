package io.evenjoin.core.placement;

import java.util.List;
import java.util.Set;

/**
 * The executors as one job sees them at one moment.
 *
 * @param up those to which the scheduler gives tasks
 * @param held those among them that run no task of this job and have no core free for one
 * @param leaving those that have given notice, and are finishing tasks of this job
 */
public record Census(List<Worker> up, Set<Worker> held, Set<Worker> leaving) {
    /** All these executors are free for the job. */
    public static Census of(List<Worker> up) {
        return new Census(up, Set.of(), Set.of());
    }

    List<Worker> free() {
        return up.stream().filter(executor -> !held.contains(executor)).toList();
    }
}
