package io.evenjoin.spark.plan;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;

/** Exact sums of the powers of x and y, from which follows the state of each of Spark's aggregates that add doubles. */
public final class PowerSums {
    private static final int X = 0;
    private static final int XX = 1;
    private static final int Y = 2;
    private static final int XY = 3;
    private static final int YY = 4;
    private static final int XXX = 5;
    private static final int XXXX = 6;

    /** A field of Spark's state, which needs the sums up to {@code lastSum}. */
    record Field(int lastSum, Function<PowerSums, Object> value) {}

    /** By their names in Spark. */
    static final Map<String, Field> FIELDS = Map.ofEntries(
            field("count", X, all -> all.count),
            field("n", X, all -> (double) all.count),
            field("sum", X, all -> all.count == 0 ? null : all.total()),
            field("avg", X, all -> all.perRow(all.sum(X), 1)),
            field("xAvg", X, all -> all.perRow(all.sum(X), 1)),
            field("yAvg", Y, all -> all.perRow(all.sum(Y), 1)),
            field("m2", XX, all -> all.comoment(XX, X, X)),
            field("xMk", XX, all -> all.comoment(XX, X, X)),
            field("ck", XY, all -> all.comoment(XY, X, Y)),
            field("yMk", YY, all -> all.comoment(YY, Y, Y)),
            field("m3", XXX, all -> all.moment(new int[] {X, XX, XXX}, 2, -3, 1)),
            field("m4", XXXX, all -> all.moment(new int[] {X, XX, XXX, XXXX}, -3, 6, -4, 1)));

    private final Dyadic[] sums;
    private long count;

    /** The sum of the infinities and NaNs, which is the same in any order. */
    private double notFinite;

    PowerSums(int lastSum) {
        sums = new Dyadic[lastSum + 1];
        Arrays.fill(sums, Dyadic.ZERO);
    }

    void add(double x, double y) {
        count++;
        if (!Double.isFinite(x) || !Double.isFinite(y)) {
            notFinite += x + y;
            return;
        }
        for (int sum = 0; sum < sums.length; sum++) {
            sums[sum] = sums[sum].plus(term(sum, x, y));
        }
    }

    void addAll(PowerSums other) {
        count += other.count;
        notFinite += other.notFinite;
        Arrays.setAll(sums, sum -> sums[sum].plus(other.sums[sum]));
    }

    byte[] toBytes() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeLong(count);
        out.writeFloat((float) notFinite);
        for (Dyadic sum : sums) {
            sum.write(out);
        }
        return bytes.toByteArray();
    }

    static PowerSums fromBytes(int lastSum, byte[] bytes) throws IOException {
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
        PowerSums all = new PowerSums(lastSum);
        all.count = in.readLong();
        all.notFinite = in.readFloat();
        for (int sum = 0; sum <= lastSum; sum++) {
            all.sums[sum] = Dyadic.read(in);
        }
        return all;
    }

    private static Dyadic term(int sum, double x, double y) {
        return switch (sum) {
            case X -> Dyadic.of(x);
            case Y -> Dyadic.of(y);
            case XX -> Dyadic.of(x).times(Dyadic.of(x));
            case XY -> Dyadic.of(x).times(Dyadic.of(y));
            case YY -> Dyadic.of(y).times(Dyadic.of(y));
            case XXX -> Dyadic.of(x).times(term(XX, x, y));
            case XXXX -> Dyadic.of(x).times(term(XXX, x, y));
            default -> throw new IllegalArgumentException("No such sum: " + sum);
        };
    }

    private double total() {
        return notFinite == 0 ? sum(X).doubleValue() : notFinite;
    }

    /** The sum of the products of two variables' distances from their means. */
    private double comoment(int product, int one, int other) {
        return perRow(sum(product).multiply(BigDecimal.valueOf(count)).subtract(sum(one).multiply(sum(other))), 1);
    }

    /** The sum of a power of x's distance from its mean, by the binomial theorem. */
    private double moment(int[] powers, int... coefficients) {
        BigDecimal scaled = BigDecimal.ZERO;
        for (int i = 0; i < powers.length; i++) {
            scaled = scaled.add(BigDecimal.valueOf(coefficients[i])
                    .multiply(sum(powers[i]))
                    .multiply(BigDecimal.valueOf(count).pow(i))
                    .multiply(sum(X).pow(powers.length - 1 - i)));
        }
        return perRow(scaled, powers.length - 1);
    }

    /** Divides by a power of the count. */
    private double perRow(BigDecimal value, int power) {
        BigDecimal divisor = BigDecimal.valueOf(Math.max(count, 1)).pow(power);
        return notFinite == 0 ? value.divide(divisor, MathContext.DECIMAL128).doubleValue() : Double.NaN;
    }

    private BigDecimal sum(int sum) {
        return sums[sum].toDecimal();
    }

    private static Map.Entry<String, Field> field(String name, int lastSum, Function<PowerSums, Object> value) {
        return Map.entry(name, new Field(lastSum, value));
    }
}
