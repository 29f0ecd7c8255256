package io.evenjoin.core.task;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import java.util.List;

/**
 * What a task is expected to add to a worker's load.
 *
 * @param rows the rows that it reads
 * @param pairs the rows that it emits
 * @param bytes the size of both, or zero if nothing is known of it
 * @param certain the part of all that which is no guess
 * @param locations the workers or hosts that have its rows on their own disks
 */
public record TaskCost(long rows, double pairs, double bytes, Volume certain, List<String> locations) {
    private static final int PRODUCT_RATIO = 4;

    /** Of a task that reads these rows, and emits none. */
    public TaskCost(Fetch fetch, List<String> locations) {
        this(fetch.rows(), 0, (double) fetch.bytes(), locations);
    }

    public TaskCost(long rows, double pairs, double bytes, List<String> locations) {
        this(rows, pairs, bytes, new Volume((double) rows + pairs, bytes), locations);
    }

    public TaskCost(long rows, double pairs, List<String> locations) {
        this(rows, pairs, 0, locations);
    }

    /** Of both tasks, where this one would run. */
    TaskCost plus(TaskCost other) {
        return new TaskCost(
                rows + other.rows, pairs + other.pairs, bytes + other.bytes, certain.plus(other.certain), locations);
    }

    public Volume volume() {
        return new Volume(load(), bytes);
    }

    public double load() {
        return (double) rows + pairs;
    }

    /** Whether its load is mostly pairs, which take far less time each than rows do. */
    public boolean isProduct() {
        return pairs > (double) PRODUCT_RATIO * (double) rows;
    }
}
