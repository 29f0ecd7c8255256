package io.evenjoin.spark.execution;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.broadcast.Partners;
import io.evenjoin.core.broadcast.Scans;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Split;
import io.evenjoin.spark.execution.TaskWork.Rows;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.rdd.RDD;

/** Runs the stages that decide on a broadcast join, and gives its units the partitions of the large side's scan. */
final class SparkScans implements Scans {
    private final SparkContext spark;
    private final StageRunner runner;
    private final JoinSpec spec;
    private final Both<JoinInput> inputs;
    private final Operands operands;

    /** The scan whose partitions {@link #splits} gave. */
    private RDD<Rows> largeSide;

    /** A partition of a scan of files. It depends on no shuffle, so a task of any other stage can compute it. */
    record ScanSplit(Partition partition, Volume size, List<String> locations) implements Split {
        Iterator<Batch> scan(RDD<Rows> largeSide, TaskContext context) {
            return largeSide.iterator(partition, context).next().batches();
        }
    }

    private interface Pass<T> extends Serializable {
        T over(Iterator<Batch> batches);
    }

    SparkScans(SparkContext spark, StageRunner runner, JoinSpec spec, Both<JoinInput> inputs, Operands operands) {
        this.spark = spark;
        this.runner = runner;
        this.spec = spec;
        this.inputs = inputs;
        this.operands = operands;
    }

    @Override
    public List<Split> splits(Side side, int atLeast) {
        JoinSpec finer = withSplits(atLeast);
        List<Volume> sizes = inputs.on(side).sizesByPartition(finer.tuning()).orElse(List.of());
        if (sizes.isEmpty() || inputs.on(side).readsShuffle()) {
            return List.of();
        }
        largeSide = scan(side, finer).partitions();
        return IntStream.range(0, sizes.size())
                .<Split>mapToObj(index -> new ScanSplit(
                        largeSide.partitions()[index],
                        sizes.get(index),
                        ExecutorState.preferredHosts(largeSide, index)))
                .toList();
    }

    @Override
    public List<Partners.Rows> listRows(Side side) {
        KeyHash hash = spec.hash();
        Key key = spec.keys().on(side);
        return run("list", scan(side, spec), batches -> Partners.Rows.of(hash, key, batches));
    }

    @Override
    public List<Partners.Counts> countPartners(Side side, int atLeast, Partners partners, Columns read) {
        SideLayout whole = operands.layouts().on(side);
        SideLayout layout = read == Columns.ALL ? whole : whole.keysOnly();
        Key key = layout.key();
        JoinSpec finer =
                read == Columns.ALL ? withSplits(atLeast) : withSplits(atLeast).with(Both.of(any -> Map.of()));
        KeyHash hash = partners.hash();
        // Only the array is broadcast, because Kryo cannot serialise a record.
        Broadcast<long[]> shared = JavaSparkContext.fromSparkContext(spark).broadcast(partners.cells());
        try {
            return run(
                    "probe",
                    InputScan.of(side, inputs.on(side), layout, finer),
                    batches -> new Partners(hash, shared.value()).count(key, batches));
        } finally {
            shared.destroy();
        }
    }

    /** Returns the tables of a broadcast join, of which only this side is routed. */
    RoutedTables smallSide(Side side) {
        InputScan scan = scan(side, spec);
        return new RoutedTables(spark, runner, spec, operands, scan, scan.costs(), largeSide);
    }

    private InputScan scan(Side side, JoinSpec sizes) {
        return InputScan.of(side, inputs.on(side), operands.layouts().on(side), sizes);
    }

    /**
     * A spec for which a scan makes at least this many splits. It raises the number of cores, since each core gets a
     * split.
     */
    private JoinSpec withSplits(int atLeast) {
        return spec.with(spec.tuning().withCores(Math.max(atLeast, spec.tuning().cores())));
    }

    private <T> List<T> run(String stage, InputScan scan, Pass<T> pass) {
        MappedRdd<Rows, T> tasks = new MappedRdd<>(
                scan.partitions(),
                (rows, context) -> List.of(pass.over(rows.next().batches())).iterator());
        return runner.collect(stage, tasks, scan.costs());
    }
}
