package io.evenjoin.spark.plan;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.util.ArrayData;

/** Exact sums of the powers of x and y, from which follows the state of each of Spark's aggregates that add doubles. */
public final class PowerSums {
    /** The factors of each sum's terms. A function of one argument has 0 for y. */
    static final List<String> PRODUCTS = List.of("x", "xx", "y", "xy", "yy", "xxx", "xxxx");

    private static final int X = PRODUCTS.indexOf("x");
    private static final int XX = PRODUCTS.indexOf("xx");
    private static final int Y = PRODUCTS.indexOf("y");
    private static final int XY = PRODUCTS.indexOf("xy");
    private static final int YY = PRODUCTS.indexOf("yy");
    private static final int XXX = PRODUCTS.indexOf("xxx");
    private static final int XXXX = PRODUCTS.indexOf("xxxx");

    /** A field of Spark's state, which needs the sums up to {@code lastSum}. */
    record Field(int lastSum, Function<PowerSums, Object> value) {}

    /** By their names in Spark. Each is the double nearest to its true value. */
    static final Map<String, Field> FIELDS = Map.ofEntries(
            field("count", X, all -> all.count),
            field("n", X, all -> (double) all.count),
            field("sum", X, all -> all.total(1)),
            field("avg", X, all -> all.total(all.count)),
            field("xAvg", X, all -> all.perRow(all.sums[X], 1)),
            field("yAvg", Y, all -> all.perRow(all.sums[Y], 1)),
            field("m2", XX, all -> all.comoment(XX, X, X)),
            field("xMk", XX, all -> all.comoment(XX, X, X)),
            field("ck", XY, all -> all.comoment(XY, X, Y)),
            field("yMk", YY, all -> all.comoment(YY, Y, Y)),
            field("m3", XXX, all -> all.moment(new int[] {X, XX, XXX}, 2, -3, 1)),
            field("m4", XXXX, all -> all.moment(new int[] {X, XX, XXX, XXXX}, -3, 6, -4, 1)));

    private final Dyadic[] sums;
    private long count;

    /** The sum of x's infinities and NaNs, which is the same in any order. */
    private double notFinite;

    PowerSums(int lastSum) {
        sums = new Dyadic[lastSum + 1];
        Arrays.fill(sums, Dyadic.ZERO);
    }

    /** The bytes for rows whose values have these units, from the state of a {@link FixedPointSum} for each product. */
    public static byte[] ofFixedPoint(long count, double xUnit, double yUnit, ArrayData states) throws IOException {
        PowerSums all = new PowerSums(states.numElements() - 1);
        all.add(xUnit, yUnit);
        all.count = count;
        Arrays.setAll(all.sums, sum -> all.sums[sum].times(FixedPointSum.units(states.getArray(sum))));
        return all.toBytes();
    }

    void add(double x, double y) {
        count++;
        notFinite += Double.isFinite(x) ? 0 : x;
        Dyadic[] variables = {Dyadic.of(x), Dyadic.of(y)};
        for (int sum = 0; sum < sums.length; sum++) {
            String factors = PRODUCTS.get(sum);
            Dyadic term = variables[factors.charAt(0) - 'x'];
            for (int i = 1; i < factors.length(); i++) {
                term = term.times(variables[factors.charAt(i) - 'x']);
            }
            sums[sum] = sums[sum].plus(term);
        }
    }

    void addAll(PowerSums other) {
        count += other.count;
        notFinite += other.notFinite;
        Arrays.setAll(sums, sum -> sums[sum].plus(other.sums[sum]));
    }

    /** A stream's checkpoint may hold these bytes. */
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

    private Double total(long divisor) {
        if (count == 0) {
            return null;
        }
        return notFinite == 0 ? sums[X].dividedBy(BigInteger.valueOf(divisor)) : notFinite;
    }

    /** The sum of the products of two variables' distances from their means. */
    private double comoment(int product, int one, int other) {
        Dyadic ofMeans = sums[one].times(sums[other]).times(BigInteger.valueOf(-1));
        return perRow(sums[product].times(BigInteger.valueOf(count)).plus(ofMeans), 1);
    }

    /** The sum of a power of x's distance from its mean, by the binomial theorem and Horner's rule. */
    private double moment(int[] powers, int... coefficients) {
        Dyadic scaled = Dyadic.ZERO;
        for (int i = 0; i < powers.length; i++) {
            BigInteger factor = BigInteger.valueOf(count).pow(i).multiply(BigInteger.valueOf(coefficients[i]));
            scaled = scaled.times(sums[X]).plus(sums[powers[i]].times(factor));
        }
        return perRow(scaled, powers.length - 1);
    }

    /** Divides by a power of the count. */
    private double perRow(Dyadic value, int power) {
        return value.dividedBy(BigInteger.valueOf(Math.max(count, 1)).pow(power));
    }

    private static Map.Entry<String, Field> field(String name, int lastSum, Function<PowerSums, Object> value) {
        return Map.entry(name, new Field(lastSum, value));
    }
}
