package io.evenjoin.spark.execution.keysfirst;

import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Split;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.round.RoutedInput;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.execution.side.ScanSplit;
import io.evenjoin.spark.execution.split.SplitScan;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.stage.DependentRdd;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;

/**
 * The two scans of a join that reads its {@link KeysFirst}: of the rows that may have a partner, and of all the others.
 * Both have the partitions of an {@link InputScan}.
 */
final class TestedScan implements RoutedInput {
    private final PartnerSource source;
    private final Profile profile;
    private final Both<Boolean> mappersPad;
    private final InputScan whole;

    private final RDD<TestedRows> tested;
    private final SplitScan splits;
    private final InputScan kept;
    private final RDD<Rows> rejected;

    /** By task. {@link #reconcile} fills it in, before any stage gets the scan of the rejected rows. */
    private final long[] keptChecksums;

    TestedScan(
            SparkContext spark,
            JoinSpec spec,
            Both<SideLayout> layouts,
            Both<JoinInput> inputs,
            KeysFirstPlan plan,
            PartnerSource source,
            MapperOutput<?> output,
            Profile profile) {
        this.profile = profile;
        mappersPad = Both.of(side -> plan.tested().on(side) && UnroutedRows.arePaddedByMappers(spec, side));
        this.source = source;
        Both<RDD<BatchSource>> sides = InputScan.sources(inputs, layouts, spec, Coverage.ALL);
        whole = InputScan.of(spark, inputs, layouts, spec, sides);

        keptChecksums = new long[whole.partitions().getNumPartitions()];
        int leftTasks = whole.leftTasks();

        tested = new DependentRdd<>(
                InputScan.union(spark, sides),
                source.shuffles().stream().map(Shuffle::dependency).toList(),
                (task, rows, context) -> {
                    Side side = task < leftTasks ? Side.LEFT : Side.RIGHT;
                    return new TestedRows(
                            spec, plan, side, layouts.on(side), rows, source.testFor(side, task, context));
                });
        splits = new SplitScan(whole, tested, output, splitIds(inputs, spec));
        kept = splits.toRoute(spec, output.copyPolicy());
        rejected = rejected(tested, keptChecksums);
    }

    @Override
    public InputScan scan() {
        return kept;
    }

    @Override
    public Profile profile() {
        return profile;
    }

    @Override
    public Optional<RDD<Rows>> leftOut() {
        return Optional.of(rejected);
    }

    private static RDD<Rows> rejected(RDD<TestedRows> tested, long[] keptChecksums) {
        RDD<Rows> partitions = new DependentRdd<>(
                tested,
                List.of(),
                (task, rows, context) -> new Rows(rows.side(), rows.rejected(keptChecksums[task], context)));
        // No stage has this RDD, so Spark would not fix its dependencies before it is serialised.
        partitions.dependencies();
        return partitions;
    }

    /** A task that pads is planned as if it padded all its rows. Any that it routes instead are load of a later stage. */
    @Override
    public List<TaskCost> costs() {
        List<TaskCost> costs = new ArrayList<>();
        for (TaskCost scan : whole.costs()) {
            costs.add(
                    mappersPad.on(sideOf(costs.size()))
                            ? new TaskCost(
                                    scan.rows(),
                                    (double) scan.rows(),
                                    2 * scan.bytes(),
                                    scan.certain(),
                                    scan.locations())
                            : scan);
        }
        return costs;
    }

    @Override
    public List<Shuffle> shuffles() {
        return source.shuffles();
    }

    @Override
    public void close() {
        source.remove();
    }

    @Override
    public List<UnroutedRows> reconcile(RowAccounting accounting) {
        List<Volume> sizes = whole.scanned();
        List<UnroutedRows> unrouted = new ArrayList<>();
        for (SplitScan.Counted counted : splits.reconcile()) {
            int task = counted.tally().mapper();
            long routed = counted.tally().routed().on(counted.side());
            keptChecksums[task] = counted.tally().digest();
            Split split = new ScanSplit(
                    tested.partitions()[task], sizes.get(task), ExecutorState.preferredHosts(tested, task));
            unrouted.add(new UnroutedRows(
                    counted.side(), split, counted.tally().read() - routed, routed, counted.written()));
        }
        return unrouted;
    }

    /** Both sides may read the same files, so the ids of the right one are inverted. */
    private Map<Integer, Long> splitIds(Both<JoinInput> inputs, JoinSpec spec) {
        Map<Integer, Long> byTask = new HashMap<>();
        for (Side side : Side.values()) {
            List<Long> ids = mappersPad.on(side) ? inputs.on(side).splitIds(spec.tuning()) : List.of();
            for (int split = 0; split < ids.size(); split++) {
                byTask.put(side.of(0, whole.leftTasks()) + split, side.of(ids.get(split), ~ids.get(split)));
            }
        }
        return byTask;
    }

    private Side sideOf(int task) {
        return task < whole.leftTasks() ? Side.LEFT : Side.RIGHT;
    }
}
