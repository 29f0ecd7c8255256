package io.evenjoin.spark.execution;

import io.evenjoin.core.report.JoinProgress;
import java.io.Serializable;

/** Makes a result as batches, in tasks, and knows nothing of what writes them. */
public interface BatchProducer {
    ResultShape shape();

    /** Whether the query asks nothing of the order of the rows, or of which of them share a file. */
    default boolean mayBeRegrouped() {
        return false;
    }

    /** Opens a sink for each attempt of a task. The sinks of the attempts that won have got each row exactly once. */
    <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress);
}
