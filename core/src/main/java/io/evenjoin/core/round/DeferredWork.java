package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.plan.TaskCost;
import io.evenjoin.core.plan.TaskLimits;
import io.evenjoin.core.plan.Tiling;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a round passes on to the next, and where those rows are.
 *
 * <pre>
 *   a hot key whose parcels are too coarse        --&gt; more lanes
 *   a key that a bucket found heavy               --&gt; lanes of its own
 *   the keys after a bucket's budget ran out      --&gt; new buckets, by another hash
 *   a bucket that is too heavy to be fetched      --&gt; the same, but lanes for a key that has most of it
 * </pre>
 */
final class DeferredWork {
    private final Planner planner;
    private final JobSize workload;
    private final ShuffleCounts counts;
    private final RowAccounting ledger;
    private final Map<Long, KeyCount> keys = new LinkedHashMap<>();
    private final Map<Long, Both<long[]>> cuts = new HashMap<>();
    private final long[] joinedBelow;
    private final List<Source> sources = new ArrayList<>();

    DeferredWork(Planner planner, JobSize workload, ShuffleCounts counts, RowAccounting ledger) {
        this.planner = planner;
        this.workload = workload;
        this.counts = counts;
        this.ledger = ledger;
        joinedBelow = new long[counts.routes().buckets()];
        Arrays.fill(joinedBelow, KeyOrder.END);
    }

    void addHotKey(KeyCount key, Both<List<ShuffleBlock>> parcels, Tiling decision, TaskLimits limits) {
        keys.put(key.hash(), key);
        if (decision instanceof Tiling.CutByRange byRange) {
            cuts.put(key.hash(), byRange.cuts());
        }
        for (Side side : Side.values()) {
            int lanesByRange =
                    cuts.containsKey(key.hash()) ? cuts.get(key.hash()).on(side).length + 1 : 0;
            sources.addAll(new Repartition(planner, limits, counts).sources(key, side, parcels.on(side), lanesByRange));
            ledger.passedOn(side, key.rows(side));
        }
    }

    /** A bucket that no task fetches. Its pieces are routed again where they lie. */
    void addBucket(Fetch bucket, TaskLimits limits) {
        int slot = bucket.spans().get(0).slot();
        joinedBelow[slot] = 0;
        counts.buckets().dominantKeys(slot).forEach(key -> keys.put(key.hash(), key));
        for (Fetch piece : counts.buckets().pieces(slot, limits.taskInput())) {
            addSource(piece, counts.holder(piece.spans().get(0).fromMapper()));
        }
        for (Side side : Side.values()) {
            ledger.passedOn(side, bucket.expected().on(side).rows());
        }
    }

    /** What a bucket's task left. Its worker has kept a copy of the bucket, if it could. */
    void addRestOf(Fetch bucket, TileOutcome outcome, String worker) {
        for (KeyCount part : outcome.passedOn()) {
            KeyCount key = keys.merge(part.hash(), part, KeyCount::plus);
            workload.learn(key.hash(), planner.spec().pairs(key.leftRows(), key.rightRows()));
        }
        joinedBelow[bucket.spans().get(0).slot()] = outcome.rest().fromPlace();
        addSource(bucket, worker);
    }

    List<Source> sources() {
        return sources;
    }

    Routes routes() {
        return planner.laterRound(
                counts.routes().round() + 1,
                List.copyOf(keys.values()),
                cuts,
                joinedBelow,
                workload.limits(Volume.NONE));
    }

    private void addSource(Fetch fetch, String holder) {
        sources.add(new Source(fetch, new TaskCost(fetch, List.of(holder))));
    }
}
