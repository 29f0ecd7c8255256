package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.join.TileOutcome.Remainder;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.WorkUnit;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs one {@link WorkUnit} on a worker. All kinds but the last use {@link BufferJoin}, and {@link TileEmitter} emits
 * the result.
 *
 * <pre>
 *   kind      pairs                                     unmatched rows
 *   Bucket    as many as its budget allows              padded here
 *   Chunks    all, or none if they exceed the budget    padded here, unless other tiles have the same rows;
 *                                                       then the matches are reported
 *   Padding   none                                      padded here, from the matches that tiles reported
 *   Scan      none                                      all its rows, which it reads from their files
 *   Packed    none: each row is stored once             there are none
 * </pre>
 *
 * A {@link WorkUnit.DryRun} of a bucket or tile goes the same way up to the point where it would emit.
 */
public final class TileJoin {
    private final JoinSpec spec;
    private final PairFilter filter;
    private final WorkUnit unit;
    private final boolean dry;
    private final TaskResources resources;
    private final TileEmitter emitter;
    private DeferredRows deferredRows;

    public TileJoin(JoinSpec spec, PairFilter filter, WorkUnit unit, TaskResources resources) {
        this.spec = spec;
        this.filter = filter;
        this.unit = unit instanceof WorkUnit.DryRun run ? run.unit() : unit;
        dry = unit instanceof WorkUnit.DryRun;
        this.resources = resources;
        resources.arrays().keepWithin(this.unit instanceof WorkUnit.Bucket ? resources.workingBytes() : 0);
        emitter = new TileEmitter(spec, this.unit);
    }

    /** Has a bucket add the rows of the keys that it defers to these. Call it before joining. */
    public void collectDeferred(DeferredRows rows) {
        deferredRows = rows;
    }

    public OutputBatches join(Iterator<Frame> frames) {
        return emitter.measuring(
                unit instanceof WorkUnit.Bucket bucket
                        ? new BucketJoin(spec, filter, bucket, resources, emitter, dry, deferredRows).join(frames)
                        : join(SpillableBuffer.receive(spec, unit.fetch(), frames, resources)));
    }

    /**
     * Runs a {@link WorkUnit.Scan}.
     *
     * @param scanned the rows of its split; each batch need only be valid until the next is asked for
     */
    public OutputBatches pad(Iterator<Batch> scanned) {
        WorkUnit.Scan scan = (WorkUnit.Scan) unit;
        PaddedBatches padding = new PaddedBatches(spec, scan.side());
        int[] all = IntStream.range(0, spec.tuning().batchRows()).toArray();
        OutputBatches padded = OutputBatches.<Batch>ofEach(() -> scanned, batch -> {
            emitter.scanned(scan.side(), batch);
            emitter.rows(scan.side()).unpaired += batch.rows();
            return padding.of(batch, all, batch.rows());
        });
        return emitter.measuring(padded)
                .thenRun(() -> CountCheck.require(
                        scan.rowsToPad() - emitter.rows(scan.side()).received,
                        "rows without a partner were not read again"));
    }

    /** Returns the unit's counts and matches. Call it once the output is exhausted. */
    public TileOutcome outcome() {
        return emitter.outcome(resources.spilledBytes());
    }

    private OutputBatches join(Both<SpillableBuffer> buffers) {
        emitter.received(buffers);
        if (unit instanceof WorkUnit.Packed chunk) {
            return OutputBatches.ofEach(
                    List.of(Side.values()), side -> emitter.store(chunk.product(), side, buffers.on(side)));
        }
        return unit instanceof WorkUnit.Chunks chunks ? join(chunks, buffers) : pad((WorkUnit.Padding) unit, buffers);
    }

    private OutputBatches join(WorkUnit.Chunks chunks, Both<SpillableBuffer> buffers) {
        BufferJoin join = new BufferJoin(spec, filter, buffers, chunks.share(), chunks.horizon(), resources);
        Volume output = dry ? join.estimate(chunks.budget()) : join.estimateNear(chunks.budget(), chunks.budget());
        if (output.exceeds(chunks.budget())) {
            emitter.leaveUndone(List.of(), new Remainder(0, output));
            return OutputBatches.NONE;
        }
        return dry ? emitter.countOnly(output, buffers) : emitter.emit(join, buffers);
    }

    private OutputBatches pad(WorkUnit.Padding padding, Both<SpillableBuffer> buffers) {
        BufferJoin join = new BufferJoin(spec, filter, buffers, resources);
        join.matches(Side.LEFT).addAll(padding.matched());
        join.matches(Side.RIGHT).addAll(padding.matched());
        return emitter.emit(join, buffers);
    }
}
