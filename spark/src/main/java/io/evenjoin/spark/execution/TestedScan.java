package io.evenjoin.spark.execution;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Split;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.JoinInput.Coverage;
import io.evenjoin.spark.execution.TaskWork.Rows;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.DependentRdd;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.CollectionAccumulator;

/**
 * The two scans of a join that reads its {@link KeysFirst}: of the rows that may have a partner, and of all the others.
 * Both have the partitions of an {@link InputScan}.
 */
final class TestedScan {
    private final PartnerSource source;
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
            PartnerSource source) {
        this.source = source;
        Both<RDD<BatchSource>> sides = InputScan.sources(inputs, layouts, spec, Coverage.ALL);
        whole = InputScan.of(spark, inputs, layouts, spec, sides);
        tallies = spark.collectionAccumulator();
        keptChecksums = new long[whole.partitions().getNumPartitions()];
        int leftTasks = whole.leftTasks();
        tested = new DependentRdd<>(InputScan.union(spark, sides), source.shuffles(), (task, rows, context) -> {
            Side side = task < leftTasks ? Side.LEFT : Side.RIGHT;
            return new TestedRows(spec, plan, side, layouts.on(side), rows, source.testFor(side, task, context));
        });
    }

    InputScan kept() {
        CollectionAccumulator<Tally> shipped = tallies;
        RDD<Rows> partitions = new MappedRdd<>(tested, (own, context) -> {
            TestedRows rows = own.next();
            Iterator<Batch> batches = Iterators.thenRun(
                    rows.kept(context),
                    () -> shipped.add(
                            new Tally(context.partitionId(), rows.seen(), rows.leftOut(), rows.keptChecksum())));
            return List.of(new Rows(rows.side(), batches)).iterator();
        });
        return new InputScan(partitions, whole.leftTasks(), whole.knownSizes(), whole.filtered());
    }

    RDD<Rows> rejected() {
        long[] shipped = keptChecksums;
        RDD<Rows> partitions = new DependentRdd<>(
                tested,
                List.of(),
                (task, rows, context) -> new Rows(rows.side(), rows.rejected(shipped[task], context)));
        // No stage has this RDD, so Spark would not fix its dependencies before it is serialised.
        partitions.dependencies();
        return partitions;
    }

    List<TaskCost> costs() {
        return whole.costs();
    }

    PartnerSource source() {
        return source;
    }

    /** Returns what each task of {@link #kept} has left out, once they have all run. */
    List<UnroutedRows> unrouted() {
        Map<Integer, Tally> byTask = new TreeMap<>();
        tallies.value().forEach(tally -> byTask.put(tally.task(), tally));
        CountCheck.require(tested.getNumPartitions() - byTask.size(), "scan tasks did not count their rows");
        List<Volume> sizes = whole.scanned();
        List<UnroutedRows> unrouted = new ArrayList<>();
        byTask.forEach((task, tally) -> {
            CountCheck.require(whole.sampledRows(task).orElse(tally.rows()) - tally.rows(), "rows were not tested");
            keptChecksums[task] = tally.keptChecksum();
            Split split = new SparkScans.ScanSplit(
                    tested.partitions()[task], sizes.get(task), ExecutorState.preferredHosts(tested, task));
            Side side = task < whole.leftTasks() ? Side.LEFT : Side.RIGHT;
            unrouted.add(new UnroutedRows(side, split, tally.rejected(), tally.rows() - tally.rejected()));
        });
        return unrouted;
    }
}
