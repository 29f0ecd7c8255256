package io.evenjoin.spark.execution.round;

import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.shuffle.Shuffles;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.shuffle.ShuffleHandle;
import scala.Product2;

/**
 * How a join's frames get from its mappers to its tasks: through one of Spark's shuffles for each round. It knows nothing
 * of keys or routes. A task reads through {@link #readers}.
 */
final class Exchange implements AutoCloseable {
    private final SparkContext spark;
    private final StageRunner runner;
    private final List<ShuffleDependency<Integer, Frame, Frame>> shuffles = new ArrayList<>();
    private final List<? extends Dependency<?>> otherShuffles;
    private final NavigableMap<Integer, ShuffleHandle> handleByRound = new TreeMap<>();

    /** @param otherShuffles those that the tasks read besides */
    Exchange(SparkContext spark, StageRunner runner, List<? extends Dependency<?>> otherShuffles) {
        this.otherShuffles = otherShuffles;
        this.spark = spark;
        this.runner = runner;
    }

    /** Runs a map stage. A fetch of its frames names {@code round}. */
    void write(int round, String stage, RDD<Product2<Integer, Frame>> mappers, List<TaskCost> costs, int partitions) {
        ShuffleDependency<Integer, Frame, Frame> shuffle =
                runner.shuffle(stage, mappers, costs, placed -> Shuffles.of(placed, partitions));
        shuffles.add(shuffle);
        handleByRound.put(round, shuffle.shuffleHandle());
    }

    /** Returns an RDD with one partition for each list of work. Spark makes lost blocks again for it. */
    <T> RDD<T> tasks(List<List<T>> work) {
        return new ListRdd<>(
                spark,
                Stream.<Dependency<?>>concat(otherShuffles.stream(), shuffles.stream())
                        .toList(),
                work);
    }

    Shuffles readers() {
        return new Shuffles(Map.copyOf(handleByRound));
    }

    int lastRound() {
        return handleByRound.lastKey();
    }

    /** Removes all that has been written, so that the first round can be written again. */
    void clear() {
        close();
        shuffles.clear();
        handleByRound.clear();
    }

    /** Removes the blocks in the background. */
    @Override
    public void close() {
        runner.removeShuffles(
                shuffles.stream().map(ShuffleDependency::shuffleId).toList());
    }
}
