package io.evenjoin.spark.plan;

import java.math.BigInteger;

/** An integer times a power of two. Sums and products of such numbers need no rounding. */
record Dyadic(BigInteger digits, int exponent) {
    static Dyadic of(long integer) {
        return new Dyadic(BigInteger.valueOf(integer), 0);
    }

    Dyadic plus(Dyadic other) {
        int lower = Math.min(exponent, other.exponent);
        return new Dyadic(
                digits.shiftLeft(exponent - lower).add(other.digits.shiftLeft(other.exponent - lower)), lower);
    }

    Dyadic times(Dyadic other) {
        return new Dyadic(digits.multiply(other.digits), exponent + other.exponent);
    }

    Dyadic pow(int power) {
        return new Dyadic(digits.pow(power), exponent * power);
    }

    double dividedBy(double divisor) {
        int excess = Math.max(digits.bitLength() - Double.MAX_EXPONENT, 0);
        return Math.scalb(digits.shiftRight(excess).doubleValue() / divisor, exponent + excess);
    }
}
