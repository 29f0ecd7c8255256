package io.evenjoin.core.task;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.spec.JoinType;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * A unit of work: some shuffle blocks, and what to do with their rows. It is a bucket, a tile of a hot key,
 * rows to pad, a chunk to store, or a split to pad. {@code TileJoin} runs each of them.
 */
public sealed interface WorkUnit extends Serializable {
    Fetch fetch();

    /**
     * A bucket of the hash shuffle. It has all the rows of its keys, so it pads them itself.
     *
     * @param deferral what it leaves out whatever its budget
     */
    record Bucket(Fetch fetch, Budget budget, Deferral deferral) implements WorkUnit {
        public Bucket(Fetch fetch, Budget budget) {
            this(fetch, budget, Deferral.NONE);
        }
    }

    /**
     * The rows that a bucket's {@link DryRun} has left to the next round.
     *
     * @param keys its hot keys
     * @param fromRank the {@link KeyOrder rank} from which all its other keys are deferred too
     */
    record Deferral(List<KeyCount> keys, long fromRank, Both<Long> rows) implements Serializable {
        public static final Deferral NONE = new Deferral(List.of(), KeyOrder.END, new Both<>(0L, 0L));

        public boolean exists() {
            return rows.left() + rows.right() > 0;
        }
    }

    /**
     * A bucket or tile that only applies its budget. It emits nothing, and reports its estimated output as if it had.
     */
    record DryRun(WorkUnit unit) implements WorkUnit {
        @Override
        public Fetch fetch() {
            return unit.fetch();
        }
    }

    /**
     * The limits on a bucket's work. What would exceed them is deferred to the next round.
     *
     * @param keyPairs the most candidate pairs of one key
     * @param keyOutput the most output of one key
     * @param output the most output of the whole bucket
     */
    record Budget(double keyPairs, Volume keyOutput, Volume output) implements Serializable {
        public static final Budget UNLIMITED = new Budget(Double.POSITIVE_INFINITY, Volume.UNLIMITED, Volume.UNLIMITED);
    }

    /**
     * A tile of a hot key: a left chunk and a right chunk.
     *
     * @param shared whether a side's rows are in other tiles too; if so, this tile reports their matches and does not
     *     pad them
     * @param share the part of the tile's pairs to join, usually all
     * @param budget the most output; a tile that estimates more emits nothing and reports its estimate
     * @param horizon null, unless the tile of an as-of join has only the nearest right rows
     */
    record Chunks(Fetch fetch, KeyPath path, Both<Boolean> shared, TileShare share, Volume budget, Horizon horizon)
            implements WorkUnit {
        public Chunks(Fetch fetch, KeyPath path, Both<Boolean> shared) {
            this(fetch, path, shared, TileShare.WHOLE, Volume.UNLIMITED, null);
        }

        public Chunks withBudget(Volume output) {
            return new Chunks(fetch, path, shared, share, output, horizon);
        }
    }

    /**
     * Where the right rows begin that a tile of an as-of join lacks. A left row that finds no partner nearer than that is
     * <i>far</i>, and is deferred to the next round.
     *
     * @param key the hash of the hot key
     * @param value the nearest value of those rows in the first bound
     * @param reach their most lenient value in the last bound. A left row that fails against it has no partner there.
     */
    record Horizon(long key, long value, long reach) implements Serializable {}

    /**
     * Rows of one side to pad, whose matches are all known: they have null keys or no partners, or all their tiles have
     * finished.
     *
     * @param matched the rows of each shuffle block that found a match
     * @param moreMatches null, or the shuffle blocks with the matches that did not pass through the driver. They must be
     *     added before the unit runs.
     */
    record Padding(Fetch fetch, Map<ShuffleBlock.Id, RoaringBitmap> matched, Fetch moreMatches) implements WorkUnit {
        public Padding(Fetch fetch, Map<ShuffleBlock.Id, RoaringBitmap> matched) {
            this(fetch, matched, null);
        }
    }

    /** One chunk of a packed key, which is stored without being paired. All its rows have partners. */
    record Packed(Fetch fetch, long product) implements WorkUnit {}

    /**
     * A split that the unit scans itself, for just the rows that were not routed because they have no partner.
     *
     * @param fetch has no blocks
     * @param rowsToPad how many rows were not routed
     */
    record Scan(Fetch fetch, Side side, Split split, long rowsToPad) implements WorkUnit {
        @Override
        public boolean onlyPads() {
            return true;
        }

        @Override
        public double inputBytes() {
            return (double) fetch.bytes() + split.size().bytes();
        }
    }

    /** Null for all units but some {@link Chunks}. */
    default Horizon horizon() {
        return null;
    }

    default boolean onlyPads() {
        return this instanceof Padding;
    }

    default double inputBytes() {
        return (double) fetch().bytes();
    }

    /** Whether this unit alone decides the padding of its rows on that side. */
    default boolean owns(Side side) {
        return !(this instanceof Chunks chunks && chunks.shared().on(side));
    }

    /** Whether the unit finds matches of that side's rows, which another unit pads. */
    default boolean reportsMatches(JoinType type, Side side) {
        return type.tracksMatches(side) && !owns(side);
    }

    default boolean reportsMatches(JoinType type) {
        return reportsMatches(type, Side.LEFT) || reportsMatches(type, Side.RIGHT);
    }
}
