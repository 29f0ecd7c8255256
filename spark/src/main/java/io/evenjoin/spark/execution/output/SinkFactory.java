package io.evenjoin.spark.execution.output;

import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.OutputSink;
import java.io.Serializable;

/** Opens the sink of one attempt, inside its task. */
@FunctionalInterface
public interface SinkFactory<R> extends Serializable {
    /**
     * @param attemptName unique within the Spark application, and safe in a file name
     * @param memoryBytes the most that the sink may reserve without starving the join
     */
    OutputSink<R> open(String attemptName, long memoryBytes);

    default CopyPolicy copyPolicy() {
        return CopyPolicy.NEVER;
    }
}
