package io.evenjoin.spark.aggregate;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.apache.spark.sql.types.Decimal;

/**
 * Arithmetic on 128-bit integers, held as a high and a low long, that wraps on overflow. Called
 * from Spark's generated code.
 */
public final class Int128 {
    /** Above any decimal, and safely below 2^127. */
    private static final double MAX_MAGNITUDE = 1.5e38;

    private Int128() {}

    /** The high half of {@code sum + each * weight}, for a weight that is not negative. */
    public static long highOfSum(long sumHigh, long sumLow, long termHigh, long termLow, long weight) {
        long productHigh = termHigh * weight + Math.multiplyHigh(termLow, weight) + (termLow >> 63 & weight);
        long carry = Long.compareUnsigned(sumLow + termLow * weight, sumLow) < 0 ? 1 : 0;
        return sumHigh + productHigh + carry;
    }

    public static long high(Decimal value) {
        return value.toJavaBigDecimal().unscaledValue().shiftRight(Long.SIZE).longValue();
    }

    public static long low(Decimal value) {
        return value.toJavaBigDecimal().unscaledValue().longValue();
    }

    /**
     * Whether the sum fits a long. {@code approximate} is the same sum as a double, which shows whether
     * it has wrapped.
     */
    public static boolean isLong(long high, long low, double approximate) {
        return high == low >> 63 && Math.abs(approximate) < MAX_MAGNITUDE;
    }

    /** The sum as a decimal, or null if it does not fit. */
    public static Decimal toDecimal(long high, long low, double approximate, int precision, int scale) {
        byte[] bytes =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        BigDecimal value = new BigDecimal(new BigInteger(bytes), scale);
        boolean fits = Math.abs(approximate) < MAX_MAGNITUDE && value.precision() <= precision;
        return fits ? Decimal.apply(value, precision, scale) : null;
    }
}
