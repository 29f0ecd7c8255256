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
import io.evenjoin.spark.shuffle.ShuffleCompression;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.commons.collections4.IteratorUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.PartitionPruningRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.internal.SQLConf;
import scala.Function1;

/** The first rows of a split, as a mapper would store them. Files say little of that size: it may be a third of theirs, or thrice. */
record RoutedSample(Side side, long rows, long nullKeys, long bytes, long leastBytes) implements Serializable {
    private static final int SPLITS_PER_SIDE = 16;
    private static final int BATCHES = 8;

    /** So many scatter the rows as a real shuffle does, into frames that compress no better. */
    private static final int BUCKETS = 128;

    /** @param bySpark whether Spark compresses the blocks too */
    private record Compression(ShuffleCompression own, boolean bySpark) implements Serializable {
        int storedBytes(SerializedRows payload) {
            return own == ShuffleCompression.NONE && bySpark
                    ? LZ4Factory.fastestInstance()
                            .fastCompressor()
                            .compress(payload.bytes(), payload.from(), payload.length())
                            .length
                    : own.storedBytes(payload);
        }
    }

    /** Runs a stage that samples a few splits of each side. */
    static Both<RoutedSample> take(StageRunner runner, SQLConf conf, JoinSpec spec, InputScan scan) {
        SparkContext spark = scan.partitions().context();
        boolean bySpark = spark.getConf().getBoolean("spark.shuffle.compress", true);
        Compression usual = new Compression(ShuffleCompression.of(spark, conf, false), bySpark);
        Compression toSaveDisk = new Compression(ShuffleCompression.of(spark, conf, true), bySpark);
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
                    return List.of(of(spec, rows.next(), usual, toSaveDisk)).iterator();
                }),
                chosen.stream().map(costs::get).toList());
        return Both.of(side -> samples.stream()
                .filter(sample -> sample.side == side)
                .reduce(new RoutedSample(side, 0, 0, 0, 0), RoutedSample::plus));
    }

    private static boolean isChosen(int split, int splits) {
        return split % ((splits - 1) / SPLITS_PER_SIDE + 1) == 0;
    }

    private static Routes routes() {
        return new Routes(1, BUCKETS, List.of(), Routes.firstHotPartition(BUCKETS), new long[0]);
    }

    private static RoutedSample of(JoinSpec spec, Rows split, Compression usual, Compression toSaveDisk) {
        RoutedSample sum = new RoutedSample(split.side(), 0, 0, 0, 0);
        Iterator<Batch> first = IteratorUtils.boundedIterator(split.batches(), BATCHES);
        for (Mapper frames = new Mapper(spec, routes(), 0, new Mapper.Input(split.side(), first, (any, row) -> ""));
                frames.hasNext(); ) {
            Frame frame = frames.next();
            long rows = frame.header().rows();
            sum = sum.plus(new RoutedSample(
                    split.side(),
                    rows,
                    frame.header().partition() < BUCKETS ? 0 : rows,
                    usual.storedBytes(frame.payload()),
                    toSaveDisk.storedBytes(frame.payload())));
        }
        return sum;
    }

    private RoutedSample plus(RoutedSample other) {
        return new RoutedSample(
                side, rows + other.rows, nullKeys + other.nullKeys, bytes + other.bytes, leastBytes + other.leastBytes);
    }

    Waves.Rows average(boolean savesDisk) {
        return new Waves.Rows(
                (double) (savesDisk ? leastBytes : bytes) / Math.max(1, rows), (double) nullKeys / Math.max(1, rows));
    }
}
