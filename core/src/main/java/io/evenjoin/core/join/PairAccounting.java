package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.spec.JoinSpec;

/**
 * Checks that every pair of a left and a right buffer is accounted for. Each term is counted in a different place, so
 * an output batch, a key or a slice that is dropped or doubled fails the task.
 *
 * <pre>
 *   left rows x right rows    =  pairs of different keys  +  pairs that fail the condition  +  pairs emitted
 *   from the frames' headers     from the groups' sizes      by the band and the filter        from the output
 * </pre>
 *
 * Without a condition no pair may be rejected, so the output must have exactly the sum of the groups' products.
 */
final class PairAccounting {
    private final JoinSpec spec;
    private final boolean mayReject;
    private long unaccounted;

    PairAccounting(JoinSpec spec, Both<SpillableBuffer> buffers) {
        this(spec, buffers.left().rows() * buffers.right().rows());
    }

    PairAccounting(JoinSpec spec, long allPairs) {
        this.spec = spec;
        mayReject = spec.conditional();
        unaccounted = allPairs;
    }

    void grouped(Both<Batch> slices, KeyGroups groups) {
        unaccounted -= (long) slices.left().rows() * slices.right().rows();
        unaccounted += groups.pairs();
    }

    void rejected(long pairs) {
        unaccounted -= mayReject ? pairs : 0;
    }

    /**
     * Returns the same output, which throws at its end unless the counts reconcile. A semi or anti join has no pairs to
     * count.
     */
    OutputBatches checking(OutputBatches outputs) {
        return () -> {
            OutputBatch output = outputs.next();
            if (output != null) {
                unaccounted -= output.rows();
            } else if (spec.type().emitsPairs()) {
                CountCheck.require(unaccounted, "pairs of equal keys were neither emitted nor rejected");
            }
            return output;
        };
    }
}
