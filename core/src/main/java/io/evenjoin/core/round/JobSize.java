package io.evenjoin.core.round;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.shuffle.ShuffleCounts.MapperInput;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskLimits;
import java.util.HashMap;
import java.util.Map;

/**
 * The job's input and output as far as they are known. The {@link TaskLimits} follow from them, and so grow as hot keys
 * are discovered.
 */
final class JobSize {
    private final JoinSpec spec;
    private final ShuffleCounts input;
    private final Map<Long, Double> pairsByKey = new HashMap<>();
    private Volume emitted = Volume.NONE;

    /** @param input the counts of the first round */
    JobSize(JoinSpec spec, ShuffleCounts input) {
        this.spec = spec;
        this.input = input;
    }

    double inputBytes() {
        return (double) input.bytesRouted();
    }

    /**
     * Records a key's pairs. A later count of the same key replaces the earlier one, which may have been an estimate.
     */
    void recordPairs(long hash, double pairs) {
        pairsByKey.put(hash, pairs);
    }

    double pairs() {
        return pairsByKey.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    void addEmitted(TileOutcome outcome) {
        emitted = emitted.plus(new Volume((double) outcome.rowsEmitted(), outcome.bytesEmitted()));
    }

    /**
     * Returns the limits of a task for the job as it is known now.
     *
     * @param expected the output that is known to be still to come
     */
    TaskLimits limits(Volume expected) {

        long allRows = input.rowsRead(Side.LEFT) + input.rowsRead(Side.RIGHT);
        long rows = allRows - input.rowsOfOtherKeys(Side.LEFT) - input.rowsOfOtherKeys(Side.RIGHT);
        int buckets =
                (int) Math.ceil(input.routes().buckets() * input.routes().keys().share());
        Volume read = new Volume(
                (double) rows,
                input.mapperInputs().stream().mapToDouble(MapperInput::bytes).sum()
                        * ((double) rows / Math.max(1, allRows)));
        return TaskLimits.of(spec, buckets, rows, pairs())
                .measured(spec, read, read.times(2).plus(emitted).plus(expected));
    }
}
