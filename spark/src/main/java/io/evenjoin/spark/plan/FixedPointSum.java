package io.evenjoin.spark.plan;

import java.math.BigInteger;
import org.apache.spark.sql.catalyst.InternalRow;

/**
 * The exact sum of products of finite doubles, as an integer multiple of the least such product. Its digits are fields of a
 * row, the lowest first. Only the highest has a sign, so a sum has the same digits in any order of its terms.
 *
 * @param start the ordinal of the lowest digit
 * @param degree how many factors a term has
 */
record FixedPointSum(int start, int degree) {
    private static final int DIGIT_BITS = 62;
    private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
    private static final int RANGE_BITS = Double.MAX_EXPONENT + 1 - Dyadic.LEAST_EXPONENT;

    /** The ordinal after the highest digit. There is room for 2^63 terms. */
    int end() {
        return start + (degree * RANGE_BITS + Long.SIZE) / DIGIT_BITS + 1;
    }

    /** Adds x to the given power, times y to the rest of the degree. */
    void add(InternalRow row, double x, int power, double y) {
        int position = power * positionOf(x) + (degree - power) * positionOf(y);
        addProduct(
                row,
                start + position / DIGIT_BITS,
                1L << position % DIGIT_BITS,
                integerOf(x),
                power,
                integerOf(y),
                degree);
    }

    void addAll(InternalRow row, FixedPointSum other, InternalRow otherRow) {
        long carry = 0;
        int highest = end() - 1;
        for (int digit = start; digit <= highest; digit++) {
            long sum = row.getLong(digit) + otherRow.getLong(digit - start + other.start) + carry;
            row.setLong(digit, digit == highest ? sum : sum & DIGIT_MASK);
            carry = sum >> DIGIT_BITS;
        }
    }

    Dyadic value(InternalRow row) {
        int lowest = start;
        int digit = end() - 1;
        while (lowest < digit && row.getLong(lowest) == 0) {
            lowest++;
        }
        BigInteger digits = BigInteger.valueOf(row.getLong(digit));
        while (--digit >= lowest) {
            digits = digits.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(row.getLong(digit)));
        }
        return digits.signum() == 0
                ? Dyadic.ZERO
                : new Dyadic(digits, degree * Dyadic.LEAST_EXPONENT + (lowest - start) * DIGIT_BITS);
    }

    /** Multiplies a value by the first factors of a term, of which {@code power} are x. Each product has two digits. */
    private void addProduct(InternalRow row, int digit, long value, long x, int power, long y, int factors) {
        if (factors == 0) {
            addAt(row, digit, value);
        } else if (value != 0) {
            long factor = factors > power ? y : x;
            long low = value * factor;
            long high = (Math.multiplyHigh(value, factor) << (Long.SIZE - DIGIT_BITS)) | (low >>> DIGIT_BITS);
            addProduct(row, digit, low & DIGIT_MASK, x, power, y, factors - 1);
            addProduct(row, digit + 1, high, x, power, y, factors - 1);
        }
    }

    private void addAt(InternalRow row, int lowest, long value) {
        long carry = value;
        int highest = end() - 1;
        for (int digit = lowest; carry != 0 && digit <= highest; digit++) {
            long sum = row.getLong(digit) + carry;
            row.setLong(digit, digit == highest ? sum : sum & DIGIT_MASK);
            carry = sum >> DIGIT_BITS;
        }
    }

    /** How many bits the value's last one lies above that of the least double. */
    private static int positionOf(double value) {
        return Math.max(Math.getExponent(value) - Double.MIN_EXPONENT, 0);
    }

    /** The value in units of its last bit. */
    private static long integerOf(double value) {
        long hidden = 1L << Dyadic.FRACTION_BITS;
        long magnitude =
                (Double.doubleToRawLongBits(value) & (hidden - 1)) | (Math.abs(value) < Double.MIN_NORMAL ? 0 : hidden);
        return value < 0 ? -magnitude : magnitude;
    }
}
