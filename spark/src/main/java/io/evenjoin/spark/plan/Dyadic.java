package io.evenjoin.spark.plan;

import java.math.BigInteger;

/** An integer times a power of two. Every finite double is one, and so are their sums and products, without rounding. */
record Dyadic(BigInteger digits, int exponent) {
    static final Dyadic ZERO = new Dyadic(BigInteger.ZERO, 0);

    /** Stands for any number that an infinity or a NaN went into. */
    static final Dyadic NOT_FINITE = new Dyadic(BigInteger.ZERO, Short.MIN_VALUE);

    static final int FRACTION_BITS = 52;
    static final int LEAST_EXPONENT = Double.MIN_EXPONENT - FRACTION_BITS;

    Dyadic plus(Dyadic other) {
        if (!isFinite() || !other.isFinite()) {
            return NOT_FINITE;
        }
        int lower = Math.min(exponent, other.exponent);
        return new Dyadic(
                digits.shiftLeft(exponent - lower).add(other.digits.shiftLeft(other.exponent - lower)), lower);
    }

    Dyadic times(Dyadic other) {
        return isFinite() && other.isFinite()
                ? new Dyadic(digits.multiply(other.digits), exponent + other.exponent)
                : NOT_FINITE;
    }

    Dyadic times(BigInteger integer) {
        return times(new Dyadic(integer, 0));
    }

    /** The double that is nearest to the quotient by a positive number, and the even one of two. */
    double dividedBy(BigInteger divisor) {
        if (digits.signum() == 0) {
            return isFinite() ? 0 : Double.NaN;
        }
        // The quotient gets 61 or 62 bits. Its last one also tells of a remainder.
        int shift = 61 + divisor.bitLength() - digits.abs().bitLength();
        BigInteger[] division =
                digits.abs().shiftLeft(Math.max(shift, 0)).divideAndRemainder(divisor.shiftLeft(Math.max(-shift, 0)));
        long quotient = division[0].longValueExact() | division[1].signum();
        int excess = Math.max(division[0].bitLength() - 1 - FRACTION_BITS, LEAST_EXPONENT - (exponent - shift));
        int dropped = Math.min(excess, Long.SIZE - 1);
        long rounded = (quotient + (1L << (dropped - 1)) - 1 + ((quotient >>> dropped) & 1)) >>> dropped;
        return digits.signum() * Math.scalb((double) rounded, exponent - shift + dropped);
    }

    private boolean isFinite() {
        return exponent != NOT_FINITE.exponent;
    }
}
