package io.evenjoin.spark.shim;

import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ShuffleMapStage;
import org.apache.spark.util.AccumulatorV2;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** What an accumulator needs to follow the map tasks of a shuffle of Spark's. */
public final class MapTaskReports {
    private MapTaskReports() {}

    /** Unlike the public method, it also counts the attempts that fail. */
    public static void register(AccumulatorV2<?, ?> reports, SparkContext spark) {
        reports.register(spark, Option.empty(), /* countFailedValues= */ true);
    }

    /** The shuffle that a stage writes. Call it only in the scheduler's thread, which merges the accumulators. */
    public static Optional<ShuffleDependency<?, ?, ?>> shuffleOf(SparkContext spark, int stage) {
        var found = spark.dagScheduler().stageIdToStage().get(stage);
        return found.isDefined() && found.get() instanceof ShuffleMapStage map
                ? Optional.of(map.shuffleDep())
                : Optional.empty();
    }

    /** Whether the shuffle has lost an output, or one that its map tasks read has. Either can make those run twice. */
    public static boolean hasLoss(ShuffleDependency<?, ?, ?> shuffle) {
        RDD<?> last = shuffle.rdd();
        return !MapOutputs.lost(shuffle).isEmpty()
                || Stream.concat(Stream.of(last), CollectionConverters.asJava(last.getNarrowAncestors()).stream())
                        .flatMap(rdd -> CollectionConverters.asJava(rdd.dependencies()).stream())
                        .anyMatch(input -> input instanceof ShuffleDependency<?, ?, ?> read
                                && !MapOutputs.lost(read).isEmpty());
    }
}
