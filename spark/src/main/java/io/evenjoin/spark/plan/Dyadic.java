package io.evenjoin.spark.plan;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;

/** An integer times a power of two. Every finite double is one, and so are their sums and products, without rounding. */
record Dyadic(BigInteger digits, int exponent) {
    static final Dyadic ZERO = new Dyadic(BigInteger.ZERO, 0);
    private static final int FRACTION_BITS = 52;

    static Dyadic of(double finite) {
        int exponent = Math.getExponent(finite) - FRACTION_BITS;
        return finite == 0 ? ZERO : new Dyadic(BigInteger.valueOf((long) Math.scalb(finite, -exponent)), exponent);
    }

    Dyadic plus(Dyadic other) {
        int lower = Math.min(exponent, other.exponent);
        return new Dyadic(
                digits.shiftLeft(exponent - lower).add(other.digits.shiftLeft(other.exponent - lower)), lower);
    }

    Dyadic times(Dyadic other) {
        return new Dyadic(digits.multiply(other.digits), exponent + other.exponent);
    }

    BigDecimal toDecimal() {
        return exponent >= 0
                ? new BigDecimal(digits.shiftLeft(exponent))
                : new BigDecimal(digits.multiply(BigInteger.valueOf(5).pow(-exponent)), -exponent);
    }

    void write(DataOutput out) throws IOException {
        byte[] bytes = digits.toByteArray();
        out.writeShort(bytes.length);
        out.write(bytes);
        out.writeShort(exponent);
    }

    static Dyadic read(DataInput in) throws IOException {
        byte[] bytes = new byte[in.readShort()];
        in.readFully(bytes);
        return new Dyadic(new BigInteger(bytes), in.readShort());
    }
}
