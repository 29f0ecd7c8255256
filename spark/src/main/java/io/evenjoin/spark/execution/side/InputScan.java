package io.evenjoin.spark.execution.side;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.stage.MappedRdd;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.UnionRDD;

/**
 * The scans of both inputs as one stage, so that neither waits for the other. Each partition has one element: its
 * {@link Rows}.
 */
public record InputScan(
        RDD<Rows> partitions, int leftTasks, List<Optional<Volume>> knownSizes, Both<Boolean> filtered) {
    public static final Both<List<Long>> NOT_COUNTED = Both.of(side -> List.of());

    public static InputScan of(
            SparkContext spark, Both<JoinInput> inputs, Both<SideLayout> layouts, JoinSpec spec, Coverage coverage) {
        return of(spark, inputs, layouts, spec, sources(inputs, layouts, spec, coverage));
    }

    public static InputScan of(
            SparkContext spark,
            Both<JoinInput> inputs,
            Both<SideLayout> layouts,
            JoinSpec spec,
            Both<RDD<BatchSource>> sources) {
        return union(spark, inputs, layouts, Both.of(side -> spec.tuning()), sources);
    }

    /** A sample whose partitions are those of each side's own tuning. */
    public static InputScan sample(
            SparkContext spark, Both<JoinInput> inputs, Both<SideLayout> layouts, JoinSpec spec, Both<Tuning> tunings) {
        Both<RDD<BatchSource>> sources = Both.of(
                side -> sources(side, inputs.on(side), layouts.on(side), spec.with(tunings.on(side)), Coverage.SAMPLE));
        return union(spark, inputs, layouts, tunings, sources);
    }

    private static InputScan union(
            SparkContext spark,
            Both<JoinInput> inputs,
            Both<SideLayout> layouts,
            Both<Tuning> tunings,
            Both<RDD<BatchSource>> sources) {
        Both<RDD<Rows>> sides = Both.of(side -> scan(side, sources.on(side), layouts.on(side), tunings.on(side)));
        List<Optional<Volume>> knownSizes = new ArrayList<>();
        for (Side side : Side.values()) {
            knownSizes.addAll(knownSizes(inputs.on(side), sides.on(side), tunings.on(side)));
        }
        return new InputScan(
                union(spark, sides), sides.left().getNumPartitions(), knownSizes, inputs.map(JoinInput::isFiltered));
    }

    /** The scan of all the rows of one side alone. */
    public static InputScan of(Side side, JoinInput input, SideLayout layout, JoinSpec spec) {
        RDD<Rows> partitions = scan(side, sources(side, input, layout, spec, Coverage.ALL), layout, spec.tuning());
        return new InputScan(
                partitions,
                side.of(partitions.getNumPartitions(), 0),
                knownSizes(input, partitions, spec.tuning()),
                Both.of(any -> input.isFiltered()));
    }

    /** The size of each partition, if known. An input with no rows has no split, and yet Spark gives it a partition. */
    private static List<Optional<Volume>> knownSizes(JoinInput input, RDD<Rows> partitions, Tuning tuning) {
        return input.sizesByPartition(tuning)
                .filter(sizes -> !sizes.isEmpty())
                .map(sizes -> sizes.stream().map(Optional::of).toList())
                .orElseGet(() -> Collections.nCopies(partitions.getNumPartitions(), Optional.empty()));
    }

    /** How many rows a sample of the partition stands for. Empty if the sample has them all. */
    public Optional<Long> sampledRows(int partition) {
        return filtered.on(partition < leftTasks ? Side.LEFT : Side.RIGHT) ? Optional.empty() : knownRows(partition);
    }

    private Optional<Long> knownRows(int partition) {
        return knownSizes.get(partition).map(size -> (long) size.rows());
    }

    /** Divides a list with an element for each partition into those of the two sides. */
    public <T> Both<List<T>> bySide(List<T> byTask) {
        return new Both<>(byTask.subList(0, leftTasks), byTask.subList(leftTasks, byTask.size()));
    }

    /** What each partition holds before any filter, or nothing if that is unknown. */
    public List<Volume> scanned() {
        return knownSizes.stream().map(size -> size.orElse(Volume.NONE)).toList();
    }

    public List<TaskCost> costs() {
        return costs(NOT_COUNTED);
    }

    /** @param counted the rows that the profile has found in each partition, for a side whose sizes are unknown */
    public List<TaskCost> costs(Both<List<Long>> counted) {
        List<TaskCost> costs = new ArrayList<>();
        int tasks = partitions.getNumPartitions();
        for (int task = 0; task < tasks; task++) {
            List<Long> rows = counted.on(task < leftTasks ? Side.LEFT : Side.RIGHT);
            int ofSide = task < leftTasks ? task : task - leftTasks;
            costs.add(new TaskCost(
                    knownRows(task).orElse(ofSide < rows.size() ? rows.get(ofSide) : 1L),
                    0,
                    knownSizes.get(task).orElse(Volume.NONE).bytes(),
                    ExecutorState.preferredHosts(partitions, task)));
        }
        return costs;
    }

    public static Both<RDD<BatchSource>> sources(
            Both<JoinInput> inputs, Both<SideLayout> layouts, JoinSpec spec, Coverage coverage) {
        return Both.of(side -> sources(side, inputs.on(side), layouts.on(side), spec, coverage));
    }

    public static <T> RDD<T> union(SparkContext spark, Both<RDD<T>> sides) {
        return new UnionRDD<>(spark, Expressions.seq(List.of(sides.left(), sides.right())), MappedRdd.anyTag());
    }

    /** Adds the layout's computed columns to the batches that a task scans. */
    public static Iterator<Batch> withComputed(
            Iterator<Batch> scanned, SideLayout layout, Tuning tuning, TaskContext context) {
        RetryPolicy.delayFailureOnMissingInput(context);
        UnaryOperator<Batch> columnComputer = layout.columnComputer(tuning.batchRows());
        return Iterators.map(scanned, batch -> {
            TaskKill.throwIfKilled(context);
            return columnComputer.apply(batch);
        });
    }

    public static RDD<BatchSource> sources(
            Side side, JoinInput input, SideLayout layout, JoinSpec spec, Coverage coverage) {
        // The one partition of an input without rows has no source.
        return new MappedRdd<>(
                input.sources(layout.scanned(), spec.dictionaries().on(side), spec.tuning(), coverage),
                (source, context) -> source.hasNext()
                        ? source
                        : List.<BatchSource>of(Collections::emptyIterator).iterator());
    }

    private static RDD<Rows> scan(Side side, RDD<BatchSource> sources, SideLayout layout, Tuning tuning) {
        return new MappedRdd<>(
                sources,
                (source, context) -> List.of(
                                new Rows(side, withComputed(source.next().all(), layout, tuning, context)))
                        .iterator());
    }
}
