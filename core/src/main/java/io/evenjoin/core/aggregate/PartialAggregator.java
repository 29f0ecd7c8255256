package io.evenjoin.core.aggregate;

import io.evenjoin.core.aggregate.AggregateInputs.Input;
import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * Computes a {@link PartialAggregate} of a task's output, a column at a time. A tile costs its two chunks and not their
 * product, because all rows of its collapsed side fall into the same groups.
 *
 * <pre>
 *   other side        collapsed side
 *   campaign  cost    bid                       campaign  rows    sum(cost)     sum(bid)
 *   7         2       4                         7         3 + 3   (2 + 1) x 3   9 + 9
 *   8         5       3   3 rows, sum 9   -->   8         3       5 x 3         9
 *   7         1       2
 * </pre>
 *
 * When the groups fill their memory they are flushed as a batch, so a group may be in several batches.
 */
public final class PartialAggregator implements Iterator<Batch> {
    /** The peak memory for each byte of groups: arrays double as they grow, and are copied once more when flushed. */
    private static final int MEMORY_PER_BYTE = 4;

    private final PartialAggregate aggregate;
    private final JoinSpec spec;
    private final AggregateInputs inputs;
    private final long maxBytes;
    private Input waiting;
    private long rowsAggregated;

    public PartialAggregator(PartialAggregate aggregate, JoinSpec spec, OutputBatches outputs, long memoryBytes) {
        this.aggregate = aggregate;
        this.spec = spec;
        inputs = new AggregateInputs(outputs, aggregate, spec.tuning().batchRows());
        maxBytes = memoryBytes / MEMORY_PER_BYTE;
    }

    @Override
    public boolean hasNext() {
        if (waiting == null) {
            waiting = inputs.next();
        }
        return waiting != null;
    }

    @Override
    public Batch next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        GroupStates groups = new GroupStates(aggregate, spec);
        do {
            groups.add(waiting);
            waiting = null;
        } while (groups.sizeBytes() < maxBytes && hasNext());
        rowsAggregated += groups.rows();
        if (!hasNext()) {
            CountCheck.require(inputs.pairsTaken() - rowsAggregated, "rows of the join are in no group");
        }
        return groups.build();
    }
}
