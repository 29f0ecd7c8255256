package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.shim.TaskCounters;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.shuffle.ShuffleHandle;
import org.apache.spark.sql.internal.SQLConf;
import scala.Product2;
import scala.Tuple2;

/** The shuffles of a join's rounds so far, as its tasks read them. That of a round's matches has its number negated. */
public record Shuffles(Map<Integer, ShuffleHandle> byRound) implements Serializable {

    public static ShuffleDependency<Integer, Frame, Frame> of(RDD<Product2<Integer, Frame>> frames, int partitions) {
        ShuffleCompression compression = ShuffleCompression.of(frames.context(), SQLConf.get());
        return MapStage.shuffle(frames, partitions, new FrameSerializer(compression));
    }

    /** Spark counts a frame as one record. Its other rows are added, here and in {@link ShuffleBlockReader}. */
    public static Product2<Integer, Frame> record(Frame frame, TaskContext context) {
        TaskCounters.addShuffledRows(context, frame.header().rows() - 1L);
        return new Tuple2<>(frame.header().partition(), frame);
    }

    /** Returns a reader of these fetches, in this order. */
    public ShuffleBlockReader read(List<Fetch> fetches, TaskContext context) {
        return new ShuffleBlockReader(byRound, fetches, context);
    }
}
