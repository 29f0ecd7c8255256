package io.evenjoin.cli.text;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Optional;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;

/** Finds a type that holds each of a column's numbers exactly. */
final class NumberRange {
    private static final int DIGITS_OF_A_LONG = 18;
    private static final int DIGITS_OF_A_DOUBLE = 15;

    private int wholeDigits;
    private int leastScale = Integer.MAX_VALUE;
    private int scale;
    private boolean hasPaddedFraction;
    private boolean fitsLong = true;
    private boolean fitsDecimal = true;
    private boolean fitsDouble = true;

    void add(String text) {
        BigDecimal number = new BigDecimal(text);
        boolean hasExponent = text.indexOf('e') >= 0 || text.indexOf('E') >= 0;
        if (hasExponent || (number.signum() == 0 && text.startsWith("-"))) {
            addDouble();
        }
        wholeDigits = Math.max(wholeDigits, number.precision() - number.scale());
        if (number.scale() > 0) {
            leastScale = Math.min(leastScale, number.scale());
        }
        scale = Math.max(scale, number.scale());
        hasPaddedFraction |= !hasExponent && number.scale() > 1 && text.endsWith("0");
        fitsLong &= number.scale() == 0
                && (number.precision() <= DIGITS_OF_A_LONG
                        || number.unscaledValue().bitLength() < Long.SIZE);
        if (fitsDouble && (hasExponent || text.length() > DIGITS_OF_A_DOUBLE)) {
            fitsDouble = keeps(Double.valueOf(text), number);
        }
    }

    /** Whether the nearest float or double gives a number back to its last digit. */
    static boolean keeps(Number nearest, BigDecimal number) {
        if (!Double.isFinite(nearest.doubleValue())) {
            return false;
        }
        String shortest = nearest instanceof Float narrow
                ? NumberOutput.toString(narrow, true)
                : NumberOutput.toString(nearest.doubleValue(), true);
        return new BigDecimal(shortest).compareTo(number) == 0
                || new BigDecimal(nearest.toString()).compareTo(number) == 0
                || new BigDecimal(nearest.doubleValue(), new MathContext(number.precision(), RoundingMode.HALF_EVEN))
                                .compareTo(number)
                        == 0;
    }

    /** Notes a value that only a double has, such as NaN. */
    void addDouble() {
        fitsLong = false;
        fitsDecimal = false;
    }

    void add(NumberRange other) {
        wholeDigits = Math.max(wholeDigits, other.wholeDigits);
        leastScale = Math.min(leastScale, other.leastScale);
        scale = Math.max(scale, other.scale);
        hasPaddedFraction |= other.hasPaddedFraction;
        fitsLong &= other.fitsLong;
        fitsDecimal &= other.fitsDecimal;
        fitsDouble &= other.fitsDouble;
    }

    /** Whether a final zero may tell two values apart, as in the versions 1.1 and 1.10. */
    boolean mayNeedItsZeros() {
        return hasPaddedFraction && leastScale != scale;
    }

    Optional<DataType> type() {
        if (fitsLong) {
            return Optional.of(DataTypes.LongType);
        }
        if (fitsDecimal && wholeDigits + scale <= DecimalType.MAX_PRECISION()) {
            return Optional.of(new DecimalType(Math.max(DIGITS_OF_A_LONG, wholeDigits + scale), scale));
        }
        return fitsDouble ? Optional.of(DataTypes.DoubleType) : Optional.empty();
    }
}
