package io.evenjoin.spark.execution.profile;

import io.evenjoin.core.profile.ExactKeyCounts;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.JavaSerialized;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.rdd.RDD;
import scala.Tuple2;
import scala.reflect.ClassTag;

/** Merges the results of scan tasks on the executors, where those of thousands would be too much for the driver. */
final class MergeShuffle {
    private static final int MAX_KEY_COUNT_MERGES = 16;

    /** Gets the parts in any order. */
    interface Merge<T, R> extends Serializable {
        R of(Iterator<T> parts);
    }

    private MergeShuffle() {}

    /** Each task has over a megabyte of key counts. */
    static ExactKeyCounts sum(StageRunner runner, RDD<ExactKeyCounts> byTask, List<TaskCost> costs) {
        int merges = Math.min(MAX_KEY_COUNT_MERGES, costs.size() / MAX_KEY_COUNT_MERGES + 1);
        RDD<List<ExactKeyCounts>> parts = new MappedRdd<>(byTask, (counts, task) -> Iterators.map(counts, List::of));
        return ExactKeyCounts.merge(run(runner, "count", parts, costs, merges, all -> ExactKeyCounts.merge(() -> all)));
    }

    /**
     * Returns the result of each merge.
     *
     * @param byTask one list for each task: a part for each merge in turn, or a single part that any merge may take
     */
    @SuppressWarnings("unchecked")
    static <T extends Serializable, R> List<R> run(
            StageRunner runner,
            String stage,
            RDD<List<T>> byTask,
            List<TaskCost> costs,
            int merges,
            Merge<T, R> merge) {
        // As bytes, because a site's serializer may be Kryo, which cannot write a Java record.
        RDD<Tuple2<Integer, byte[]>> records = new MappedRdd<>(
                byTask,
                (lists, task) -> Iterators.flatMap(
                        lists,
                        parts -> IntStream.range(0, parts.size())
                                .mapToObj(part -> new Tuple2<>(
                                        parts.size() == 1 ? task.partitionId() : part,
                                        new JavaSerialized<>(parts.get(part)).bytes()))
                                .iterator()));
        AtomicReference<RDD<Tuple2<Integer, byte[]>>> shuffled = new AtomicReference<>();
        runner.shuffle(stage, records, costs, placed -> {
            shuffled.set(JavaPairRDD.fromRDD(placed, ClassTag.apply(Integer.class), ClassTag.apply(byte[].class))
                    .partitionBy(new HashPartitioner(merges))
                    .rdd());
            return (ShuffleDependency<?, ?, ?>) shuffled.get().dependencies().head();
        });
        RDD<R> merged = new MappedRdd<>(
                shuffled.get(),
                (parts, task) -> List.of(
                                merge.of(Iterators.map(parts, part -> (T) JavaSerialized.deserialize(part._2()))))
                        .iterator());
        return runner.collect(stage, merged, Collections.nCopies(merges, new TaskCost(1, 0, List.of())));
    }
}
