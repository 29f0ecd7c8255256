package io.evenjoin.spark.execution.wave;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.progress.Waves;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.Mapper;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.spark.rdd.PartitionPruningRDD;
import org.apache.spark.rdd.RDD;
import scala.Function1;

/** The first rows of a split, as a mapper would store them. Files say little of that size: it may be a third of theirs, or thrice. */
record RoutedSample(Side side, long rows, long nullKeys, long bytes) implements Serializable {
    private static final int SPLITS_PER_SIDE = 16;
    private static final int BATCHES = 8;

    /** Runs a stage that samples a few splits of each side. */
    static Both<Waves.Rows> take(StageRunner runner, JoinSpec spec, InputScan scan, boolean isCompressed) {
        int left = scan.leftTasks();
        List<TaskCost> costs = scan.costs();
        List<Integer> chosen = IntStream.range(0, costs.size())
                .filter(task -> task < left ? isChosen(task, left) : isChosen(task - left, costs.size() - left))
                .boxed()
                .toList();
        RDD<Rows> splits = PartitionPruningRDD.create(
                scan.partitions(), (Function1<Object, Object> & Serializable) task -> chosen.contains((Integer) task));
        List<RoutedSample> samples = runner.collect(
                "sizes",
                new MappedRdd<>(splits, (rows, context) -> {
                    TaskMemory.reserve(context, Mapper.memoryBytes(spec, routes()));
                    return List.of(of(spec, rows.next(), isCompressed)).iterator();
                }),
                chosen.stream().map(costs::get).toList());
        return Both.of(side -> samples.stream()
                .filter(sample -> sample.side == side)
                .reduce(new RoutedSample(side, 0, 0, 0), RoutedSample::plus)
                .average());
    }

    private static boolean isChosen(int split, int splits) {
        return split % ((splits - 1) / SPLITS_PER_SIDE + 1) == 0;
    }

    private static Routes routes() {
        return new Routes(1, 1, List.of(), Routes.firstHotPartition(1), new long[0]);
    }

    private static RoutedSample of(JoinSpec spec, Rows split, boolean isCompressed) {
        RoutedSample sum = new RoutedSample(split.side(), 0, 0, 0);
        Iterator<Batch> batches = split.batches();
        for (int batch = 0; batch < BATCHES && batches.hasNext(); batch++) {
            Mapper.Input input =
                    new Mapper.Input(split.side(), List.of(batches.next()).iterator(), (any, row) -> "");
            for (Mapper frames = new Mapper(spec, routes(), 0, input); frames.hasNext(); ) {
                Frame frame = frames.next();
                SerializedRows payload = frame.payload();
                int bytes = isCompressed
                        ? LZ4Factory.fastestInstance()
                                .fastCompressor()
                                .compress(payload.bytes(), payload.from(), payload.length())
                                .length
                        : payload.length();
                long rows = frame.header().rows();
                sum = sum.plus(
                        new RoutedSample(split.side(), rows, frame.header().partition() == 0 ? 0 : rows, bytes));
            }
        }
        return sum;
    }

    private RoutedSample plus(RoutedSample other) {
        return new RoutedSample(side, rows + other.rows, nullKeys + other.nullKeys, bytes + other.bytes);
    }

    private Waves.Rows average() {
        return new Waves.Rows((double) bytes / Math.max(1, rows), (double) nullKeys / Math.max(1, rows));
    }
}
