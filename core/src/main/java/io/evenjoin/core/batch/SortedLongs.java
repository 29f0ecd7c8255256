package io.evenjoin.core.batch;

/** Binary search that says where a run of equal values begins and ends, which the JDK's does not. */
public final class SortedLongs {
    private SortedLongs() {}

    /**
     * How many of the first {@code count} values are below this one. It has no branch on them, which would be
     * mispredicted.
     */
    public static int below(long[] sorted, int count, long value) {
        int low = 0;
        int left = count;
        for (; left > 1; left -= left / 2) {
            low += (left / 2) & -isLess(sorted[low + left / 2 - 1], value);
        }
        return left == 0 ? 0 : low + isLess(sorted[low], value);
    }

    /** Returns 1 if a is less than b and otherwise 0, as the sign of their difference corrected for its overflow. */
    public static int isLess(long a, long b) {
        long difference = a - b;
        return (int) ((difference ^ ((a ^ b) & (difference ^ a))) >>> (Long.SIZE - 1));
    }

    /** Returns a long that sorts as SQL sorts doubles: the two zeros equal, and all NaNs equal and greatest. */
    public static long rank(double value) {
        long bits = Double.doubleToLongBits(value + 0.0);
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    /** How many of the first {@code count} values are below this one or equal to it. */
    public static int atMost(long[] sorted, int count, long value) {
        return value == Long.MAX_VALUE ? count : below(sorted, count, value + 1);
    }
}
