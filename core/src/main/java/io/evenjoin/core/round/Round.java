package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.round.Stages.Finished;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.TaskPacker;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.core.tiling.BroadcastPolicy;
import io.evenjoin.core.tiling.BucketTasks;
import io.evenjoin.core.tiling.TileBudgets;
import io.evenjoin.core.tiling.Tiler;
import io.evenjoin.core.tiling.Tiling;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * One round after its routing: it plans tasks from the shuffle's exact counts, and runs them in up to four stages.
 *
 * <pre>
 *   estimate  for a lazy or aggregated join, the budgets of the next stage, which it cannot apply itself (DryRuns)
 *   join      the buckets, the tiles of hot keys, and the padding of rows that have no partners at all
 *   spread    the tiles that were over their output budget in "join", each divided into shares (TileBudgets)
 *   pad       the padding of rows that were in several tiles, now that all their matches are known (PaddingPlanner)
 * </pre>
 *
 * A stage without tasks is skipped. Whatever the round does not join ends up in its {@link DeferredWork}.
 */
final class Round {
    private final Planner planner;
    private final JobSize jobSize;
    private final ShuffleCounts counts;
    private final RowAccounting accounting;
    private final Map<KeyCount, Both<List<ShuffleBlock>>> hotKeys = new LinkedHashMap<>();
    private final Set<Long> farKeys;
    private final TaskLimits limits;
    private final Tiler tiler;
    /** Pads the rows with null keys, and those of hot keys that the other side lacks, in the stage "join". */
    private final PaddingPlanner paddingWithoutPartners;
    /** Pads the unmatched rows of keys that are split over several tiles or shares, in the stage "pad". */
    private final PaddingPlanner paddingAfterTiles;

    private final TileBudgets budgets;
    private final DryRuns dryRuns;
    private final DeferredWork deferredWork;
    private final List<Task> unshuffled = new ArrayList<>();
    private final List<OverBudget> overBudget = new ArrayList<>();
    /** All that must know of the units that have joined or padded. Dry runs are not among those. */
    private final List<UnitListener> listeners;

    /** The stages that emit rows, in their order. */
    private enum Step {
        JOIN,
        SPREAD,
        PAD
    }

    /** A tile that emitted nothing because its estimated output was over its budget. */
    private record OverBudget(WorkUnit.Chunks tile, Volume output) {}

    /** @param farKeys the hashes of an as-of join's keys of which only far rows are left. The round adds to them. */
    Round(
            Planner planner,
            JobSize jobSize,
            ShuffleCounts counts,
            RowAccounting accounting,
            double coldKeyPairs,
            Set<Long> farKeys) {
        this.farKeys = farKeys;
        this.planner = planner;
        this.jobSize = jobSize;
        this.counts = counts;
        this.accounting = accounting;
        counts.routes().hotRoutes().forEach(route -> {
            Both<List<ShuffleBlock>> blocks = route.subPartitions().map(counts::blocks);
            Both<Long> rows = blocks.map(each -> ShuffleCounts.total(each).rows());
            hotKeys.put(new KeyCount(route.hash(), rows.left(), rows.right()), blocks);
        });
        limits = jobSize.limits(hotKeys.entrySet().stream()
                .map(key -> recordPairs(key.getKey(), key.getValue()))
                .reduce(Volume.NONE, Volume::plus));
        TaskLimits ofTiles = counts.isOnOneWorker()
                ? limits
                : planner.limitsForReplication(limits, hotKeys.keySet(), jobSize.inputBytes());
        tiler = new Tiler(planner, ofTiles, counts, new BroadcastPolicy(counts), farKeys);
        budgets = new TileBudgets(planner.spec(), ofTiles);
        dryRuns = new DryRuns(planner.spec(), counts, limits, coldKeyPairs);
        deferredWork = new DeferredWork(planner, jobSize, counts, accounting);
        paddingWithoutPartners = new PaddingPlanner(planner.spec(), counts, limits, accounting);
        paddingAfterTiles = new PaddingPlanner(planner.spec(), counts, limits, accounting);
        listeners = List.of(
                accounting::joined,
                (worker, unit, outcome) -> paddingAfterTiles.addMatches(unit, outcome),
                this::planRemainder);
    }

    DeferredWork run(Stages stages) {
        join(stages, Step.JOIN, planner.spec().defers() ? firstTasks() : settled(stages, firstTasks()));
        join(stages, Step.SPREAD, sharesOfOverBudget());
        join(stages, Step.PAD, paddingAfterTiles.tasks(stages));
        hotKeys.forEach((key, blocks) -> {
            if (deferredWork.addFarKey(key, blocks, limits)) {
                farKeys.add(key.hash());
            }
        });
        return deferredWork;
    }

    /** Adds the rows that the first round's mappers have left out. Call it before the round runs. */
    void addUnrouted(List<UnroutedRows> bySplit) {
        accounting.unrouted(bySplit);
        bySplit.stream()
                .filter(rows -> rows.areScannedAgain(planner.spec()))
                .forEach(rows -> unshuffled.add(rows.padding(planner.spec())));
    }

