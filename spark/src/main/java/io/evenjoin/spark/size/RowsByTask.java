package io.evenjoin.spark.size;

import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.util.AccumulatorV2;

/** The most rows that any attempt of each task has made. Reruns and repeated reports never make the total too high. */
final class RowsByTask extends AccumulatorV2<RowsByTask.Count, RowsByTask> {
    private static final long serialVersionUID = 1;

    private final ConcurrentHashMap<Integer, Long> rows = new ConcurrentHashMap<>();

    record Count(int task, long rows) {}

    long total() {
        return rows.values().stream().reduce(0L, Math::addExact);
    }

    @Override
    public void add(Count count) {
        rows.merge(count.task(), count.rows(), Math::max);
    }

    @Override
    public void merge(AccumulatorV2<Count, RowsByTask> other) {
        other.value().rows.forEach((task, made) -> add(new Count(task, made)));
    }

    @Override
    public RowsByTask value() {
        return this;
    }

    @Override
    public RowsByTask copy() {
        RowsByTask copy = new RowsByTask();
        copy.merge(this);
        return copy;
    }

    @Override
    public boolean isZero() {
        return rows.isEmpty();
    }

    @Override
    public void reset() {
        rows.clear();
    }

    @Override
    public String toString() {
        return total() + " rows";
    }
}
