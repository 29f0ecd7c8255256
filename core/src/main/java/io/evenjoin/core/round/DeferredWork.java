package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.DeferredRows;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.core.tiling.Tiler;
import io.evenjoin.core.tiling.Tiling;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows that a round defers to the next: where they are now, and the routes that they will take.
 *
 * <pre>
 *   what is deferred                                    its route in the next round
 *   a hot key whose shuffle blocks are too large        more sub-partitions
 *   an as-of join's key with too many right rows        a block for each left chunk and each reduced right part
 *   its far left rows, with all its right rows          ranges, of which a tile then gets all that it may need
 *   a hot key that a bucket's task discovered           sub-partitions of its own
 *   the keys left when a bucket's budget ran out        new buckets, by another hash
 *   a bucket that is too large for a task to fetch      the same, but sub-partitions for its dominant keys
 * </pre>
 */
final class DeferredWork {
    private final Planner planner;
    private final JobSize jobSize;
    private final ShuffleCounts counts;
    private final RowAccounting accounting;
    private final Map<Long, KeyCount> keys = new LinkedHashMap<>();
    private final Map<Long, Both<long[]>> boundaries = new HashMap<>();
    private final Set<Long> reduced = new HashSet<>();
    private final Map<Long, FarRows> farRows = new HashMap<>();

    /** For each bucket, the {@link KeyOrder rank} below which this round joined its keys. The rest are deferred. */
    private final long[] joinedBelow;

    private final List<Source> sources = new ArrayList<>();

    /** The far rows of one key, and the mappers that find them again: one for a tile, also if it ran in shares. */
    private static final class FarRows {
        final Set<Source> sources = new LinkedHashSet<>();
        long rows;
    }

    DeferredWork(Planner planner, JobSize jobSize, ShuffleCounts counts, RowAccounting accounting) {
        this.planner = planner;
        this.jobSize = jobSize;
        this.counts = counts;
        this.accounting = accounting;
        joinedBelow = new long[counts.routes().buckets()];
        Arrays.fill(joinedBelow, KeyOrder.END);
    }

    /** Defers a hot key that must be repartitioned before it can be tiled. */
    void addHotKey(KeyCount key, Both<List<ShuffleBlock>> blocks, Tiling decision, TaskLimits limits) {
        keys.put(key.hash(), key);
        for (Side side : Side.values()) {
            accounting.deferred(side, key.rows(side));
        }
        if (decision instanceof Tiling.Reduce reduce) {
            reduced.add(key.hash());
            reduce.tiles().forEach(this::addReduction);
            return;
        }
        if (decision instanceof Tiling.RepartitionByRange byRange) {
            boundaries.put(key.hash(), byRange.boundaries());
        }
        for (Side side : Side.values()) {
            repartition(key, side, blocks.on(side), limits);
        }
    }

    private void repartition(KeyCount key, Side side, List<ShuffleBlock> blocks, TaskLimits limits) {
        int subPartitionsByRange =
                boundaries.containsKey(key.hash()) ? boundaries.get(key.hash()).on(side).length + 1 : 0;
        sources.addAll(
                new RepartitionPlanner(planner, limits, counts).sources(key, side, blocks, subPartitionsByRange));
    }

    /** Notes the left rows that a tile has found no partner for within its horizon. */
    void addFarRows(WorkUnit tile, long rows) {
        FarRows far = farRows.computeIfAbsent(tile.horizon().key(), any -> new FarRows());
        far.rows += rows;
        far.sources.add(new Source(
                tile.fetch(), new TaskCost(tile.fetch(), List.of()), /* reduces= */ true, null, tile.horizon()));
    }

    /** Defers a key's far rows with all its right rows, once its tiles have run. Returns false if it has none. */
    boolean addFarKey(KeyCount key, Both<List<ShuffleBlock>> blocks, TaskLimits limits) {
        FarRows far = farRows.get(key.hash());
        if (far == null) {
            return false;
        }
        keys.put(key.hash(), new KeyCount(key.hash(), far.rows, key.rightRows()));
        boundaries.put(key.hash(), Tiler.ranges(planner.spec(), blocks, limits));
        sources.addAll(far.sources);
        repartition(key, Side.RIGHT, blocks.right(), limits);
        return true;
    }

    /** Adds a tile's mappers in the order that {@link Routes.Reduced} relies on. */
    private void addReduction(Tiling.TileParts tile) {
        Fetch left = counts.fetch(Side.LEFT, tile.left());
        sources.add(new Source(left, new TaskCost(left, List.of())));
        for (List<ShuffleBlock> part : tile.right().chunks()) {
            Fetch both = counts.fetch(new Both<>(tile.left(), part));
            sources.add(new Source(both, new TaskCost(both, List.of()), /* reduces= */ true));
        }
    }

    /** Defers a whole bucket that no task fetches. Its parts are routed again on the workers that have them. */
    void addBucket(Fetch bucket, TaskLimits limits) {
        int partition = bucket.spans().get(0).partition();
        joinedBelow[partition] = 0;
        counts.buckets().dominantKeys(partition).forEach(key -> keys.put(key.hash(), key));
        for (Fetch part : counts.buckets().parts(partition, limits.taskInput())) {
            addSource(part, counts.location(part.spans().get(0).fromMapper()));
        }
        for (Side side : Side.values()) {
            accounting.deferred(side, bucket.expected().on(side).rows());
        }
    }

    /** Defers the rows that a bucket's task did not join. Its worker has cached those or the bucket, if it could. */
    void addRemainder(Fetch bucket, TileOutcome outcome, String worker) {
        for (KeyCount part : outcome.deferred()) {
            KeyCount key = keys.merge(part.hash(), part, KeyCount::plus);
            jobSize.recordPairs(key.hash(), planner.spec().pairs(key.leftRows(), key.rightRows()));
        }
        joinedBelow[bucket.spans().get(0).partition()] = outcome.remainder().fromRank();
        if (outcome.deferredBytes() == 0) {
            addSource(bucket, worker);
            return;
        }
        Both<Long> rows = outcome.rows().map(TileOutcome.Rows::deferred);
        TaskCost cost = new TaskCost(rows.left() + rows.right(), 0, (double) outcome.deferredBytes(), List.of(worker));
        sources.add(new Source(
                bucket,
                cost,
                /* reduces= */ false,
                new DeferredRows.Keys(outcome.deferred(), rows, outcome.deferredBytes())));
    }

    List<Source> sources() {
        return sources;
    }

    Routes routes() {
        return planner.laterRound(
                counts.routes().round() + 1,
                List.copyOf(keys.values()),
                boundaries,
                reduced,
                joinedBelow,
                jobSize.limits(Volume.NONE));
    }

    private void addSource(Fetch fetch, String location) {
        sources.add(new Source(fetch, new TaskCost(fetch, List.of(location))));
    }
}
