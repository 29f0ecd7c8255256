package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.shim.TaskCounters;
import io.evenjoin.spark.shuffle.early.EarlyFetch;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.Stage;
import io.evenjoin.spark.stage.StageRunner;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.shuffle.ShuffleHandle;
import org.apache.spark.sql.internal.SQLConf;
import scala.Product2;
import scala.Tuple2;

/**
 * Makes each shuffle one of Spark's, whatever its kind. A frame is one record, and its key is its partition's place. A mapper writes
 * to its own disk, and a reader pulls the blocks that {@link EarlyFetch} has not brought to it.
 */
record SparkExchange(StageRunner runner) implements Exchange {
    @Override
    public Stage<Shuffle> write(
            Kind kind, String stage, RDD<Frame> mappers, List<TaskCost> costs, int partitions, EarlyFetch early) {
        ShuffleCompression compression = ShuffleCompression.of(mappers.context(), SQLConf.get(), runner.savesDisk());
        return runner.startMappers(
                stage,
                new MappedRdd<>(mappers, (frames, task) -> records(frames, early, task)),
                costs,
                placed -> {
                    var shuffle = MapStage.shuffle(placed, partitions, new FrameSerializer(compression));
                    early.setShuffle(shuffle.shuffleId());
                    return shuffle;
                },
                dependency -> new Written(dependency, runner, compression, early));
    }

    /** Spark counts a frame as one record. Its other rows are added, here and in {@link ShuffleBlockReader}. */
    private static Iterator<Product2<Integer, Frame>> records(
            Iterator<Frame> frames, EarlyFetch early, TaskContext task) {
        early.beginMapper(task);
        Iterator<Frame> lasting = MapStage.serializesAtOnce() ? frames : Iterators.map(frames, Frame::alone);
        return Iterators.map(ShuffleBlockReader.withEndMarkers(lasting, task.partitionId()), frame -> {
            TaskCounters.addShuffledRows(task, frame.header().rows() - 1L);
            return new Tuple2<>(early.homes().placeOf(frame.header().partition()), frame);
        });
    }

    private static final class Written implements Shuffle {
        private static final long serialVersionUID = 1;

        private final transient ShuffleDependency<?, ?, ?> dependency;
        private final transient StageRunner runner;
        private final ShuffleHandle handle;
        private final ShuffleCompression compression;
        private final EarlyFetch early;

        Written(
                ShuffleDependency<?, ?, ?> dependency,
                StageRunner runner,
                ShuffleCompression compression,
                EarlyFetch early) {
            this.compression = compression;
            this.early = early;
            this.dependency = dependency;
            this.runner = runner;
            handle = dependency.shuffleHandle();
        }

        @Override
        public ShuffleDependency<?, ?, ?> dependency() {
            return dependency;
        }

        @Override
        public void remove() {
            runner.removeShuffles(List.of(dependency.shuffleId()));
        }

        @Override
        public Reader read(List<Fetch> fetches, TaskContext task) {
            Optional<Iterator<Frame>> copied = fetches.size() == 1
                    ? early.read(
                            fetches.get(0),
                            compression.newCodec(),
                            rest -> fromMappers(List.of(rest), task).next(),
                            task)
                    : Optional.empty();
            return copied.<Reader>map(Copied::new).orElseGet(() -> fromMappers(fetches, task));
        }

        private Reader fromMappers(List<Fetch> fetches, TaskContext task) {
            return new ShuffleBlockReader(handle, early.homes(), fetches, task);
        }
    }

    private record Copied(Iterator<Frame> next) implements Shuffle.Reader {
        @Override
        public void openAhead() {}
    }
}
