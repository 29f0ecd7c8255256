package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.WorkUnit;
import java.util.Iterator;
import java.util.stream.IntStream;

/**
 * Runs a unit of a broadcast join: it scans a split of the large side, and joins one slice after another with the whole
 * small side. A row of the split meets all its partners at once, and is padded here. A row of the small side may match
 * in any unit, so its matches are only reported.
 *
 * <pre>
 *                  +--> slice 1 x small side --> pairs and padding --+
 *   split --> scan +--> slice 2 x small side --> pairs and padding --+--> the small side's matches, for the stage "pad"
 *                  +--> null keys ------------> padding
 * </pre>
 */
final class SplitJoin {
    private final JoinSpec spec;
    private final PairFilter filter;
    private final WorkUnit.Scan unit;
    private final TaskResources resources;
    private final TileEmitter emitter;
    private final Side large;
    private final SpillableBuffer smallSide;
    private final MatchedRows smallMatches;
    private final BatchBuilder slice;
    private final BatchBuilder nullKeys;
    private int[] allPositions = new int[0];

    SplitJoin(
            JoinSpec spec,
            PairFilter filter,
            WorkUnit.Scan unit,
            Both<SpillableBuffer> fetched,
            TaskResources resources,
            TileEmitter emitter) {
        this.spec = spec;
        this.filter = filter;
        this.unit = unit;
        this.resources = resources;
        this.emitter = emitter;
        large = unit.side();
        smallSide = fetched.on(large.other());
        smallMatches = new MatchedRows(spec, smallSide);
        slice = spec.newBatch(large, 0);
        nullKeys = spec.newBatch(large, 0);
    }

    OutputBatches join(Iterator<Batch> batches) {
        if (unit.onlyPads()) {
            PaddedBatches padded = new PaddedBatches(spec, large);
            return OutputBatches.ofEach(() -> batches, batch -> pad(batch, padded))
                    .thenRun(() -> CountCheck.require(
                            unit.rowsToPad() - emitter.rows(large).received,
                            "rows without a partner were not read again"));
        }
        return OutputBatches.ofEach(() -> batches, this::add)
                .then(this::joinSlice)
                .thenRun(() -> emitter.report(large.other(), smallMatches))
                .thenRun(smallSide::discard);
    }

    private OutputBatches pad(Batch batch, PaddedBatches padded) {
        emitter.scanned(large, batch);
        emitter.rows(large).unpaired += batch.rows();
        if (allPositions.length < batch.rows()) {
            allPositions = IntStream.range(0, 2 * batch.rows()).toArray();
        }
        return padded.of(batch, allPositions, batch.rows());
    }

    private OutputBatches add(Batch batch) {
        emitter.scanned(large, batch);
        boolean[] unmatchable = spec.keys().on(large).unmatchable(batch);
        if (unmatchable == null) {
            slice.append(batch);
        } else {
            gather(batch, unmatchable, false, slice);
            if (spec.type().keepsUnmatched(large)) {
                gather(batch, unmatchable, true, nullKeys);
            } else {
                emitter.rows(large).omitted += IntStream.range(0, batch.rows())
                        .filter(row -> unmatchable[row])
                        .count();
            }
        }
        // The builders' arrays may be twice as large as their content.
        long room = (resources.workingBytes() - smallSide.workingBytes()) / 2;
        long bytes = slice.sizeBytes() + nullKeys.sizeBytes();
        boolean full = bytes >= unit.sliceBytes() || TaskResources.workingBytes(slice.rows(), bytes) >= room;
        return full ? joinSlice() : OutputBatches.NONE;
    }

    private static void gather(Batch batch, boolean[] unmatchable, boolean wanted, BatchBuilder target) {
        int[] rows = IntStream.range(0, batch.rows())
                .filter(row -> unmatchable[row] == wanted)
                .toArray();
        target.gather(batch, rows, 0, rows.length);
    }

    private OutputBatches joinSlice() {
        BufferJoin join = joinOf(slice.build(), smallSide);
        return emitter.pairsAndPadding(join, large)
                .thenRun(() -> smallMatches.addAll(join.matches(large.other())))
                .then(() -> emitter.pairsAndPadding(
                        joinOf(nullKeys.build(), new SpillableBuffer(spec, large.other(), resources)), large))
                .thenRun(slice::clear)
                .thenRun(nullKeys::clear);
    }

    private BufferJoin joinOf(Batch rows, SpillableBuffer partners) {
        SpillableBuffer scanned = SpillableBuffer.of(spec, large, rows, resources);
        return new BufferJoin(spec, filter, Both.of(side -> side == large ? scanned : partners), resources);
    }
}
