package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome.Rest;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.PackedChunk;
import io.evenjoin.core.result.PackedTile;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.spec.JoinSpec;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** Emits the pairs of one tile and the padding that it owns, and counts them for its outcome. */
final class Emitter {
    private final JoinSpec spec;
    private final TilePlan tile;
    private final Both<RowCounter> counters = Both.of(side -> new RowCounter());
    private final Map<ShuffleBlock.Id, RoaringBitmap> matched = new HashMap<>();
    private List<KeyCount> passedOn = List.of();
    private Rest rest = Rest.NONE;
    private long pairs;
    private double bytesEmitted;
    private PackedRowCounts packed = PackedRowCounts.NONE;

    static final class RowCounter {
        long received;
        long joined;
        long alone;
        long settled;
        long passedOn;
    }

    Emitter(JoinSpec spec, TilePlan tile) {
        this.spec = spec;
        this.tile = tile;
    }

    /** The same pieces, whose bytes are counted as they pass. */
    OutputBatches measuring(OutputBatches pieces) {
        return counting(pieces, piece -> bytesEmitted += piece.bytes());
    }

    RowCounter rows(Side side) {
        return counters.on(side);
    }

    /** So far. */
    Volume emitted() {
        return new Volume((double) pairs, bytesEmitted);
    }

    /** Notes what the tile has left undone. */
    void leave(List<KeyCount> keys, Rest undone) {
        passedOn = keys;
        rest = undone;
    }

    TileOutcome outcome(long spilledBytes) {
        return new TileOutcome(
                pairs,
                counters.map(rows -> new TileOutcome.Rows(rows.received, rows.alone, rows.settled, rows.passedOn)),
                matched,
                passedOn,
                spilledBytes,
                packed,
                bytesEmitted,
                rest);
    }

    void received(Both<SpillableBuffer> received) {
        for (Side side : Side.values()) {
            counters.on(side).received += received.on(side).rows();
        }
    }

    OutputBatches emit(BufferJoin join, Both<SpillableBuffer> spools) {
        for (Side side : Side.values()) {
            counters.on(side).joined += spools.on(side).rows();
        }
        OutputBatches matching = join.pairs();
        OutputBatches stored = () -> packOrCount(matching.next());
        return stored.then(() -> settle(join, Side.LEFT))
                .then(() -> settle(join, Side.RIGHT))
                .thenRun(spools.left()::discard)
                .thenRun(spools.right()::discard);
    }

    private OutputBatch packOrCount(OutputBatch piece) {
        if (piece instanceof Tile whole
                && spec.packs(whole.left().rows(), whole.right().rows())) {
            PackedTile chunks = new PackedTile(whole);
            packed = packed.plus(new PackedRowCounts(chunks.rows(), BigInteger.valueOf(whole.rows())));
            return chunks;
        }
        pairs += piece == null ? 0 : piece.rows();
        return piece;
    }

    OutputBatches store(long product, Side side, SpillableBuffer spool) {
        Iterator<Batch> batches = spool.batches();
        return counting(() -> batches.hasNext() ? new PackedChunk(product, side, batches.next()) : null, chunk -> {
            packed = packed.plus(new PackedRowCounts(chunk.rows(), BigInteger.ZERO));
            counters.on(side).settled += chunk.rows();
        });
    }

    private OutputBatches settle(BufferJoin join, Side side) {
        if (!spec.type().tracksMatches(side)) {
            return OutputBatches.NONE;
        }
        if (!tile.owns(side)) {
            matched.putAll(join.matches(side).byParcel());
            return OutputBatches.NONE;
        }
        counters.on(side).settled += join.settledRows(side);
        return counting(join.alone(side), piece -> counters.on(side).alone += piece.rows());
    }

    private static OutputBatches counting(OutputBatches pieces, Consumer<OutputBatch> counter) {
        return () -> {
            OutputBatch piece = pieces.next();
            if (piece != null) {
                counter.accept(piece);
            }
            return piece;
        };
    }
}
