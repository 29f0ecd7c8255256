package io.evenjoin.spark.band;

import io.evenjoin.core.batch.SortedLongs;

/** The arithmetic of a band's values, which generated code calls. None of it throws. */
public final class BandValues {
    private BandValues() {}

    /** The number that Spark holds for an integer, a date, a timestamp or an interval. */
    public static long of(long value) {
        return value;
    }

    public static long rank(double value) {
        return SortedLongs.rank(value);
    }

    /** The sum, or the nearest long if it overflows. */
    public static long plus(long a, long b) {
        long sum = a + b;
        return ((a ^ sum) & (b ^ sum)) >= 0 ? sum : a < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    /** The difference, or the nearest long if it overflows. */
    public static long minus(long a, long b) {
        long difference = a - b;
        return ((a ^ b) & (a ^ difference)) >= 0 ? difference : a < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    /** The rank of a double that is at least the exact sum. */
    public static long rankAbove(double a, double b) {
        return rank(Math.nextUp(a + b));
    }

    /** The rank of a double that is at most the exact sum. */
    public static long rankBelow(double a, double b) {
        return rank(Math.nextDown(a + b));
    }
}
