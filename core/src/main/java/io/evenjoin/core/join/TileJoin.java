package io.evenjoin.core.join;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome.Rest;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.result.Pieces;
import io.evenjoin.core.shuffle.Block;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Joins one {@link TilePlan}. Every path ends in the same {@link SpoolJoin}; they differ in who pads.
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
    private final Workspace workspace;
    private final Emitter emitter;

    public TileJoin(JoinSpec spec, PairFilter filter, TilePlan tile, Workspace workspace) {
        this.spec = spec;
        this.filter = filter;
        this.tile = tile;
        this.workspace = workspace;
        emitter = new Emitter(spec, tile);
    }

    public Pieces join(Iterator<Block> blocks) {
        return emitter.measuring(
                tile instanceof TilePlan.Bucket bucket
                        ? new BucketJoin(spec, filter, bucket, workspace, emitter).join(blocks)
                        : join(Spool.receive(spec, tile.fetch(), blocks, workspace)));
    }

    /** Call once the pieces are exhausted. */
    public TileOutcome outcome() {
        return emitter.outcome(workspace.spilledBytes());
    }

    private Pieces join(Both<Spool> spools) {
        emitter.received(spools);
        if (tile instanceof TilePlan.Packed chunk) {
            return Pieces.ofEach(List.of(Side.values()), side -> emitter.store(chunk.product(), side, spools.on(side)));
        }
        return tile instanceof TilePlan.Chunks chunks ? join(chunks, spools) : pad((TilePlan.Padding) tile, spools);
    }

    private Pieces join(TilePlan.Chunks chunks, Both<Spool> spools) {
        SpoolJoin join = new SpoolJoin(spec, filter, spools, chunks.share(), workspace);
        Optional<Volume> tooMuch = join.outputAbove(chunks.budget(), chunks.budget());
        tooMuch.ifPresent(output -> emitter.leave(List.of(), new Rest(0, output)));
        return tooMuch.isPresent() ? Pieces.NONE : emitter.emit(join, spools);
    }

    private Pieces pad(TilePlan.Padding padding, Both<Spool> spools) {
        SpoolJoin join = new SpoolJoin(spec, filter, spools, workspace);
        join.matches(Side.LEFT).addAll(padding.matched());
        join.matches(Side.RIGHT).addAll(padding.matched());
        return emitter.emit(join, spools);
    }
}
