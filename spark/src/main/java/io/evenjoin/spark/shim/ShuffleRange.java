package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.core.shuffle.Fetch.Span;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.shuffle.ShuffleHandle;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockId;
import org.apache.spark.unsafe.Platform;
import scala.Product2;

/**
 * The shuffle blocks that a range of mappers wrote for one partition. The public API reads only whole partitions, and
 * has no way to report a damaged block. Adaptive query execution reads the same ranges for its skew joins.
 */
public final class ShuffleRange<V> {
    /** Spark too aims at five requests at a time. */
    private static final int OPEN_REQUESTS = 5;

    private final ShuffleHandle shuffle;
    private final int partition;
    private final Map<Integer, MapOutput> locationByMapper = new HashMap<>();
    private long bytes;
    private ShuffleReadMetricsReporter metrics;

    private record MapOutput(BlockManagerId executor, long mapId, long bytes) {}

    /** Asks the map output tracker where the blocks are, and fetches nothing yet. */
    public ShuffleRange(ShuffleHandle shuffle, int partition, int fromMapper, int toMapper) {
        this.shuffle = shuffle;
        this.partition = partition;
        asJava(SparkEnv.get()
                        .mapOutputTracker()
                        .getMapSizesByExecutorId(shuffle.shuffleId(), fromMapper, toMapper, partition, partition + 1))
                .forEachRemaining(executor -> asJava(executor._2()).forEach(block -> {
                    locationByMapper.put(
                            (Integer) block._3(),
                            new MapOutput(executor._1(), ((ShuffleBlockId) block._1()).mapId(), (Long) block._2()));
                    bytes += (Long) block._2();
                }));
    }

    /** The mappers whose block has any bytes, which does not mean that it has records. */
    public Set<Integer> mappers() {
        return Set.copyOf(locationByMapper.keySet());
    }

    /** Spark's estimate of the blocks' size. */
    public long bytes() {
        return bytes;
    }

    /** Spark's estimate of the size of one mapper's block. */
    public long bytes(int mapper) {
        return locationByMapper.get(mapper).bytes;
    }

    /**
     * Begins to fetch the first of these spans at once, and returns the records as they arrive.
     *
     * @param requests of the range's partition. They cover its blocks, and may cover others.
     */
    public Iterator<Product2<Integer, V>> read(List<Span> requests, TaskContext task) {
        metrics = task.taskMetrics().createTempShuffleReadMetrics();
        Queue<Span> unopened = new ArrayDeque<>(requests);
        Queue<Iterator<Product2<Integer, V>>> open = new ArrayDeque<>();
        Runnable openAhead = () -> {
            while (open.size() < OPEN_REQUESTS && !unopened.isEmpty()) {
                open.add(open(unopened.remove(), task));
            }
        };
        openAhead.run();
        return asJava(asScala(requests.iterator()).<Product2<Integer, V>>flatMap(next -> {
            openAhead.run();
            return asScala(open.remove());
        }));
    }

    private Iterator<Product2<Integer, V>> open(Span request, TaskContext task) {
        return asJava(SparkEnv.get()
                .shuffleManager()
                .<Integer, V>getReader(
                        shuffle, request.fromMapper(), request.toMapper(), partition, partition + 1, task, metrics)
                .read());
    }

    /** Adds to the task's count of records read, once {@link #read} has been called. */
    public void addRecordsRead(long records) {
        metrics.incRecordsRead(records);
    }

    /** Whether this says that blocks are lost or damaged. If it ends a task, Spark runs their mappers again. */
    public static boolean isFetchFailure(Exception failure) {
        return failure instanceof FetchFailedException;
    }

    /**
     * Fails the task with a fetch failure, so that Spark runs that mapper again. Spark also discards all the output of the
     * executor that is named, and may exclude it. So none is named for a block that a remote service has kept.
     */
    public void failFetch(int mapper, String message) {
        MapOutput location = locationByMapper.get(mapper);
        Platform.throwException(new FetchFailedException(
                MapStage.isShuffleRemote() ? null : location.executor,
                shuffle.shuffleId(),
                location.mapId,
                mapper,
                partition,
                message,
                null));
    }
}
