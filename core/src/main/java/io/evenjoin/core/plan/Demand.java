package io.evenjoin.core.plan;

import java.util.List;

/**
 * What a task is expected to add to a worker's load.
 *
 * @param rows the rows that it reads
 * @param pairs the rows that it emits
 * @param holders the workers or hosts that have its rows on their own disks
 */
public record Demand(long rows, double pairs, List<String> holders) {
    private static final int PRODUCT_RATIO = 4;

    public double load() {
        return (double) rows + pairs;
    }

    /** Whether its load is mostly pairs, which take far less time each than rows do. */
    public boolean isProduct() {
        return pairs > (double) PRODUCT_RATIO * (double) rows;
    }
}
