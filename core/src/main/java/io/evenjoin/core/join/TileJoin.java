package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.Balance;
import io.evenjoin.core.join.TileOutcome.Rest;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.plan.Share;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.plan.TilePlan.Budget;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.PackedRows;
import io.evenjoin.core.result.PackedChunk;
import io.evenjoin.core.result.PackedTile;
import io.evenjoin.core.result.Piece;
import io.evenjoin.core.result.Pieces;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.shuffle.Block;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.shuffle.Parcel;
import io.evenjoin.core.spec.JoinSpec;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Joins one {@link TilePlan}. Every path ends in the same {@link SpoolJoin}; they differ in who pads.
 *
 * <pre>
 *   blocks --> spools --+-- bucket: split to cache size, pass heavy keys on --+--> pairs --+--> owned side: padding
 *                       +-- chunks of a hot key ------------------------------+            +--> shared side: its matches
 *                       +-- rows to pad, with their matches from other tiles -+
 * </pre>
 */
public final class TileJoin {
    private static final int MAX_SPLIT_DEPTH = 2;

    private final JoinSpec spec;
    private final PairFilter filter;
    private final TilePlan tile;
    private final Workspace workspace;
    private final Splitter splitter;
    private final Both<Counter> counters = Both.of(side -> new Counter());
    private final Map<Parcel.Id, RoaringBitmap> matched = new HashMap<>();
    private final List<KeyCount> passedOn = new ArrayList<>();
    private Rest rest = Rest.NONE;
    private long pairs;
    private double bytesEmitted;
    private PackedRows packed = PackedRows.NONE;

    private static final class Counter {
        long received;
        long joined;
        long alone;
        long settled;
        long passedOn;
    }

    public TileJoin(JoinSpec spec, PairFilter filter, TilePlan tile, Workspace workspace) {
        this.spec = spec;
        this.filter = filter;
        this.tile = tile;
        this.workspace = workspace;
        splitter = new Splitter(spec, workspace);
    }

    public Pieces join(Iterator<Block> blocks) {
        return counting(piecesOf(blocks), piece -> bytesEmitted += piece.bytes());
    }

    private Pieces piecesOf(Iterator<Block> blocks) {
        Fetch fetch = tile.fetch();
        if (tile instanceof TilePlan.Bucket bucket) {
            List<Both<Spool>> parts = Workspace.workingBytes(fetch.rows(), fetch.bytes()) > workspace.workingBytes()
                    ? splitter.receive(fetch, blocks)
                    : List.of(Spool.receive(spec, fetch, blocks, workspace));
            parts.forEach(this::count);
            KeyOrder order = KeyOrder.of(fetch.round()).within(parts.size());
            return Pieces.ofEach(
                            parts,
                            part -> joinBucket(
                                    bucket, without(part, bucket.passedOn(), bucket.joinedBelow()), order, 1))
                    .thenRun(this::requireAllRowsJoined);
        }
        Both<Spool> spools = Spool.receive(spec, fetch, blocks, workspace);
        count(spools);
        if (tile instanceof TilePlan.Packed chunk) {
            return Pieces.ofEach(List.of(Side.values()), side -> store(chunk.product(), side, spools.on(side)));
        }
        SpoolJoin join = spoolJoin(spools);
        if (tile instanceof TilePlan.Chunks chunks) {
            join.outputAbove(chunks.budget(), chunks.budget()).ifPresent(output -> rest = new Rest(0, output));
        }
        if (tile instanceof TilePlan.Padding padding) {
            join.matches(Side.LEFT).addAll(padding.matched());
            join.matches(Side.RIGHT).addAll(padding.matched());
        }
        return rest.exists() ? Pieces.NONE : emit(join, spools);
    }

    /** Call once the pieces are exhausted. */
    public TileOutcome outcome() {
        return new TileOutcome(
                pairs,
                counters.map(rows -> new TileOutcome.Rows(rows.received, rows.alone, rows.settled, rows.passedOn)),
                matched,
                passedOn,
                workspace.spilledBytes(),
                packed,
                bytesEmitted,
                rest);
    }

    private void count(Both<Spool> received) {
        for (Side side : Side.values()) {
            counters.on(side).received += received.on(side).rows();
        }
    }

    private void requireAllRowsJoined() {
        for (Side side : Side.values()) {
            Counter rows = counters.on(side);
            Balance.require(rows.received - rows.joined - rows.passedOn, side + " rows of a bucket were in no part");
        }
    }

