package io.evenjoin.spark.band;

import io.evenjoin.core.batch.NanoBytes;
import io.evenjoin.core.batch.SortedLongs;
import io.evenjoin.spark.shim.NanoTimes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.apache.spark.sql.types.Decimal;

/** The arithmetic of a band's values, which generated code calls. None of it throws. */
public final class BandValues {
    private static final long MAX_EXACT_MICROS = ((1L << 62) - (1L << 57)) / NanoBytes.NANOS_PER_MICRO;

    private BandValues() {}

    /** The number that Spark holds for an integer, a date, a timestamp or an interval. */
    public static long of(long value) {
        return value;
    }

    public static long rank(double value) {
        return SortedLongs.rank(value);
    }

    /** See {@link Splitters}. */
    public static long rankOnScale(RankScale scale, byte[] value) {
        return scale.rank(value);
    }

    /**
     * Ranks a time in nanoseconds. From 1829 to 2111 the rank is twice their number. Further out it is odd, and counts
     * steps of 128 microseconds.
     */
    public static long rankOfTime(Object time) {
        long micros = NanoTimes.micros(time);
        if (-MAX_EXACT_MICROS <= micros && micros < MAX_EXACT_MICROS) {
            return 2 * (micros * NanoBytes.NANOS_PER_MICRO + NanoTimes.nanos(time));
        }
        return Long.signum(micros) * 2L * MAX_EXACT_MICROS * NanoBytes.NANOS_PER_MICRO + 2 * (micros >> 7) + 1;
    }

    /** The least rank of any greater value. */
    public static long firstAbove(long rank) {
        return rank | 1;
    }

    /** The greatest rank of any lesser value. */
    public static long lastBelow(long rank) {
        return (rank - 1) | 1;
    }

    /** The unscaled value, which must fit a long. */
    public static long unscaled(Decimal value, int scale) {
        return value.scale() == scale
                ? value.toUnscaledLong()
                : rescaled(value.toJavaBigDecimal(), scale).longValue();
    }

    /** Bytes that sort as decimals do, if those are all given the same scale. */
    public static byte[] sortable(Decimal value, int scale) {
        return sortable(rescaled(value.toJavaBigDecimal(), scale));
    }

    /** The same for a sum, which cannot overflow. */
    public static byte[] sortableSum(Decimal value, BigDecimal added, int scale) {
        return sortable(rescaled(value.toJavaBigDecimal().add(added), scale));
    }

    /** The first byte has the sign and the length. */
    private static byte[] sortable(BigInteger number) {
        byte[] digits = number.toByteArray();
        byte[] bytes = new byte[1 + digits.length];
        bytes[0] = (byte) (Byte.MIN_VALUE + (number.signum() < 0 ? -digits.length : digits.length));
        System.arraycopy(digits, 0, bytes, 1, digits.length);
        return bytes;
    }

    private static BigInteger rescaled(BigDecimal value, int scale) {
        return value.setScale(scale, RoundingMode.HALF_UP).unscaledValue();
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
