package io.evenjoin.spark.run;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.plan.Demand;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.run.TaskWork.Rows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.UnionRDD;

/** Both tables as one stage, so that neither waits for the other. Each partition has one element: its {@link Rows}. */
record Scans(RDD<Rows> partitions) {
    static Scans of(SparkContext spark, Both<Table> tables, Both<SideLayout> layouts, Tuning tuning) {
        Both<RDD<Rows>> sides = Both.of(side -> scan(side, tables.on(side), layouts.on(side), tuning));
        return new Scans(
                new UnionRDD<>(spark, Expressions.seq(List.of(sides.left(), sides.right())), MappedRdd.anyTag()));
    }

    /** @param rows how many each partition has, if that is known; otherwise they are taken to be equal */
    List<Demand> demands(List<Long> rows) {
        List<Demand> demands = new ArrayList<>();
        Partition[] all = partitions.partitions();
        for (Partition partition : all) {
            List<String> hosts = new ArrayList<>();
            Expressions.list(partitions.context().getPreferredLocs(partitions, partition.index()))
                    .forEach(location -> hosts.add(location.host()));
            demands.add(new Demand(rows.size() == all.length ? rows.get(partition.index()) : 1, 0, hosts));
        }
        return demands;
    }

    private static RDD<Rows> scan(Side side, Table table, SideLayout layout, Tuning tuning) {
        RDD<Batch> scanned = table.scan(layout.scanned(), tuning);
        boolean ordered = scanned.outputDeterministicLevel().equals(DeterministicLevel.DETERMINATE());
        return new MappedRdd<>(scanned, (batches, context) -> {
            UnaryOperator<Batch> completer = layout.completer(tuning.batchRows());
            Iterator<Batch> completed = Iterators.map(batches, batch -> {
                context.killTaskIfInterrupted();
                return completer.apply(batch);
            });
            return List.of(new Rows(side, completed, ordered)).iterator();
        });
    }
}