    private Pieces joinBucket(TilePlan.Bucket bucket, Both<Spool> spools, KeyOrder order, int depth) {
        if (rest.exists()) {
            return passOn(spools);
        }
        long bytes = workingBytes(spools);
        if (bytes > workspace.workingBytes() && depth <= MAX_SPLIT_DEPTH) {
            List<Both<Spool>> parts = splitter.split(spools, order);
            return Pieces.ofEach(parts, part -> {
                boolean mostlyOneKey = workingBytes(part) > 0.9 * bytes;
                return joinBucket(
                        bucket, part, order.within(parts.size()), mostlyOneKey ? MAX_SPLIT_DEPTH + 1 : depth + 1);
            });
        }
        List<Both<Spool>> parts = bytes > workspace.workingBytes()
                ? List.of(spools)
                : new Clusterer(spec, workspace, order).cluster(spools);
        return Pieces.ofEach(parts, part -> rest.exists() ? passOn(part) : joinPart(bucket.budget(), part, order));
    }

    private Pieces joinPart(Budget budget, Both<Spool> spools, KeyOrder order) {
        SpoolJoin join = spoolJoin(spools);
        List<KeyCount> heavy = new HeavyKeys(spec, budget).in(join, spools);
        passedOn.addAll(heavy);
        Both<Spool> light = without(spools, heavy.stream().map(KeyCount::hash).toList(), KeyOrder.END);
        SpoolJoin ofLight = heavy.isEmpty() ? join : spoolJoin(light);
        Volume room = budget.output().minus(new Volume((double) pairs, bytesEmitted));
        ofLight.outputAbove(room, budget.keyOutput())
                .ifPresent(output -> rest = new Rest(splitter.firstPlace(light, order), output));
        return rest.exists() ? passOn(light) : emit(ofLight, light);
    }

    private Pieces passOn(Both<Spool> spools) {
        for (Side side : Side.values()) {
            counters.on(side).passedOn += spools.on(side).rows();
            spools.on(side).discard();
        }
        return Pieces.NONE;
    }

    /** Passes on these keys, and all from this place on. */
    private Both<Spool> without(Both<Spool> spools, List<Long> hashes, long fromPlace) {
        if (hashes.isEmpty() && fromPlace == KeyOrder.END) {
            return spools;
        }
        KeyIndex keys = new KeyIndex(hashes.stream().mapToLong(Long::longValue).toArray());
        KeyOrder order = KeyOrder.of(tile.fetch().round());
        Both<Spool> kept = splitter.without(
                spools, hash -> keys.indexOf(hash) != KeyIndex.ABSENT || order.place(hash) >= fromPlace);
        for (Side side : Side.values()) {
            counters.on(side).passedOn += spools.on(side).rows() - kept.on(side).rows();
        }
        return kept;
    }

    private Pieces emit(SpoolJoin join, Both<Spool> spools) {
        for (Side side : Side.values()) {
            counters.on(side).joined += spools.on(side).rows();
        }
        Pieces matching = join.pairs();
        Pieces stored = () -> packOrCount(matching.next());
        return stored.then(() -> settle(join, Side.LEFT))
                .then(() -> settle(join, Side.RIGHT))
                .thenRun(spools.left()::discard)
                .thenRun(spools.right()::discard);
    }

    private Piece packOrCount(Piece piece) {
        if (piece instanceof Tile whole
                && spec.packs(whole.left().rows(), whole.right().rows())) {
            PackedTile chunks = new PackedTile(whole);
            packed = packed.plus(new PackedRows(chunks.rows(), BigInteger.valueOf(whole.rows())));
            return chunks;
        }
        pairs += piece == null ? 0 : piece.rows();
        return piece;
    }

    private Pieces store(long product, Side side, Spool spool) {
        Iterator<Batch> batches = spool.batches();
        return counting(() -> batches.hasNext() ? new PackedChunk(product, side, batches.next()) : null, chunk -> {
            packed = packed.plus(new PackedRows(chunk.rows(), BigInteger.ZERO));
            counters.on(side).settled += chunk.rows();
        });
    }

    private Pieces settle(SpoolJoin join, Side side) {
        if (!spec.type().tracksMatches(side)) {
            return Pieces.NONE;
        }
        if (!tile.owns(side)) {
            matched.putAll(join.matches(side).byParcel());
            return Pieces.NONE;
        }
        counters.on(side).settled += join.settledRows(side);
        return counting(join.alone(side), piece -> counters.on(side).alone += piece.rows());
    }

    private SpoolJoin spoolJoin(Both<Spool> spools) {
        return new SpoolJoin(
                spec, filter, spools, tile instanceof TilePlan.Chunks chunks ? chunks.share() : Share.WHOLE, workspace);
    }

    private static long workingBytes(Both<Spool> spools) {
        return spools.left().workingBytes() + spools.right().workingBytes();
    }

    private static Pieces counting(Pieces pieces, Consumer<Piece> counter) {
        return () -> {
            Piece piece = pieces.next();
            if (piece != null) {
                counter.accept(piece);
            }
            return piece;
        };
    }
}
