package io.evenjoin.spark.plan;

import static io.evenjoin.spark.plan.Dyadic.FRACTION_BITS;

import java.math.BigInteger;
import org.apache.spark.sql.catalyst.util.ArrayData;

/**
 * Adds doubles that have one {@link #unit}, or products of such doubles, in a few longs and without rounding. Each is a whole
 * number of units, of two digits. See journal/sums-of-fixed-width.md.
 */
public final class FixedPointSum {
    private static final int DIGIT_BITS = 62;
    private static final long BASE = 1L << DIGIT_BITS;
    private static final int EXPONENTS_PER_UNIT = 2 * DIGIT_BITS - FRACTION_BITS;

    /** So one unit serves from 1.5e-8 to 7e13. */
    private static final int LEAST_USUAL_EXPONENT = -26;

    private static final double USUAL_UNIT = Math.scalb(1.0, LEAST_USUAL_EXPONENT - FRACTION_BITS);

    /** The digits, from the lowest. The last has the sign, and room for 2^63 terms. Generated code loads and reads them. */
    public final long[] state;

    /** The digits that {@link #addTerm} adds, or the state of another sum. */
    public final long[] term;

    private long sign = 1;
    private int length;

    public FixedPointSum(int width) {
        state = new long[width];
        term = new long[width];
    }

    static int width(int factors) {
        return 2 * factors + 1;
    }

    /** One of 30 powers of two. An infinity or a NaN is its own unit, and its digits mean nothing. */
    public static double unit(double value) {
        int steps = value == 0 ? 0 : Math.floorDiv(Math.getExponent(value) - LEAST_USUAL_EXPONENT, EXPONENTS_PER_UNIT);
        if (steps == 0) {
            return USUAL_UNIT;
        }
        return Double.isFinite(value)
                ? Math.max(Math.scalb(USUAL_UNIT, steps * EXPONENTS_PER_UNIT), Double.MIN_VALUE)
                : value;
    }

    public static long digit(FixedPointSum sum, int index) {
        return sum.state[index];
    }

    static BigInteger units(ArrayData state) {
        BigInteger units = BigInteger.ZERO;
        for (int i = state.numElements() - 1; i >= 0; i--) {
            units = units.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(state.getLong(i)));
        }
        return units;
    }

    /** Every term of one sum has the same number of factors. */
    public void setTerm(double value) {
        double units = Math.abs(value) / unit(value);
        term[0] = lowDigit(units);
        term[1] = highDigit(units);
        length = 2;
        sign = signOf(value);
    }

    public void multiplyTerm(double value) {
        double units = Math.abs(value) / unit(value);
        long low = lowDigit(units);
        long high = highDigit(units);
        long previous = 0;
        long carry = 0;
        for (int i = 0; i < length + 2; i++) {
            long digit = i < length ? term[i] : 0;
            // It fits if read as unsigned.
            long column = ((digit * low) & (BASE - 1)) + ((previous * high) & (BASE - 1)) + carry;
            carry = (column >>> DIGIT_BITS) + overflow(digit, low) + overflow(previous, high);
            term[i] = column & (BASE - 1);
            previous = digit;
        }
        length += 2;
        sign *= signOf(value);
    }

    public void addTerm() {
        long carry = 0;
        int last = state.length - 1;
        for (int i = 0; i < last; i++) {
            long column = state[i] + sign * term[i] + carry;
            state[i] = column & (BASE - 1);
            carry = column >> DIGIT_BITS;
        }
        state[last] += term[last] + carry;
    }

    private static long signOf(double value) {
        return (Double.doubleToRawLongBits(value) >> (Long.SIZE - 1)) | 1;
    }

    private static long highDigit(double units) {
        return (long) (units / (double) BASE);
    }

    private static long lowDigit(double units) {
        return (long) (units - (double) highDigit(units) * (double) BASE);
    }

    /** The high digit of a product of two. */
    private static long overflow(long one, long other) {
        return Math.multiplyHigh(2 * one, 2 * other);
    }
}
