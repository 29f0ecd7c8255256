package io.evenjoin.spark.execution.output;

import io.evenjoin.core.report.JoinProgress;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;

/** Makes a result as batches, in tasks, and knows nothing of what writes them. */
public interface BatchProducer {
    ResultShape shape();

    /** Whether the query asks nothing of the order of the rows, or of which of them share a file. */
    default boolean mayBeRegrouped() {
        return false;
    }

    /** Opens a sink for each attempt of a task. The sinks of the attempts that won have got each row exactly once. */
    <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress);

    /** Empty unless it can finish an earlier run's work. If so, all that decides its rows besides the logical plan. */
    default Optional<List<Object>> resumableParts() {
        return Optional.empty();
    }

    /**
     * Like {@link #run}, for a producer that has {@link #resumableParts}. The outcome includes the record's earlier work.
     *
     * @param earlierBytes the space that this work already takes in the output
     */
    default <R extends Serializable> JoinOutcome<R> resume(
            SinkFactory<R> sinks, WorkRecord<R> record, long earlierBytes, JoinProgress progress) {
        throw new UnsupportedOperationException("This producer keeps no record of its work");
    }
}
