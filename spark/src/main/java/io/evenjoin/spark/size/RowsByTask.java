package io.evenjoin.spark.size;

import io.evenjoin.spark.stage.ClaimedUnits;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.util.AccumulatorV2;

/**
 * The most rows that any attempt of each task has made. Reruns and repeated reports never make the total too high.
 * Stages are not added up, because one may make the rows of another's lost attempts again.
 */
final class RowsByTask extends AccumulatorV2<RowsByTask.Count, RowsByTask> {
    private static final long serialVersionUID = 1;

    private final ConcurrentHashMap<Task, Long> rows = new ConcurrentHashMap<>();

    record Task(int stage, int partition) implements Serializable {
        /** A claimed unit may run again in any task, so it is counted as a task of its own. */
        static Task ofUnit(ClaimedUnits units) {
            return new Task(-units.stage(), units.current());
        }
    }

    record Count(Task task, long rows) {}

    long total() {
        Map<Integer, Long> byStage = new HashMap<>();
        rows.forEach((task, made) -> byStage.merge(task.stage(), made, Math::addExact));
        return byStage.values().stream().reduce(0L, Math::max);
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