    /** Plans the stage "join". */
    private List<Task> firstTasks() {
        List<Task> units = new ArrayList<>(unshuffled);
        Map<KeyCount, Tiling> tilings = tiler.tile(hotKeys);
        hotKeys.forEach((key, blocks) -> units.addAll(tilesOf(key, blocks, tilings.get(key))));
        for (Side side : Side.values()) {
            paddingWithoutPartners.add(
                    side, counts.blocks(counts.routes().nullKeys().on(side)));
        }
        units.addAll(paddingWithoutPartners.tasks());
        units.addAll(bucketTasks());
        return units;
    }

    /** Returns the units with their budgets applied in advance, less the tiles that are over theirs. */
    private List<Task> settled(Stages stages, List<Task> units) {
        IdentityHashMap<WorkUnit, TileOutcome> estimates = new IdentityHashMap<>();
        runAll(stages, dryRuns.of(units), stages::estimate, (worker, run, outcome) -> {
            accounting.ranAhead(worker, run, outcome);
            estimates.put(((WorkUnit.DryRun) run).unit(), outcome);
        });
        List<Task> settled = new ArrayList<>();
        for (Task task : units) {
            WorkUnit unit = task.units().get(0);
            TileOutcome estimate = estimates.get(unit);
            if (estimate == null) {
                settled.add(DryRuns.withoutBudget(task));
            } else if (unit instanceof WorkUnit.Chunks tile
                    && estimate.remainder().exists()) {
                overBudget.add(new OverBudget(tile, estimate.remainder().output()));
            } else {
                settled.add(DryRuns.settled(task, estimate));
                if (planner.spec().isLazy()) {
                    jobSize.addEmitted(estimate);
                }
            }
        }
        return settled;
    }

    /** Adds a hot key's pairs to the job's size, and returns the key's expected output. */
    private Volume recordPairs(KeyCount key, Both<List<ShuffleBlock>> blocks) {
        double pairs = Tiler.pairs(planner.spec(), key, blocks, farKeys);
        jobSize.recordPairs(key.hash(), pairs);
        return TileBudgets.expectedOutput(planner.spec(), blocks.map(ShuffleCounts::total), pairs);
    }

    private List<Task> bucketTasks() {
        BucketTasks buckets = new BucketTasks(planner.spec(), limits, counts);
        buckets.tooHeavy().forEach(bucket -> deferredWork.addBucket(bucket, limits));
        List<Task> tasks = buckets.tasks();
        tasks.forEach(bucket -> accounting.bucketed(bucket.cost().rows()));
        return tasks;
    }

    /** Plans the tiles that were over their budgets again, under limits that have grown by the output they found. */
    private List<Task> sharesOfOverBudget() {
        TaskLimits known =
                jobSize.limits(overBudget.stream().map(OverBudget::output).reduce(Volume.NONE, Volume::plus));
        TileBudgets raised = new TileBudgets(planner.spec(), known);
        List<Task> tasks = new ArrayList<>();
        overBudget.forEach(each ->
                tasks.addAll(padAfterShares(each.tile(), raised.toShares(each.tile(), each.output(), List.of()))));
        return tasks;
    }

    /**
     * Returns the shares of a tile, and moves the tile's padding to the stage "pad": no share sees all of a row's
     * partners.
     */
    private List<Task> padAfterShares(WorkUnit.Chunks tile, List<Task> shares) {
        for (Side side : Side.values()) {
            if (shares.size() > 1 && tile.owns(side)) {
                paddingAfterTiles.add(side, counts.blocks(tile.fetch()).on(side));
            }
        }
        return shares;
    }

    /** Returns the tasks that join a hot key in this round: none if it has only padding, or is deferred. */
    private List<Task> tilesOf(KeyCount key, Both<List<ShuffleBlock>> blocks, Tiling decision) {
        if (key.leftRows() == 0 || key.rightRows() == 0) {
            paddingWithoutPartners.add(Side.LEFT, blocks.left());
            paddingWithoutPartners.add(Side.RIGHT, blocks.right());
            reportWithoutPartners(key);
            return List.of();
        }
        if (decision instanceof Tiling.Packed packed) {
            accounting.packed(packed.key());
            return packed.tasks();
        }

        if (!(decision instanceof Tiling.Tiles tiling)) {
            deferredWork.addHotKey(key, blocks, decision, limits);
            return List.of();
        }
        if (farKeys.contains(key.hash())) {
            accounting.tiledAgain(tiling.key(), tiling.prunedPairs());
        } else {
            accounting.tiled(tiling.key(), tiling.prunedPairs());
        }
        for (Side side : Side.values()) {
            if (tiling.shared().on(side)) {
                paddingAfterTiles.add(side, blocks.on(side));
            }
        }
        List<Task> tasks = new ArrayList<>();
        for (Task task : tiling.tasks()) {
            WorkUnit.Chunks tile = (WorkUnit.Chunks) task.units().get(0);
            tasks.addAll(padAfterShares(tile, budgets.plan(tile, task.cost())));
        }
        return tasks;
    }

