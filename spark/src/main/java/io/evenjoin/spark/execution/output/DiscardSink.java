package io.evenjoin.spark.execution.output;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;

/** The sink of tasks that run only for their outcomes. */
public final class DiscardSink implements OutputSink<Boolean> {
    public static final SinkFactory<Boolean> FACTORY = (attempt, memoryBytes) -> new DiscardSink();

    @Override
    public void accept(OutputBatch output) {}

    @Override
    public Boolean finish() {
        return true;
    }

    @Override
    public void close() {}
}
