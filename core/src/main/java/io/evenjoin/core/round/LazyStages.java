package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.core.task.WorkUnit.Deferral;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * The stages of a join whose rows are pulled by a consumer later on. It routes at once, but only collects the units
 * that would join, so that each runs once, when its rows are asked for.
 *
 * <p>The rounds go on from what a unit reports, and that is nearly always known without running it. What it defers has
 * been settled by {@link DryRuns}, so the only open question is which rows of a split key find a match:
 *
 * <pre>
 *   a bucket, or a tile that owns its padding    nobody needs to know
 *   a tile of a split key, no condition          all its rows match, if the mappers saw only one key on its route
 *   a tile of a split key, under a condition     it runs now without output, in the stage "match"
 *   a tile with a horizon                        likewise, to learn whether it has far rows
 * </pre>
 *
 * The last kinds run a second time for their pairs. In a semi or anti join they have none, and the rows come from the
 * padding.
 */
public final class LazyStages implements Stages {
    private final JoinSpec spec;
    private final Stages cluster;
    private final RowAccounting accounting;
    private final boolean triesCondition;
    private final List<List<WorkUnit>> collected = new ArrayList<>();
    private final List<Volume> loads = new ArrayList<>();
    private ShuffleCounts counts;

    /**
     * @param cluster runs the routings and the stage "match", and discards that stage's output
     * @param triesCondition whether all pairs must meet the condition before any row is released, because its errors
     *     are only counted
     */
    public LazyStages(JoinSpec spec, Stages cluster, RowAccounting accounting, boolean triesCondition) {
        this.accounting = accounting;
        this.spec = spec;
        this.cluster = cluster;
        this.triesCondition = triesCondition;
    }

    /** Returns the units of each task of all rounds and stages. Together they emit the result. */
    public List<List<WorkUnit>> tasks() {
        return collected;
    }

    /** Returns what each of those tasks is expected to read and emit. */
    public List<Volume> loads() {
        return loads;
    }

    @Override
    public ShuffleCounts routeInput(Routes routes) {
        counts = cluster.routeInput(routes);
        return counts;
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        counts = cluster.routeAgain(routes, sources);
        return counts;
    }

    @Override
    public void expect(double pairs) {
        cluster.expect(pairs);
    }

    @Override
    public List<Finished> join(String stage, List<Task> tasks) {
        boolean allMatch = !spec.conditional() && counts.hasOneKeyOnEachRoute();
        IdentityHashMap<WorkUnit, TileOutcome> matched = match(tasks.stream()
                .flatMap(task -> task.units().stream())
                .filter(unit -> triesCondition
                        ? !unit.onlyPads()
                        : unit.horizon() != null || (unit.reportsMatches(spec.type()) && !allMatch))
                .toList());
        List<Finished> finished = new ArrayList<>();
        for (Task task : tasks) {
            List<WorkUnit> emitting = task.units().stream()
                    .filter(unit -> spec.type().emitsPairs() || unit.owns(Side.LEFT))
                    .toList();
            if (!emitting.isEmpty()) {
                collected.add(emitting);
                loads.add(task.cost().volume());
            }
            finished.add(new Finished(
                    "",
                    task.units().stream()
                            .map(unit -> matched.computeIfAbsent(unit, this::foreseen))
                            .toList()));
        }
        return finished;
    }

    @Override
    public List<Finished> estimate(List<Task> tasks) {
        return cluster.estimate(tasks);
    }

    @Override
    public List<Gathered> gather(List<KeptMatches> kept, List<WorkUnit.Padding> paddings) {
        return cluster.gather(kept, paddings);
    }

    private IdentityHashMap<WorkUnit, TileOutcome> match(List<WorkUnit> units) {
        IdentityHashMap<WorkUnit, TileOutcome> outcomes = new IdentityHashMap<>();
        if (!units.isEmpty()) {
            List<Finished> finished = cluster.join(
                    "match " + counts.routes().round(),
                    units.stream().map(unit -> Task.of(unit, 0, List.of())).toList());
            for (int unit = 0; unit < units.size(); unit++) {
                TileOutcome outcome = finished.get(unit).outcomes().get(0);
                accounting.ranAhead(finished.get(unit).worker(), units.get(unit), outcome);
                outcomes.put(units.get(unit), outcome);
            }
        }
        return outcomes;
    }

    /**
     * Returns what the rounds need of the outcome of a unit that has not run: it takes care of the rows that it owns,
     * and the others match.
     */
    private TileOutcome foreseen(WorkUnit unit) {
        Map<ShuffleBlock.Id, RoaringBitmap> matched = new HashMap<>();
        for (Side side : Side.values()) {
            if (unit.reportsMatches(spec.type(), side)) {
                counts.blocks(unit.fetch())
                        .on(side)
                        .forEach(block -> matched.put(block.id(), RoaringBitmap.bitmapOfRange(0, block.rows())));
            }
        }
        Deferral deferral = unit instanceof WorkUnit.Bucket bucket ? bucket.deferral() : Deferral.NONE;
        Both<TileOutcome.Rows> rows = Both.of(side -> {
            long received = unit.fetch().expected().on(side).rows();
            long deferred = deferral.rows().on(side);
            return new TileOutcome.Rows(received, 0, unit.owns(side) ? received - deferred : 0, deferred);
        });
        TileOutcome.Remainder remainder = new TileOutcome.Remainder(deferral.fromRank(), Volume.NONE);
        return new TileOutcome(0, rows, matched, deferral.keys(), 0, PackedRowCounts.NONE, 0, 0, remainder);
    }
}
