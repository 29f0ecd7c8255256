package io.evenjoin.spark.stage;

import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.JavaSerialized;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.runtime.AbstractFunction1;
import scala.runtime.BoxedUnit;

/**
 * Collects the one value of each partition of an RDD, over as many Spark jobs as that takes. A task's first value wins.
 */
public final class TaskResults<T> {
    private static final long DEFAULT_LIMIT_BYTES = 1 << 30;

    private final RDD<T> tasks;
    private final Map<Integer, JavaSerialized<T>> results = new ConcurrentSkipListMap<>();

    public TaskResults(RDD<T> tasks) {
        this.tasks = tasks;
    }

    /** What Spark lets the tasks of one stage return in all, and no more than it does by default. */
    public static long limitBytes(SparkContext spark) {
        long limit = spark.getConf().getSizeAsBytes("spark.driver.maxResultSize", DEFAULT_LIMIT_BYTES);
        return limit > 0 ? Math.min(limit, DEFAULT_LIMIT_BYTES) : DEFAULT_LIMIT_BYTES;
    }

    /** Starts a job for the partitions that have no value yet. */
    public SimpleFutureAction<?> submitUnfinished() {
        List<Integer> unfinished = IntStream.range(0, tasks.getNumPartitions())
                .filter(task -> !results.containsKey(task))
                .boxed()
                .toList();
        return submit(tasks, unfinished, results::putIfAbsent);
    }

    /** Starts a job for all partitions. The consumer runs on the thread of Spark's scheduler. */
    static <T> SimpleFutureAction<?> submitAll(RDD<T> tasks, BiConsumer<Integer, JavaSerialized<T>> byPartition) {
        return submit(
                tasks, IntStream.range(0, tasks.getNumPartitions()).boxed().toList(), byPartition);
    }

    private static <T> SimpleFutureAction<?> submit(
            RDD<T> tasks, List<Integer> partitions, BiConsumer<Integer, JavaSerialized<T>> byPartition) {
        return tasks.context()
                .submitJob(
                        tasks,
                        new OnlyValue<T>(),
                        Expressions.<Object>seq(partitions),
                        (index, value) -> {
                            byPartition.accept(partitions.get((Integer) index), value);
                            return BoxedUnit.UNIT;
                        },
                        () -> BoxedUnit.UNIT);
    }

    public int finished() {
        return results.size();
    }

    /** The value of a partition that had none is null. */
    Map<Integer, T> byPartition() {
        Map<Integer, T> values = new HashMap<>();
        results.forEach((task, value) -> values.put(task, value.deserialize()));
        return values;
    }

    /** The values, in the order of the partitions. */
    public List<T> values() {
        return results.values().stream().map(JavaSerialized::deserialize).toList();
    }

    private static final class OnlyValue<T> extends AbstractFunction1<Iterator<T>, JavaSerialized<T>>
            implements Serializable {
        private static final long serialVersionUID = 1;

        @Override
        public JavaSerialized<T> apply(Iterator<T> values) {
            return new JavaSerialized<>(values.hasNext() ? values.next() : null);
        }
    }
}
