package io.evenjoin.spark.execution.profile;

import io.evenjoin.core.profile.ExactKeyCounts;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shuffle.Exchange;
import io.evenjoin.spark.shuffle.Messages;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;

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
        RDD<Frame> frames = new MappedRdd<>(byTask, (lists, task) -> {
            List<T> parts = lists.next();
            // Every mapper must write to every partition, so a merge that it has no part for gets a null.
            IntFunction<T> partFor = index ->
                    parts.size() > 1 ? parts.get(index) : index == task.partitionId() % merges ? parts.get(0) : null;
            return IntStream.range(0, merges)
                    .mapToObj(index -> Messages.ofValue(index, partFor.apply(index), task))
                    .iterator();
        });
        Shuffle shuffle = Exchange.of(runner)
                .write(Exchange.Kind.MERGE, stage, frames, costs, merges)
                .await();
        RDD<R> merged = new MappedRdd<>(shuffle.partitions(0, merges), (own, task) -> {
            Iterator<T> parts = Iterators.flatMap(
                    own.next().iterator(),
                    frame -> Stream.ofNullable((T) Messages.valueOf(frame)).iterator());
            return List.of(merge.of(parts)).iterator();
        });
        try {
            return runner.collect(stage, merged, StageRunner.equalCosts(merges));
        } finally {
            shuffle.remove();
        }
    }
}
