package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.Candidates;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;

/** Pads scanned rows that are known to have no partner, where they lie in their batches. */
public final class PaddedBatches {
    private final JoinSpec spec;
    private final Side side;
    private final Batch noRows;
    private final BatchBuilder withIds;
    private final Both<Candidates.Marks> noMarks;
    private int[] padding = new int[0];

    public PaddedBatches(JoinSpec spec, Side side) {
        this.spec = spec;
        this.side = side;
        noRows = Batch.ofNulls(spec.columnTypes().on(side.other()), 0);
        withIds = spec.newBatch(side, 0);
        noMarks = Both.of(any -> new Candidates.Marks(Collections.nCopies(spec.narrowerJoins(), new BitSet()), 0));
    }

    /** Returns the output for the rows at {@code positions[0 .. count)}, which is valid until the next call. */
    public OutputBatches of(Batch batch, int[] positions, int count) {
        if (count == 0) {
            return OutputBatches.NONE;
        }
        Queue<OutputBatch> outputs = new ArrayDeque<>();
        outputs.add(padded(batch, positions, count));
        if (spec.narrowerJoins() > 0) {
            outputs.add(new Candidates(outputs.element(), noMarks));
        }
        return outputs::poll;
    }

    /** Likewise for rows that this join has matched, which only its narrower joins may pad. */
    public OutputBatches offered(Batch batch, int[] positions, int count, Both<Candidates.Marks> marks) {
        return count == 0
                ? OutputBatches.NONE
                : new ArrayDeque<OutputBatch>(List.of(new Candidates(padded(batch, positions, count), marks)))::poll;
    }

    private RowPairs padded(Batch batch, int[] positions, int count) {
        if (padding.length < count) {
            padding = new int[positions.length];
            Arrays.fill(padding, RowPairs.PADDING);
        }
        return RowPairs.of(side, withIds(batch), positions, noRows, padding, count);
    }

    /** Looks values up in their column's dictionary, unless the scan has done so. */
    private Batch withIds(Batch batch) {
        if (spec.dictionaries().on(side).keySet().stream()
                .allMatch(column -> batch.column(column) instanceof DictionaryColumn)) {
            return batch;
        }
        withIds.clear();
        withIds.append(batch);
        return withIds.build();
    }
}