    private void reportWithoutPartners(KeyCount key) {
        if (key.leftRows() + key.rightRows() > 0) {
            HotKey report = counts.describe(key, KeyPath.HOT_IN_ONE, /* broadcast= */ true, new Both<>(0, 0));
            accounting.tiled(report, BigInteger.ZERO);
        }
    }

    private void join(Stages stages, Step step, List<Task> units) {
        if (units.isEmpty()) {
            return;
        }
        if (step == Step.JOIN) {
            stages.planned(units);
        }
        // With narrower joins, no unit stays where its rows were read: one worker may have read just the rows that all
        // those joins keep, such as the latest.
        List<Task> placed = planner.spec().hasUnplannedOutput()
                ? units.stream().map(Task::anywhere).toList()
                : units;
        int round = counts.routes().round();
        String name = step.name().toLowerCase(Locale.ROOT) + " " + round;
        UnitListener listener =
                (worker, unit, outcome) -> listeners.forEach(each -> each.finished(worker, unit, outcome));
        Optional<Stages.Claims> claims = stages.claims();
        if (claims.isPresent()) {
            ClaimableUnits claimable = TaskPacker.forClaims(placed, limits, planner.spec());
            // Later stages only finish what this one has begun, and a split that a unit scans has all keys.
            int steps = step == Step.JOIN && round == 1 && unshuffled.isEmpty()
                    ? claims.get().recordedSteps()
                    : 0;
            takeClaimed(joinInSteps(claims.get(), name, claimable, steps), claimable, listener);
        } else {
            runAll(stages, placed, tasks -> stages.join(name, tasks), listener);
        }
    }

    private List<Stages.Claimed> joinInSteps(Stages.Claims claims, String name, ClaimableUnits units, int steps) {
        if (steps == 0) {
            return claims.join(name, units, Optional.empty());
        }
        KeyTracker tracker = new KeyTracker(counts, units, paddingAfterTiles.partitions());
        int files = steps * planner.spec().tuning().cores();
        return claims.join(name, steps == 1 ? units : tracker.inSteps(steps).inAtLeast(files), Optional.of(tracker));
    }

    /** Checks by the tasks' own reports that each unit is in exactly one of the files that count. */
    private static void takeClaimed(List<Stages.Claimed> winners, ClaimableUnits units, UnitListener listener) {
        int[] times = new int[units.count()];
        winners.forEach(winner -> winner.units().forEach(unit -> times[unit]++));
        CountCheck.require(
                Arrays.stream(times).filter(each -> each != 1).count(), "units were not joined exactly once");
        for (Stages.Claimed winner : winners) {
            List<TileOutcome> outcomes = winner.finished().outcomes();
            CountCheck.require(winner.units().size() - outcomes.size(), "units had no outcome");
            for (int index = 0; index < outcomes.size(); index++) {
                listener.finished(
                        winner.finished().worker(), units.unit(winner.units().get(index)), outcomes.get(index));
            }
        }
    }

    /** Runs a stage, and runs it again for the units that its tasks did not come to. */
    private void runAll(
            Stages stages, List<Task> units, Function<List<Task>, List<Finished>> stage, UnitListener listener) {
        for (List<Task> remaining = units; !remaining.isEmpty(); ) {
            List<Task> tasks = stages.hasBareMajority()
                    ? TaskPacker.packSmall(remaining, limits, planner.spec())
                    : TaskPacker.pack(remaining, limits, planner.spec());
            List<Finished> results = stage.apply(tasks);
            Set<WorkUnit> joined = Collections.newSetFromMap(new IdentityHashMap<>());
            for (int task = 0; task < tasks.size(); task++) {
                Finished result = results.get(task);
                for (int index = 0; index < result.outcomes().size(); index++) {
                    WorkUnit unit = tasks.get(task).units().get(index);
                    listener.finished(result.worker(), unit, result.outcomes().get(index));
                    joined.add(unit);
                }
            }
            remaining = remaining.stream()
                    .filter(unit -> !joined.contains(unit.units().get(0)))
                    .toList();
        }
    }

    private void planRemainder(String worker, WorkUnit unit, TileOutcome outcome) {
        // A write of fixed order must have the plan of a lazy join, which does not know its output yet.
        if (!planner.spec().isLazy()) {
            jobSize.addEmitted(outcome);
        }
        if (outcome.defersRows() && unit.horizon() != null) {
            deferredWork.addFarRows(unit, outcome.rows().left().deferred());
        } else if (outcome.defersRows()) {
            deferredWork.addRemainder(unit.fetch(), outcome, worker);
        } else if (unit instanceof WorkUnit.Chunks chunks && outcome.remainder().exists()) {
            overBudget.add(new OverBudget(chunks, outcome.remainder().output()));
        }
    }
}
