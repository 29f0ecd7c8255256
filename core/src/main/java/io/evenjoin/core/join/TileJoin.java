package io.evenjoin.core.join;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome.Rest;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Joins one {@link TilePlan}. Every path ends in the same {@link BufferJoin}; they differ in who pads.
 *
 * <pre>
 *   blocks --> spools --+-- bucket: in parts, as far as its budget goes ------+--> pairs --+--> owned side: padding
 *                       +-- chunks of a hot key, if within their budget ------+            +--> shared side: its matches
 *                       +-- rows to pad, with their matches from other tiles -+
 * </pre>
 */
public final class TileJoin {
    private final JoinSpec spec;
    private final PairFilter filter;
    private final TilePlan tile;
    private final TaskResources workspace;
    private final Emitter emitter;

    public TileJoin(JoinSpec spec, PairFilter filter, TilePlan tile, TaskResources workspace) {
        this.spec = spec;
        this.filter = filter;
        this.tile = tile;
        this.workspace = workspace;
        emitter = new Emitter(spec, tile);
    }

    public OutputBatches join(Iterator<Frame> blocks) {
        return emitter.measuring(
                tile instanceof TilePlan.Bucket bucket
                        ? new BucketJoin(spec, filter, bucket, workspace, emitter).join(blocks)
                        : join(SpillableBuffer.receive(spec, tile.fetch(), blocks, workspace)));
    }

    /** Call once the pieces are exhausted. */
    public TileOutcome outcome() {
        return emitter.outcome(workspace.spilledBytes());
    }

    private OutputBatches join(Both<SpillableBuffer> spools) {
        emitter.received(spools);
        if (tile instanceof TilePlan.Packed chunk) {
            return OutputBatches.ofEach(
                    List.of(Side.values()), side -> emitter.store(chunk.product(), side, spools.on(side)));
        }
        return tile instanceof TilePlan.Chunks chunks ? join(chunks, spools) : pad((TilePlan.Padding) tile, spools);
    }

    private OutputBatches join(TilePlan.Chunks chunks, Both<SpillableBuffer> spools) {
        BufferJoin join = new BufferJoin(spec, filter, spools, chunks.share(), workspace);
        Optional<Volume> tooMuch = join.outputAbove(chunks.budget(), chunks.budget());
        tooMuch.ifPresent(output -> emitter.leave(List.of(), new Rest(0, output)));
        return tooMuch.isPresent() ? OutputBatches.NONE : emitter.emit(join, spools);
    }

    private OutputBatches pad(TilePlan.Padding padding, Both<SpillableBuffer> spools) {
        BufferJoin join = new BufferJoin(spec, filter, spools, workspace);
        join.matches(Side.LEFT).addAll(padding.matched());
        join.matches(Side.RIGHT).addAll(padding.matched());
        return emitter.emit(join, spools);
    }
}
