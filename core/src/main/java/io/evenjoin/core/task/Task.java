package io.evenjoin.core.task;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.RowStats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One task of a join stage: units that a worker joins one after another, and their expected cost. */
public record Task(List<WorkUnit> units, TaskCost cost) {
    /** The most shuffle blocks in a merged task. A remote block takes about a millisecond, however few rows it has. */
    private static final int MAX_MERGED_BLOCKS = 1024;

    public static Task of(WorkUnit unit, double pairs, List<String> locations) {
        return of(unit, RowStats.output(unit.fetch().expected(), pairs), locations);
    }

    public static Task of(WorkUnit unit, Volume output, List<String> locations) {
        Fetch fetch = unit.fetch();
        return new Task(
                List.of(unit),
                new TaskCost(fetch.rows(), output.rows(), (double) fetch.bytes() + output.bytes(), locations));
    }

    /** Returns a task whose output is a guess, so that only its input is certain. */
    public static Task ofGuessed(WorkUnit unit, Volume output, List<String> locations) {
        TaskCost guess = of(unit, output, locations).cost();
        return new Task(
                List.of(unit),
                new TaskCost(
                        guess.rows(), guess.pairs(), guess.bytes(), unit.fetch().volume(), locations));
    }

    /** Merges small tasks that prefer the same workers, because each task costs a launch and a file. */
    public static List<Task> merge(List<Task> tasks, TaskLimits limits) {
        List<Task> result = new ArrayList<>();
        Map<List<String>, Task> open = new LinkedHashMap<>();
        for (Task task : tasks.stream()
                .sorted(Comparator.comparingDouble(each -> -each.cost().load()))
                .toList()) {
            Task earlier = open.remove(task.cost().locations());
            Task merged = earlier == null ? task : earlier.plus(task);
            boolean fits = merged.cost.rows() <= limits.taskRows()
                    && merged.cost.pairs() <= limits.taskPairs()
                    && merged.cost.bytes()
                            <= TaskLimits.TOLERATED_WIDTH * limits.taskLoad().bytes()
                    && merged.blocks() <= MAX_MERGED_BLOCKS;
            if (earlier != null && !fits) {
                result.add(earlier);
            }
            open.put(task.cost().locations(), fits ? merged : task);
        }
        result.addAll(open.values());
        return result;
    }

    /**
     * Returns the hot keys' tasks, then the buckets, with a bucket merged into each product that may run anywhere.
     * Readers split a result by its bytes, of which a product has hardly any, so a few readers would otherwise get all
     * the products' files.
     */
    public static List<Task> blend(List<Task> hot, List<Task> buckets) {
        List<Task> blended = new ArrayList<>();
        Iterator<Task> rest = buckets.iterator();
        for (Task task : hot) {
            boolean takesBucket = task.cost.isProduct() && task.cost.locations().isEmpty() && rest.hasNext();
            blended.add(takesBucket ? task.plus(rest.next()) : task);
        }
        rest.forEachRemaining(blended::add);
        return blended;
    }

    private int blocks() {
        return units.stream().mapToInt(unit -> unit.fetch().blocks()).sum();
    }

    private Task plus(Task other) {
        List<WorkUnit> both = new ArrayList<>(units);
        both.addAll(other.units);
        return new Task(both, cost.plus(other.cost));
    }
}
