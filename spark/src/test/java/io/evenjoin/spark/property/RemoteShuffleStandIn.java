package io.evenjoin.spark.property;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.core.shuffle.Frame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.SparkConf;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.ShuffleHandle;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.shuffle.ShuffleReader;
import org.apache.spark.shuffle.ShuffleWriteMetricsReporter;
import org.apache.spark.shuffle.ShuffleWriter;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import org.apache.spark.sql.catalyst.InternalRow;
import scala.Product2;
import scala.Tuple2;

/**
 * Spark's shuffle with the rules of remote services. Like Uniffle, it refuses a writer whose attempt number has reached
 * the limit on failures. Like Celeborn, it keeps no order, and refuses ranges of mappers that overlap without being equal.
 */
public final class RemoteShuffleStandIn extends SortShuffleManager {
    /** The closed ranges of mappers that were read, by shuffle and partition. */
    static final Map<List<Integer>, Set<Range>> RANGES = new ConcurrentHashMap<>();

    /** Makes the next read of frames with rows lose one of them. */
    static final AtomicBoolean DROPS_A_FRAME = new AtomicBoolean();

    private final int maxFailures;

    record Range(int from, int to) {
        boolean conflictsWith(Range other) {
            return !equals(other) && from < other.to && other.from < to;
        }
    }

    public RemoteShuffleStandIn(SparkConf conf) {
        super(conf);
        maxFailures = conf.getInt("spark.task.maxFailures", 4);
    }

    @Override
    public <K, V> ShuffleWriter<K, V> getWriter(
            ShuffleHandle shuffle, long map, TaskContext task, ShuffleWriteMetricsReporter metrics) {
        if (task.attemptNumber() >= maxFailures) {
            throw new IllegalStateException("No block id has room for the attempt number " + task.attemptNumber());
        }
        return super.getWriter(shuffle, map, task, metrics);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <K, C> ShuffleReader<K, C> getReader(
            ShuffleHandle shuffle,
            int fromMap,
            int toMap,
            int from,
            int to,
            TaskContext task,
            ShuffleReadMetricsReporter metrics) {
        if (toMap != Integer.MAX_VALUE) {
            Range range = new Range(fromMap, toMap);
            Set<Range> read =
                    RANGES.computeIfAbsent(List.of(shuffle.shuffleId(), from), any -> ConcurrentHashMap.newKeySet());
            read.add(range);
            if (read.stream().anyMatch(range::conflictsWith)) {
                throw new IllegalStateException(range + " overlaps one of " + read);
            }
        }
        return () -> {
            List<Product2<K, C>> records = new ArrayList<>();
            asJava(super.<K, C>getReader(shuffle, fromMap, toMap, from, to, task, metrics)
                            .read())
                    .forEachRemaining(next -> records.add(new Tuple2<>(
                            next._1(), next._2() instanceof InternalRow row ? (C) row.copy() : next._2())));
            records.removeIf(
                    next -> next._2() instanceof Frame frame && !frame.endsBlock() && DROPS_A_FRAME.getAndSet(false));
            Collections.shuffle(records);
            return asScala(records.iterator());
        };
    }
}
