package io.evenjoin.spark.run;

import io.evenjoin.spark.rows.Frozen;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.apache.spark.SimpleFutureAction;

/** A stage whose tasks each return one value. Of two for one task, the first wins. */
final class CollectingStage<T> implements Stage {
    private final MappedRdd<?, T> tasks;
    private final AtomicReferenceArray<Frozen<T>> results;

    CollectingStage(MappedRdd<?, T> tasks, int count) {
        this.tasks = tasks;
        results = new AtomicReferenceArray<>(count);
    }

    @Override
    public MappedRdd<?, T> tasks() {
        return tasks;
    }

    @Override
    public List<Integer> unfinished() {
        return IntStream.range(0, results.length())
                .filter(task -> results.get(task) == null)
                .boxed()
                .toList();
    }

    @Override
    public SimpleFutureAction<?> submitUnfinished() {
        return tasks.submit(unfinished(), this::accept);
    }

    @Override
    public boolean allowsBackups() {
        return true;
    }

    @Override
    public SimpleFutureAction<?> submitBackups(List<Integer> some, MappedRdd.Locations locations) {
        MappedRdd<T, T> elsewhere = new MappedRdd<>(tasks, (values, context) -> values);
        elsewhere.placeBy(locations);
        return elsewhere.submit(some, this::accept);
    }

    List<T> results() {
        return IntStream.range(0, results.length())
                .mapToObj(task -> results.get(task).thaw())
                .toList();
    }

    private void accept(int task, Frozen<T> result) {
        results.compareAndSet(task, null, result);
    }
}
