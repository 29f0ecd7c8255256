package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.plan.Broadcasts;
import io.evenjoin.core.plan.Buckets;
import io.evenjoin.core.plan.Demand;
import io.evenjoin.core.plan.Limits;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.plan.Task;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.plan.Tiler;
import io.evenjoin.core.plan.Tiling;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.round.Stages.Finished;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Parcel;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Everything that follows one routing: its tiles, their padding, and what is passed on. */
final class Round {
    private final Planner planner;
    private final Workload workload;
    private final ShuffleCounts counts;
    private final Ledger ledger;
    private final Map<KeyCount, Both<List<Parcel>>> hotKeys = new LinkedHashMap<>();
    private final Limits limits;
    private final Tiler tiler;
    private final PaddingPlan withoutPartners;
    private final PaddingPlan afterTiles;
    private final Map<Long, KeyCount> passedOn = new LinkedHashMap<>();
    private final Map<Long, Both<long[]>> cuts = new HashMap<>();
    private final List<Source> sources = new ArrayList<>();

    Round(Planner planner, Workload workload, ShuffleCounts counts, Ledger ledger) {
        this.planner = planner;
        this.workload = workload;
        this.counts = counts;
        this.ledger = ledger;
        counts.routes().hotRoutes().forEach(route -> {
            Both<List<Parcel>> parcels = route.lanes().map(counts::parcels);
            Both<Long> rows = parcels.map(each -> ShuffleCounts.total(each).rows());
            hotKeys.put(new KeyCount(route.hash(), rows.left(), rows.right()), parcels);
        });
        hotKeys.forEach((key, parcels) -> workload.learn(key.hash(), Tiler.pairs(planner.spec(), key, parcels)));
        limits = workload.limits();
        Limits ofTiles =
                counts.isOnOneWorker() ? limits : planner.sparingBytes(limits, hotKeys.keySet(), workload.inputBytes());
        tiler = new Tiler(planner, ofTiles, counts, new Broadcasts(counts));
        withoutPartners = new PaddingPlan(planner.spec().type(), counts, limits, ledger);
        afterTiles = new PaddingPlan(planner.spec().type(), counts, limits, ledger);
    }

    void run(Stages stages) {
        List<Task> tiles = new ArrayList<>();
        hotKeys.forEach((key, parcels) -> tiles.addAll(tilesOf(key, parcels)));
        for (Side side : Side.values()) {
            withoutPartners.add(side, counts.parcels(counts.routes().nullKeySlot(side)));
        }
        tiles.addAll(withoutPartners.tasks());
        List<Task> tasks = new ArrayList<>(Task.pack(tiles, limits));
        // Hot tasks start first: how long they take is least known, and buckets fill the gaps.
        tasks.sort(Comparator.comparingDouble(task -> -task.demand().load()));
        List<Task> buckets = new Buckets(planner.spec(), limits, counts).tasks();
        buckets.forEach(bucket -> ledger.bucketed(bucket.demand().rows()));
        // Only on one worker do buckets share the products' tasks, which are too heavy for a fast worker to take over.
        join(
                stages,
                "join",
                counts.isOnOneWorker()
                        ? Task.blend(tasks, buckets)
                        : Stream.concat(tasks.stream(), buckets.stream()).toList());
        join(stages, "pad", Task.pack(afterTiles.tasks(), limits));
    }

    List<KeyCount> passedOn() {
        return List.copyOf(passedOn.values());
    }

    Map<Long, Both<long[]>> cuts() {
        return cuts;
    }

    /** Where the rows of the keys passed on are. */
    List<Source> sources() {
        return sources;
    }

    private List<Task> tilesOf(KeyCount key, Both<List<Parcel>> parcels) {
        if (key.leftRows() == 0 || key.rightRows() == 0) {
            withoutPartners.add(Side.LEFT, parcels.left());
            withoutPartners.add(Side.RIGHT, parcels.right());
            reportWithoutPartners(key);
            return List.of();
        }
        Tiling decision = tiler.tile(key, parcels);
        if (decision instanceof Tiling.Packed packed) {
            ledger.packed(packed.key());
            return packed.tasks();
        }
        if (decision instanceof Tiling.CutByRange byRange) {
            cuts.put(key.hash(), byRange.cuts());
        }
        if (!(decision instanceof Tiling.Tiles tiling)) {
            cutAgain(key, parcels);
            return List.of();
        }
        ledger.tiled(tiling.key(), tiling.prunedPairs());
        for (Side side : Side.values()) {
            if (tiling.shared().on(side)) {
                afterTiles.add(side, parcels.on(side));
            }
        }
        return tiling.tasks();
    }

    private void reportWithoutPartners(KeyCount key) {
        if (key.leftRows() + key.rightRows() > 0) {
            String label = counts.label(key.hash());
            int round = counts.routes().round();
            ledger.tiled(
                    new HotKey(
                            label, key.hash(), key.leftRows(), key.rightRows(), KeyPath.HOT_IN_ONE, true, 0, 0, round),
                    BigInteger.ZERO);
        }
    }

    private void cutAgain(KeyCount key, Both<List<Parcel>> parcels) {
        passedOn.put(key.hash(), key);
        for (Side side : Side.values()) {
            int lanesByRange =
                    cuts.containsKey(key.hash()) ? cuts.get(key.hash()).on(side).length + 1 : 0;
            sources.addAll(new Recut(planner, limits, counts).sources(key, side, parcels.on(side), lanesByRange));
            ledger.passedOn(side, key.rows(side));
        }
    }

    private void join(Stages stages, String stage, List<Task> tasks) {
        if (tasks.isEmpty()) {
            return;
        }
        List<Finished> results = stages.join(stage + " " + counts.routes().round(), tasks);
        for (int task = 0; task < tasks.size(); task++) {
            Finished result = results.get(task);
            for (int tile = 0; tile < result.outcomes().size(); tile++) {
                accept(
                        result.worker(),
                        tasks.get(task).tiles().get(tile),
                        result.outcomes().get(tile));
            }
        }
    }

    private void accept(String worker, TilePlan tile, TileOutcome outcome) {
        ledger.joined(worker, tile, outcome);
        afterTiles.addMatches(outcome.matched());
        if (!outcome.passedOn().isEmpty()) {
            for (KeyCount part : outcome.passedOn()) {
                KeyCount key = passedOn.merge(part.hash(), part, KeyCount::plus);
                workload.learn(key.hash(), planner.spec().pairs(key.leftRows(), key.rightRows()));
            }
            // The worker has kept a copy of the bucket, if it could.
            sources.add(new Source(tile.fetch(), new Demand(tile.fetch(), List.of(worker))));
        }
    }
}
