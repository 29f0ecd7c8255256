package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome.Remainder;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.PackedChunk;
import io.evenjoin.core.result.PackedTile;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.WorkUnit;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Emits the pairs of one {@link WorkUnit} and the padding that it owns, and counts them for its {@link TileOutcome}.
 */
final class TileEmitter {
    private final JoinSpec spec;
    private final WorkUnit unit;
    private final Both<RowCounter> counters = Both.of(side -> new RowCounter());
    private final Map<ShuffleBlock.Id, RoaringBitmap> matched = new HashMap<>();
    private List<KeyCount> deferred = List.of();
    private Remainder remainder = Remainder.NONE;
    private long pairs;
    private long bytesScanned;
    private double bytesEmitted;
    private PackedRowCounts packed = PackedRowCounts.NONE;

    static final class RowCounter {
        long received;
        long joined;
        long unpaired;
        long omitted;
        long deferred;
    }

    TileEmitter(JoinSpec spec, WorkUnit unit) {
        this.spec = spec;
        this.unit = unit;
    }

    /** Returns the same output, and counts its bytes as it is consumed. */
    OutputBatches measuring(OutputBatches outputs) {
        return counting(outputs, output -> bytesEmitted += output.bytes());
    }

    RowCounter rows(Side side) {
        return counters.on(side);
    }

    /** Returns the pairs and bytes emitted so far. */
    Volume emitted() {
        return new Volume((double) pairs, bytesEmitted);
    }

    /** Records what the unit has left to a later stage or round. */
    void leaveUndone(List<KeyCount> keys, Remainder undone) {
        deferred = keys;
        remainder = undone;
    }

    TileOutcome outcome(long spilledBytes) {
        return new TileOutcome(
                pairs,
                counters.map(rows -> new TileOutcome.Rows(rows.received, rows.unpaired, rows.omitted, rows.deferred)),
                matched,
                deferred,
                spilledBytes,
                packed,
                bytesScanned,
                bytesEmitted,
                remainder);
    }

    void received(Both<SpillableBuffer> received) {
        for (Side side : Side.values()) {
            counters.on(side).received += received.on(side).rows();
        }
    }

    void scanned(Side side, Batch batch) {
        counters.on(side).received += batch.rows();
        bytesScanned += batch.sizeBytes(0, batch.rows());
    }

    OutputBatches emit(BufferJoin join, Both<SpillableBuffer> buffers) {
        for (Side side : Side.values()) {
            counters.on(side).joined += buffers.on(side).rows();
        }
        return pairsAndPadding(join, Side.LEFT)
                .then(() -> padOrReportMatches(join, Side.RIGHT))
                .thenRun(() -> deferFarRows(join.farRows().cardinality()))
                .thenRun(buffers.left()::discard)
                .thenRun(buffers.right()::discard);
    }

    /** Whichever unit owns their padding takes far rows for matched, and counts them as omitted. This undoes that. */
    private void deferFarRows(long rows) {
        counters.left().deferred += rows;
        counters.left().omitted -= spec.type().tracksMatches(Side.LEFT) ? rows : 0;
    }

    /** Takes the place of {@link #emit} in a dry run. */
    OutputBatches countOnly(Volume estimate, Both<SpillableBuffer> buffers) {
        for (Side side : Side.values()) {
            counters.on(side).joined += buffers.on(side).rows();
            buffers.on(side).discard();
        }
        pairs += (long) estimate.rows();
        bytesEmitted += estimate.bytes();
        return OutputBatches.NONE;
    }

    /** Returns the pairs, and then one side's padding. */
    OutputBatches pairsAndPadding(BufferJoin join, Side side) {
        OutputBatches matching = join.pairs();
        OutputBatches stored = () -> packOrCount(matching.next());
        return (spec.narrowerJoins() == 0 ? stored : stored.eachFollowedBy(join::candidates))
                .then(() -> padOrReportMatches(join, side));
    }

    /** Records the matched rows of a side that is in other units too, from which the driver plans its padding. */
    void report(Side side, MatchedRows rows) {
        if (spec.type().tracksMatches(side)) {
            matched.putAll(rows.byBlock());
        }
    }

    private OutputBatch packOrCount(OutputBatch output) {
        if (output instanceof Tile whole
                && spec.packs(whole.left().rows(), whole.right().rows())) {
            PackedTile chunks = new PackedTile(whole);
            packed = packed.plus(new PackedRowCounts(chunks.rows(), BigInteger.valueOf(whole.rows())));
            return chunks;
        }
        pairs += output == null ? 0 : output.rows();
        return output;
    }

    OutputBatches store(long product, Side side, SpillableBuffer buffer) {
        Iterator<Batch> batches = buffer.batches();
        return counting(() -> batches.hasNext() ? new PackedChunk(product, side, batches.next()) : null, chunk -> {
            packed = packed.plus(new PackedRowCounts(chunk.rows(), BigInteger.ZERO));
            counters.on(side).omitted += chunk.rows();
        });
    }

    /** Pads a side that this unit owns, and only reports the matches of any other. */
    private OutputBatches padOrReportMatches(BufferJoin join, Side side) {
        if (!spec.type().tracksMatches(side)) {
            return OutputBatches.NONE;
        }
        if (!unit.owns(side)) {
            report(side, join.matches(side));
            return OutputBatches.NONE;
        }
        counters.on(side).omitted += join.omittedRows(side);
        return counting(join.unpaired(side), output -> counters.on(side).unpaired += output.rows())
                .then(() -> spec.narrowerJoins() == 0 ? OutputBatches.NONE : join.candidates(side));
    }

    private static OutputBatches counting(OutputBatches outputs, Consumer<OutputBatch> counter) {
        return () -> {
            OutputBatch output = outputs.next();
            if (output != null) {
                counter.accept(output);
            }
            return output;
        };
    }
}
