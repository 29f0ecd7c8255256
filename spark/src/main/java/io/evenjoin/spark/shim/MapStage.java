package io.evenjoin.spark.shim;

import java.util.List;
import java.util.regex.Pattern;
import org.apache.spark.HashPartitioner;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.rdd.RDD;
import org.apache.spark.serializer.Serializer;
import org.apache.spark.shuffle.ShuffleWriteProcessor;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import scala.Option;
import scala.Product2;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * The map side of a shuffle. The public API runs it only as the parent of a stage that reads it. We plan that stage
 * from the mappers' counts, so they must run first, as under adaptive query execution.
 */
public final class MapStage {
    private static final Pattern ON_WORKERS = Pattern.compile(".*sort|.*\\.(Sort|Resilient)ShuffleManager");

    private MapStage() {}

    /**
     * A shuffle that neither sorts nor combines. Each record's key is its partition: a small integer hashes to itself.
     */
    @SuppressWarnings("unchecked")
    public static <V> ShuffleDependency<Integer, V, V> shuffle(
            RDD<Product2<Integer, V>> records, int partitions, Serializer serializer) {
        ClassTag<?> any = ClassTag.AnyRef();
        return new ShuffleDependency<>(
                records,
                new HashPartitioner(partitions),
                serializer,
                Option.empty(),
                Option.empty(),
                false,
                new ShuffleWriteProcessor(),
                (ClassTag<Integer>) any,
                (ClassTag<V>) any,
                (ClassTag<V>) any);
    }

    /** Returns how many mappers have their output in place. */
    public static int finished(ShuffleDependency<?, ?, ?> shuffle) {
        return tracker(shuffle).getNumAvailableOutputs(shuffle.shuffleId());
    }

    /** Returns the host that has a mapper's output, unless it is lost. */
    public static List<String> hosts(ShuffleDependency<?, ?, ?> shuffle, int mapper) {
        return CollectionConverters.asJava(tracker(shuffle).getMapLocation(shuffle, mapper, mapper + 1));
    }

    /**
     * Whether such a shuffle's writer is known to serialise each record before it asks for the next, as Spark's own do.
     */
    public static boolean serializesAtOnce() {
        return SparkEnv.get().shuffleManager() instanceof SortShuffleManager;
    }

    /** Any other shuffle manager than Spark's and the plugin's may belong to a remote shuffle service. */
    public static boolean isShuffleRemote() {
        return !isOnWorkers(SparkEnv.get());
    }

    public static boolean keepsShuffleOnWorkers(SparkContext spark) {
        return isOnWorkers(spark.env());
    }

    private static boolean isOnWorkers(SparkEnv env) {
        return ON_WORKERS
                .matcher(env.conf().get("spark.shuffle.manager", "sort"))
                .matches();
    }

    /** Starts a job for the mappers whose output is missing. */
    public static SimpleFutureAction<?> submit(ShuffleDependency<?, ?, ?> shuffle) {
        return shuffle.rdd().context().submitMapStage(shuffle);
    }

    private static MapOutputTrackerMaster tracker(ShuffleDependency<?, ?, ?> shuffle) {
        return (MapOutputTrackerMaster) shuffle.rdd().context().env().mapOutputTracker();
    }
}
