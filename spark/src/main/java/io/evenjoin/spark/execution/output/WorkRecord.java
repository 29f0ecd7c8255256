package io.evenjoin.spark.execution.output;

import io.evenjoin.core.progress.FinishedWork;
import java.util.List;
import java.util.Optional;

/** A record of a join's finished work that outlives its driver. {@code R} is what the join's sinks return. */
public interface WorkRecord<R> {
    /** What earlier runs of the same join have finished. */
    Optional<FinishedWork> earlier();

    /** Stands for all that their sinks have returned. */
    R earlierResult();

    /**
     * @param all the work of these results, and of all that were added before, also by earlier runs
     * @param waits whether the entry must be durable before this returns
     */
    void add(FinishedWork all, List<R> results, boolean waits);
}
