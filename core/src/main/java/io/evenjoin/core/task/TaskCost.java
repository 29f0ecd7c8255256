package io.evenjoin.core.task;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import java.io.Serializable;
import java.util.Collection;
import java.util.List;

/**
 * What a task is expected to add to a worker's load.
 *
 * @param rows the rows that it reads
 * @param pairs the rows that it emits, padded ones included
 * @param bytes the size of its input and output, or zero if that is unknown
 * @param certain the part of the load that is not a guess
 * @param locations the workers or hosts that have its input on their own disks
 */
public record TaskCost(long rows, double pairs, double bytes, Volume certain, List<String> locations)
        implements Serializable {
    private static final int PRODUCT_RATIO = 4;

    /** The cost of a task that reads these rows and emits none. */
    public TaskCost(Fetch fetch, List<String> locations) {
        this(fetch.rows(), 0, (double) fetch.bytes(), locations);
    }

    /** A cost of which all is certain. */
    public TaskCost(long rows, double pairs, double bytes, List<String> locations) {
        this(rows, pairs, bytes, new Volume((double) rows + pairs, bytes), locations);
    }

    /** A cost whose bytes are unknown. */
    public TaskCost(long rows, double pairs, List<String> locations) {
        this(rows, pairs, 0, locations);
    }

    /** Returns the cost of all these tasks together, with the first one's locations. */
    public static TaskCost sum(Collection<TaskCost> tasks) {
        return tasks.stream().reduce(TaskCost::plus).orElse(new TaskCost(0, 0, List.of()));
    }

    public TaskCost negated() {
        return new TaskCost(-rows, -pairs, -bytes, certain.times(-1), locations);
    }

    public TaskCost plus(TaskCost other) {
        return new TaskCost(
                rows + other.rows, pairs + other.pairs, bytes + other.bytes, certain.plus(other.certain), locations);
    }

    public Volume volume() {
        return new Volume(load(), bytes);
    }

    public double load() {
        return (double) rows + pairs;
    }

    /** Whether the load is mostly pairs, each of which takes far less time than a row that is read. */
    public boolean isProduct() {
        return pairs > (double) PRODUCT_RATIO * (double) rows;
    }
}
