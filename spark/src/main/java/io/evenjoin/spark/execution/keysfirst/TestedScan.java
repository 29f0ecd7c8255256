package io.evenjoin.spark.execution.keysfirst;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.PartnerTest;
import io.evenjoin.core.filter.UnroutedRows;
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
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.DependentRdd;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.Dependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.CollectionAccumulator;

/**
 * The two scans of a join that reads its {@link KeysFirst}: of the rows that may have a partner, and of all the others.
 * Both have the partitions of an {@link InputScan}.
 */
final class TestedScan implements RoutedInput {
    private final PartnerSource source;
    private final MapperOutput<?> output;
    private final Both<Boolean> mappersPad;
    private final InputScan whole;
    private final CollectionAccumulator<Tally> tallies;
    private final RDD<TestedRows> tested;

    /** By task. {@link #unrouted} fills it in, before any stage gets the scan of the rejected rows. */
    private final long[] keptChecksums;

    /** What a scan task has read, after the side's own filter. */
    private record Tally(int task, long rows, long rejected, long keptChecksum) implements Serializable {}

    TestedScan(
            SparkContext spark,
            JoinSpec spec,
            Both<SideLayout> layouts,
            Both<JoinInput> inputs,
            KeysFirstPlan plan,
            PartnerSource source,
            MapperOutput<?> output) {
        this.output = output;
        mappersPad = Both.of(side -> plan.tested().on(side) && UnroutedRows.arePaddedByMappers(spec, side));
        this.source = source;
        Both<RDD<BatchSource>> sides = InputScan.sources(inputs, layouts, spec, Coverage.ALL);
        whole = InputScan.of(spark, inputs, layouts, spec, sides);
        tallies = spark.collectionAccumulator();
        keptChecksums = new long[whole.partitions().getNumPartitions()];
        int leftTasks = whole.leftTasks();
        output.identify(keptChecksums.length, splitIds(inputs, spec));
        tested = new DependentRdd<>(InputScan.union(spark, sides), source.shuffles(), (task, rows, context) -> {
            Side side = task < leftTasks ? Side.LEFT : Side.RIGHT;
            return new TestedRows(spec, plan, side, layouts.on(side), rows, source.testFor(side, task, context));
        });
    }

    @Override
    public InputScan kept() {
        CollectionAccumulator<Tally> shipped = tallies;
        MapperOutput<?> padding = output;
        double[] bytes = whole.scanned().stream().mapToDouble(Volume::bytes).toArray();
        RDD<Rows> partitions = new MappedRdd<>(tested, (own, context) -> {
            TestedRows rows = own.next();
            Iterator<Batch> batches = Iterators.thenRun(
                    rows.kept(padding, bytes[context.partitionId()], context),
                    () -> shipped.add(
                            new Tally(context.partitionId(), rows.seen(), rows.leftOut(), rows.keptChecksum())));
            return List.of(new Rows(rows.side(), batches)).iterator();
        });
        return new InputScan(partitions, whole.leftTasks(), whole.knownSizes(), whole.filtered());
    }

    @Override
    public RDD<Rows> rejected() {
        long[] shipped = keptChecksums;
        RDD<Rows> partitions = new DependentRdd<>(
                tested,
                List.of(),
                (task, rows, context) -> new Rows(rows.side(), rows.rejected(shipped[task], context)));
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
    public List<? extends Dependency<?>> shuffles() {
        return source.shuffles();
    }

    @Override
    public void remove(StageRunner runner) {
        source.remove(runner);
    }

    /** Returns what each task of {@link #kept} has left out, once they have all run. */
    @Override
    public List<UnroutedRows> unrouted() {
        Map<Integer, Tally> byTask = new TreeMap<>();
        for (Tally tally : tallies.value()) {
            PartnerTest.requireSameKeys(
                    sideOf(tally.task()), tally.equals(byTask.computeIfAbsent(tally.task(), any -> tally)));
        }
        CountCheck.require(tested.getNumPartitions() - byTask.size(), "scan tasks did not count their rows");
        List<Volume> sizes = whole.scanned();
        List<UnroutedRows> unrouted = new ArrayList<>();
        byTask.forEach((task, tally) -> {
            CountCheck.require(whole.sampledRows(task).orElse(tally.rows()) - tally.rows(), "rows were not tested");
            keptChecksums[task] = tally.keptChecksum();
            Split split = new ScanSplit(
                    tested.partitions()[task], sizes.get(task), ExecutorState.preferredHosts(tested, task));
            UnroutedRows.Padded padded = mappersPad.on(sideOf(task))
                    ? output.padded(task, sideOf(task), tally.rejected())
                    : UnroutedRows.Padded.NONE;
            unrouted.add(
                    new UnroutedRows(sideOf(task), split, tally.rejected(), tally.rows() - tally.rejected(), padded));
        });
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
