package io.evenjoin.spark.execution;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.JoinInput.Coverage;
import io.evenjoin.spark.execution.TaskWork.Rows;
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
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.UnionRDD;

/** Both tables as one stage, so that neither waits for the other. Each partition has one element: its {@link Rows}. */
record Scans(RDD<Rows> partitions, List<Optional<Volume>> knownSizes) {
    static Scans of(
            SparkContext spark, Both<JoinInput> tables, Both<SideLayout> layouts, Tuning tuning, Coverage coverage) {
        Both<RDD<Rows>> sides = Both.of(side -> scan(side, tables.on(side), layouts.on(side), tuning, coverage));
        List<Optional<Volume>> knownSizes = new ArrayList<>();
        for (Side side : Side.values()) {
            // A table with no rows has no split, and yet Spark gives it a partition.
            tables.on(side)
                    .sizesByPartition(tuning)
                    .filter(sizes -> !sizes.isEmpty())
                    .ifPresentOrElse(
                            sizes -> sizes.forEach(each -> knownSizes.add(Optional.of(each))),
                            () -> knownSizes.addAll(
                                    Collections.nCopies(sides.on(side).getNumPartitions(), Optional.empty())));
        }
        return new Scans(
                new UnionRDD<>(spark, Expressions.seq(List.of(sides.left(), sides.right())), MappedRdd.anyTag()),
                knownSizes);
    }

    Optional<Long> knownRows(int partition) {
        return knownSizes.get(partition).map(size -> (long) size.rows());
    }

    /** @param rows how many each partition has, if they have been counted */
    List<TaskCost> demands(List<Long> rows) {
        List<TaskCost> demands = new ArrayList<>();
        int tasks = partitions.getNumPartitions();
        for (int task = 0; task < tasks; task++) {
            demands.add(new TaskCost(
                    rows.size() == tasks ? rows.get(task) : knownRows(task).orElse(1L),
                    0,
                    knownSizes.get(task).orElse(Volume.NONE).bytes(),
                    ExecutorState.preferredHosts(partitions, task)));
        }
        return demands;
    }

    private static RDD<Rows> scan(Side side, JoinInput table, SideLayout layout, Tuning tuning, Coverage coverage) {
        RDD<Batch> scanned = table.scan(layout.scanned(), tuning, coverage);
        return new MappedRdd<>(scanned, (batches, context) -> {
            RetryPolicy.delayFailureOnMissingInput(context);
            UnaryOperator<Batch> completer = layout.completer(tuning.batchRows());
            Iterator<Batch> completed = Iterators.map(batches, batch -> {
                TaskKill.throwIfKilled(context);
                return completer.apply(batch);
            });
            return List.of(new Rows(side, completed)).iterator();
        });
    }
}
