package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.plan.BroadcastPolicy;
import io.evenjoin.core.plan.BucketTasks;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.plan.Task;
import io.evenjoin.core.plan.TaskLimits;
import io.evenjoin.core.plan.TileBudgets;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.plan.Tiler;
import io.evenjoin.core.plan.Tiling;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.round.Stages.Finished;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Everything that follows one routing: its tiles, their padding, and what is passed on. */
final class Round {
    private final Planner planner;
    private final JobSize workload;
    private final ShuffleCounts counts;
    private final RowAccounting ledger;
    private final Map<KeyCount, Both<List<ShuffleBlock>>> hotKeys = new LinkedHashMap<>();
    private final TaskLimits limits;
    private final Tiler tiler;
    private final PaddingPlan withoutPartners;
    private final PaddingPlan afterTiles;
    private final TileBudgets budgets;
    private final DeferredWork leftovers;
    private final List<Declined> declined = new ArrayList<>();

    /** A tile that emitted nothing, since it found that it would emit this much. */
    private record Declined(TilePlan.Chunks tile, Volume output) {}

    Round(Planner planner, JobSize workload, ShuffleCounts counts, RowAccounting ledger) {
        this.planner = planner;
        this.workload = workload;
        this.counts = counts;
        this.ledger = ledger;
        counts.routes().hotRoutes().forEach(route -> {
            Both<List<ShuffleBlock>> parcels = route.lanes().map(counts::parcels);
            Both<Long> rows = parcels.map(each -> ShuffleCounts.total(each).rows());
            hotKeys.put(new KeyCount(route.hash(), rows.left(), rows.right()), parcels);
        });
        limits = workload.limits(hotKeys.entrySet().stream()
                .map(key -> learn(key.getKey(), key.getValue()))
                .reduce(Volume.NONE, Volume::plus));
        TaskLimits ofTiles =
                counts.isOnOneWorker() ? limits : planner.sparingBytes(limits, hotKeys.keySet(), workload.inputBytes());
        tiler = new Tiler(planner, ofTiles, counts, new BroadcastPolicy(counts));
        budgets = new TileBudgets(planner.spec(), ofTiles);
        leftovers = new DeferredWork(planner, workload, counts, ledger);
        withoutPartners = new PaddingPlan(planner.spec().type(), counts, limits, ledger);
        afterTiles = new PaddingPlan(planner.spec().type(), counts, limits, ledger);
    }

    DeferredWork run(Stages stages) {
        List<Task> tiles = new ArrayList<>();
        hotKeys.forEach((key, parcels) -> tiles.addAll(tilesOf(key, parcels)));
        for (Side side : Side.values()) {
            withoutPartners.add(side, counts.parcels(counts.routes().nullKeySlot(side)));
        }
        tiles.addAll(withoutPartners.tasks());
        List<Task> tasks = new ArrayList<>(Task.pack(tiles, limits));
        // Hot tasks start first: how long they take is least known, and buckets fill the gaps.
        tasks.sort(Comparator.comparingDouble(task -> -task.demand().load()));
        List<Task> buckets = bucketTasks();
        // Only on one worker do buckets share the products' tasks, which are too heavy for a fast worker to take over.

        join(
                stages,
                "join",
                counts.isOnOneWorker()
                        ? Task.blend(tasks, buckets)
                        : Stream.concat(tasks.stream(), buckets.stream()).toList());
        join(stages, "spread", sharesOfDeclined());
        join(stages, "pad", Task.pack(afterTiles.tasks(), limits));
        return leftovers;
    }

    /** Returns the key's expected output. */
    private Volume learn(KeyCount key, Both<List<ShuffleBlock>> parcels) {
        double pairs = Tiler.pairs(planner.spec(), key, parcels);
        workload.learn(key.hash(), pairs);
        return TileBudgets.expectedOutput(planner.spec(), parcels.map(ShuffleCounts::total), pairs);
    }

    private List<Task> bucketTasks() {
        BucketTasks buckets = new BucketTasks(planner.spec(), limits, counts);
        buckets.tooHeavy().forEach(bucket -> leftovers.addBucket(bucket, limits));
        List<Task> tasks = buckets.tasks();
        tasks.forEach(bucket -> ledger.bucketed(bucket.demand().rows()));
        return tasks;
    }

    private List<Task> sharesOfDeclined() {
        TaskLimits known =
                workload.limits(declined.stream().map(Declined::output).reduce(Volume.NONE, Volume::plus));
        TileBudgets wider = new TileBudgets(planner.spec(), known);
        List<Task> tasks = new ArrayList<>();
        declined.forEach(
                each -> tasks.addAll(inPlaceOf(each.tile(), wider.spread(each.tile(), each.output(), List.of()))));
        return Task.pack(tasks, known);
    }

    /** No share has all of a row's partners, so the padding that the tile owned must wait for them all. */
    private List<Task> inPlaceOf(TilePlan.Chunks tile, List<Task> shares) {
        for (Side side : Side.values()) {
            if (shares.size() > 1 && tile.owns(side)) {
                afterTiles.add(side, counts.parcels(tile.fetch()).on(side));
            }
        }
        return shares;
    }

    private List<Task> tilesOf(KeyCount key, Both<List<ShuffleBlock>> parcels) {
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

        if (!(decision instanceof Tiling.Tiles tiling)) {
            leftovers.addHotKey(key, parcels, decision, limits);
            return List.of();
        }
        ledger.tiled(tiling.key(), tiling.prunedPairs());
        for (Side side : Side.values()) {
            if (tiling.shared().on(side)) {
                afterTiles.add(side, parcels.on(side));
            }
        }
        List<Task> tasks = new ArrayList<>();
        for (Task task : tiling.tasks()) {
            TilePlan.Chunks tile = (TilePlan.Chunks) task.tiles().get(0);
            tasks.addAll(inPlaceOf(tile, budgets.plan(tile, task.demand())));
        }
        return tasks;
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
        workload.addEmitted(outcome);
        if (outcome.passesRowsOn()) {
            leftovers.addRestOf(tile.fetch(), outcome, worker);
        } else if (tile instanceof TilePlan.Chunks chunks && outcome.rest().exists()) {
            declined.add(new Declined(chunks, outcome.rest().output()));
        }
    }
}
