package io.evenjoin.spark.execution.task;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.task.WorkUnit;
import org.apache.spark.util.LongAccumulator;

/**
 * Counts one unit's pairs under a condition for the progress report, in the plan's terms. Those are the candidates, except in
 * a tile without a budget, which was planned by its output. Pairs that a band puts into a tile are never tested, so the count
 * is at least the output.
 */
final class PairProgress {
    private final LongAccumulator reported;
    private final boolean countsCandidates;
    private long tested;
    private long emitted;

    PairProgress(LongAccumulator reported, WorkUnit unit) {
        this.reported = reported;
        countsCandidates =
                !(unit instanceof WorkUnit.Chunks chunks && chunks.budget().equals(Volume.UNLIMITED));
    }

    PairFilter counting(PairFilter condition) {
        return candidates -> {
            int passed = condition.retain(candidates);
            add(countsCandidates ? candidates.count() : 0, 0);
            return passed;
        };
    }

    OutputBatches counting(OutputBatches outputs) {
        return () -> {
            OutputBatch output = outputs.next();
            add(0, output == null ? 0 : output.rows());
            return output;
        };
    }

    private void add(long moreTested, long moreEmitted) {
        long before = Math.max(tested, emitted);
        tested += moreTested;
        emitted += moreEmitted;
        reported.add(Math.max(tested, emitted) - before);
    }
}
