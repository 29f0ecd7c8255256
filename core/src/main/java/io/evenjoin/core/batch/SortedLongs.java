package io.evenjoin.core.batch;

/** Binary search that says where a run of equal values begins and ends, which the JDK's does not. */
public final class SortedLongs {
    private SortedLongs() {}

    /** How many of the first {@code count} values are below this one. */
    public static int below(long[] sorted, int count, long value) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** How many of the first {@code count} values are below this one or equal to it. */
    public static int atMost(long[] sorted, int count, long value) {
        return value == Long.MAX_VALUE ? count : below(sorted, count, value + 1);
    }
}
