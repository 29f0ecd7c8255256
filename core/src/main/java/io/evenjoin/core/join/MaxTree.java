package io.evenjoin.core.join;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * A segment tree of maxima, which finds the next value above a bound in logarithmic time. {@link BandWindows} uses it
 * to skip rows that fail a band's second bound. A leaf stands for several values, to keep the tree small.
 *
 * <pre>
 *                 9                 from the second leaf on, above 5:
 *           9           7           up from 2, across to 7, down to the last leaf
 *        9     2     3     7
 * </pre>
 */
final class MaxTree {
    static final int LEAF_VALUES = 16;

    private final int leaves;
    /** Node {@code n} has the children {@code 2n} and {@code 2n + 1}. */
    private final long[] maxima;

    MaxTree(int count, IntToLongFunction values) {
        leaves = 2 * Integer.highestOneBit(count / LEAF_VALUES + 1);
        maxima = new long[2 * leaves];
        Arrays.fill(maxima, Long.MIN_VALUE);
        for (int i = 0; i < count; i++) {
            int leaf = leaves + i / LEAF_VALUES;
            maxima[leaf] = Math.max(maxima[leaf], values.applyAsLong(i));
        }
        for (int node = leaves - 1; node > 0; node--) {
            maxima[node] = Math.max(maxima[2 * node], maxima[2 * node + 1]);
        }
    }

    /**
     * Returns the start of the first leaf that has a value above this one, searching from the leaf of {@code from}; or
     * an index past the end.
     */
    int nextLeafAbove(int from, long value) {
        int node = leaves + from / LEAF_VALUES;
        while (maxima[node] <= value) {
            if (Integer.bitCount(node + 1) == 1) {
                return Integer.MAX_VALUE;
            }
            node = (node + 1) >>> Integer.numberOfTrailingZeros(node + 1);
        }
        while (node < leaves) {
            node = maxima[2 * node] > value ? 2 * node : 2 * node + 1;
        }
        return (node - leaves) * LEAF_VALUES;
    }
}
