package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.RowStats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tiles that one worker joins one after another. */
public record Task(List<TilePlan> tiles, TaskCost demand) {
    /** A parcel from another machine takes about a millisecond, however few rows it has. */
    private static final int MAX_PACKED_PARCELS = 1024;

    public static Task of(TilePlan tile, double pairs, List<String> holders) {
        return of(tile, RowStats.output(tile.fetch().expected(), pairs), holders);
    }

    public static Task of(TilePlan tile, Volume output, List<String> holders) {
        Fetch fetch = tile.fetch();
        return new Task(
                List.of(tile),
                new TaskCost(fetch.rows(), output.rows(), (double) fetch.bytes() + output.bytes(), holders));
    }

    /** For a tile that may emit nothing of this. */
    static Task ofGuessed(TilePlan tile, Volume output, List<String> holders) {
        TaskCost guess = of(tile, output, holders).demand();
        return new Task(
                List.of(tile),
                new TaskCost(
                        guess.rows(), guess.pairs(), guess.bytes(), tile.fetch().volume(), holders));
    }

    /** Merges light tasks that want the same worker, since each task costs a launch and a file. */
    public static List<Task> pack(List<Task> tasks, TaskLimits limits) {
        List<Task> packed = new ArrayList<>();
        Map<List<String>, Task> open = new LinkedHashMap<>();
        for (Task task : tasks.stream()
                .sorted(Comparator.comparingDouble(each -> -each.demand().load()))
                .toList()) {
            Task earlier = open.remove(task.demand().holders());
            Task merged = earlier == null ? task : earlier.plus(task);
            boolean fits = merged.demand.rows() <= limits.taskRows()
                    && merged.demand.pairs() <= limits.taskPairs()
                    && merged.demand.bytes()
                            <= TaskLimits.TOLERATED_WIDTH * limits.taskLoad().bytes()
                    && merged.parcels() <= MAX_PACKED_PARCELS;
            if (earlier != null && !fits) {
                packed.add(earlier);
            }
            open.put(task.demand().holders(), fits ? merged : task);
        }
        packed.addAll(open.values());
        return packed;
    }

    /**
     * The hot tasks, then the buckets; but each product that may run anywhere takes a bucket along. Readers split a
     * result by its bytes, of which a product has hardly any, so a few of them would get all the products' files.
     */
    public static List<Task> blend(List<Task> hot, List<Task> buckets) {
        List<Task> blended = new ArrayList<>();
        Iterator<Task> rest = buckets.iterator();
        for (Task task : hot) {
            boolean takesBucket =
                    task.demand.isProduct() && task.demand.holders().isEmpty() && rest.hasNext();
            blended.add(takesBucket ? task.plus(rest.next()) : task);
        }
        rest.forEachRemaining(blended::add);
        return blended;
    }

    private int parcels() {
        return tiles.stream().mapToInt(tile -> tile.fetch().parcels()).sum();
    }

    private Task plus(Task other) {
        List<TilePlan> both = new ArrayList<>(tiles);
        both.addAll(other.tiles);
        return new Task(both, demand.plus(other.demand));
    }
}
