package io.evenjoin.core.spec;

import java.io.Serializable;

/** Which products are stored as their two sides' rows, and not as their pairs. */
public record Packing(long minPairs) implements Serializable {
    public static final Packing NONE = new Packing(-1);

    /** Pairs are easier to read than chunks, so packing must at least halve the rows. */
    private static final int MIN_GAIN = 2;

    public boolean exists() {
        return minPairs >= 0;
    }

    boolean pays(long leftRows, long rightRows) {
        double pairs = (double) leftRows * (double) rightRows;
        return exists() && pairs >= (double) minPairs && pairs > MIN_GAIN * ((double) leftRows + (double) rightRows);
    }
}
