package io.evenjoin.spark.plan;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.spark.sql.catalyst.InternalRow;

/**
 * Exact sums of the powers of x and y, from which follows the state of each of Spark's aggregates that add doubles. They are
 * longs in a row: the count, each variable's infinities and NaNs, and a {@link FixedPointSum} for each product.
 */
final class PowerSums {
    /** The factors of each sum's terms. */
    static final List<String> PRODUCTS = List.of("x", "xx", "y", "xy", "yy", "xxx", "xxxx");

    private static final int X = PRODUCTS.indexOf("x");
    private static final int XX = PRODUCTS.indexOf("xx");
    private static final int Y = PRODUCTS.indexOf("y");
    private static final int XY = PRODUCTS.indexOf("xy");
    private static final int YY = PRODUCTS.indexOf("yy");
    private static final int XXX = PRODUCTS.indexOf("xxx");
    private static final int XXXX = PRODUCTS.indexOf("xxxx");

    /** A field of Spark's state, which needs the sums up to {@code lastSum}. */
    record Field(int lastSum, BiFunction<PowerSums, InternalRow, Object> value) {}

    /** By their names in Spark. Each is the double nearest to its true value. */
    static final Map<String, Field> FIELDS = Map.ofEntries(
            field("count", X, PowerSums::count),
            field("n", X, (all, row) -> (double) all.count(row)),
            field("sum", X, (all, row) -> all.total(row, 1)),
            field("avg", X, (all, row) -> all.total(row, all.count(row))),
            field("xAvg", X, (all, row) -> all.perRow(row, all.sum(row, X), 1)),
            field("yAvg", Y, (all, row) -> all.perRow(row, all.sum(row, Y), 1)),
            field("m2", XX, (all, row) -> all.comoment(row, XX, X, X)),
            field("xMk", XX, (all, row) -> all.comoment(row, XX, X, X)),
            field("ck", XY, (all, row) -> all.comoment(row, XY, X, Y)),
            field("yMk", YY, (all, row) -> all.comoment(row, YY, Y, Y)),
            field("m3", XXX, (all, row) -> all.moment(row, new int[] {X, XX, XXX}, 2, -3, 1)),
            field("m4", XXXX, (all, row) -> all.moment(row, new int[] {X, XX, XXX, XXXX}, -3, 6, -4, 1)));

    private final int start;
    private final int end;

    /** Null for a product with y, if there is only x. */
    private final FixedPointSum[] sums;

    private final int[] powersOfX;

    /** @param start the ordinal of the first field. All fields are 0 at first. */
    PowerSums(int start, int variables, int lastSum) {
        this.start = start;
        sums = new FixedPointSum[lastSum + 1];
        powersOfX = new int[lastSum + 1];
        int next = start + 3;
        for (int sum = 0; sum <= lastSum; sum++) {
            String factors = PRODUCTS.get(sum);
            powersOfX[sum] = factors.lastIndexOf('x') + 1;
            if (variables == 2 || !factors.contains("y")) {
                sums[sum] = new FixedPointSum(next, factors.length());
                next = sums[sum].end();
            }
        }
        end = next;
    }

    int width() {
        return end - start;
    }

    void add(InternalRow row, double x, double y) {
        row.setLong(start, count(row) + 1);
        double finiteX = finitePart(row, 0, x);
        double finiteY = finitePart(row, 1, y);
        for (int sum = 0; sum < sums.length; sum++) {
            if (sums[sum] != null) {
                sums[sum].add(row, finiteX, powersOfX[sum], finiteY);
            }
        }
    }

    void addAll(InternalRow row, PowerSums other, InternalRow otherRow) {
        row.setLong(start, count(row) + other.count(otherRow));
        addNotFinite(row, 0, other.notFinite(otherRow, 0));
        addNotFinite(row, 1, other.notFinite(otherRow, 1));
        for (int sum = 0; sum < sums.length; sum++) {
            if (sums[sum] != null) {
                sums[sum].addAll(row, other.sums[sum], otherRow);
            }
        }
    }

    private long count(InternalRow row) {
        return row.getLong(start);
    }

    /** The sum of a variable's infinities and NaNs, which is the same in any order. */
    private double notFinite(InternalRow row, int variable) {
        return Double.longBitsToDouble(row.getLong(start + 1 + variable));
    }

    private void addNotFinite(InternalRow row, int variable, double value) {
        row.setLong(start + 1 + variable, Double.doubleToLongBits(notFinite(row, variable) + value));
    }

    /** Records a value that is not finite, and gives 0 in its place. */
    private double finitePart(InternalRow row, int variable, double value) {
        if (Double.isFinite(value)) {
            return value;
        }
        addNotFinite(row, variable, value);
        return 0;
    }

    private Dyadic sum(InternalRow row, int sum) {
        String factors = PRODUCTS.get(sum);
        boolean isFinite = (!factors.contains("x") || notFinite(row, 0) == 0)
                && (!factors.contains("y") || notFinite(row, 1) == 0);
        return isFinite ? sums[sum].value(row) : Dyadic.NOT_FINITE;
    }

    private Double total(InternalRow row, long divisor) {
        if (count(row) == 0) {
            return null;
        }
        return notFinite(row, 0) == 0 ? sum(row, X).dividedBy(BigInteger.valueOf(divisor)) : notFinite(row, 0);
    }

    /** The sum of the products of two variables' distances from their means. */
    private double comoment(InternalRow row, int product, int one, int other) {
        Dyadic ofMeans = sum(row, one).times(sum(row, other)).times(BigInteger.valueOf(-1));
        return perRow(
                row, sum(row, product).times(BigInteger.valueOf(count(row))).plus(ofMeans), 1);
    }

    /** The sum of a power of x's distance from its mean, by the binomial theorem and Horner's rule. */
    private double moment(InternalRow row, int[] powers, int... coefficients) {
        Dyadic scaled = Dyadic.ZERO;
        for (int i = 0; i < powers.length; i++) {
            BigInteger factor = BigInteger.valueOf(count(row)).pow(i).multiply(BigInteger.valueOf(coefficients[i]));
            scaled = scaled.times(sum(row, X)).plus(sum(row, powers[i]).times(factor));
        }
        return perRow(row, scaled, powers.length - 1);
    }

    /** Divides by a power of the count. */
    private double perRow(InternalRow row, Dyadic value, int power) {
        return value.dividedBy(BigInteger.valueOf(Math.max(count(row), 1)).pow(power));
    }

    private static Map.Entry<String, Field> field(
            String name, int lastSum, BiFunction<PowerSums, InternalRow, Object> value) {
        return Map.entry(name, new Field(lastSum, value));
    }
}
