package io.evenjoin.core.spec;

import java.io.Serializable;

/**
 * Which products leave the join as their two sides' rows, and not as their pairs.
 *
 * @param minPairs the pairs of the smallest such product, or a negative number for none
 * @param aggregated whether they go to a partial aggregate, and not to a packed result
 */
public record Packing(long minPairs, boolean aggregated) implements Serializable {
    public static final Packing NONE = new Packing(-1);
    public static final Packing AGGREGATED = new Packing(0, true);

    /** Pairs are easier to read than chunks, so packing must at least halve the rows. */
    private static final int MIN_GAIN = 2;

    public Packing(long minPairs) {
        this(minPairs, false);
    }

    /** Whether the result is packed, so that a product's chunks need never meet in one task. */
    public boolean storesChunks() {
        return exists() && !aggregated;
    }

    public boolean exists() {
        return minPairs >= 0;
    }

    boolean pays(long leftRows, long rightRows) {
        double pairs = (double) leftRows * (double) rightRows;
        return exists() && pairs >= (double) minPairs && pairs > MIN_GAIN * ((double) leftRows + (double) rightRows);
    }
}
