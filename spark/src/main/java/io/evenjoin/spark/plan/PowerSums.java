package io.evenjoin.spark.plan;

import static io.evenjoin.spark.plan.BinnedSum.BASE;
import static io.evenjoin.spark.plan.BinnedSum.DIGIT_BITS;
import static io.evenjoin.spark.plan.BinnedSum.NOT_FINITE;

import java.math.BigInteger;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.util.ArrayData;

/** Derives the state of Spark's aggregates that add doubles from sums of the powers of x and y. Each is the state of a {@link BinnedSum}. */
public final class PowerSums {
    private PowerSums() {}

    /** It rounds only once, unless the sum is over a hundred times its largest term. */
    public static double total(ArrayData x) {
        if (!isFinite(x)) {
            return (x.getLong(1) > 0 ? Double.POSITIVE_INFINITY : 0)
                    - (x.getLong(2) > 0 ? Double.POSITIVE_INFINITY : 0);
        }
        long fourth = x.getLong(4);
        long third = x.getLong(3) + fourth / BASE;
        long second = x.getLong(2) + third / BASE;
        long first = x.getLong(1) + second / BASE;
        double high = (double) first * BASE + (double) (second % BASE);
        double low = (double) (third % BASE * BASE + fourth % BASE);
        return Math.scalb(high * BASE * BASE + low, exponent(x));
    }

    public static double mean(long count, ArrayData x) {
        return isFinite(x) ? value(x).dividedBy((double) count) : Double.NaN;
    }

    /** The sum of the products of two variables' distances from their means. */
    public static double comoment(long count, ArrayData x, ArrayData y, ArrayData xy) {
        if (!isFinite(xy)) {
            return Double.NaN;
        }
        Dyadic scaled =
                value(xy).times(Dyadic.of(count)).plus(value(x).times(value(y)).times(Dyadic.of(-1)));
        return scaled.dividedBy((double) Math.max(count, 1));
    }

    public static double thirdMoment(long count, ArrayData x, ArrayData xx, ArrayData xxx) {
        return moment(count, new ArrayData[] {x, xx, xxx}, 2, -3, 1);
    }

    public static double fourthMoment(long count, ArrayData x, ArrayData xx, ArrayData xxx, ArrayData xxxx) {
        return moment(count, new ArrayData[] {x, xx, xxx, xxxx}, -3, 6, -4, 1);
    }

    /** The sum of a power of x's distance from its mean, by the binomial theorem. */
    private static double moment(long count, ArrayData[] powers, int... coefficients) {
        if (!isFinite(powers[0])) {
            return Double.NaN;
        }
        return IntStream.range(0, powers.length)
                .mapToObj(i -> Dyadic.of(coefficients[i])
                        .times(value(powers[i]))
                        .times(Dyadic.of(count).pow(i))
                        .times(value(powers[0]).pow(powers.length - 1 - i)))
                .reduce(Dyadic::plus)
                .orElseThrow()
                .dividedBy(StrictMath.pow((double) Math.max(count, 1), powers.length - 1));
    }

    private static boolean isFinite(ArrayData sum) {
        return sum.getLong(0) != NOT_FINITE;
    }

    private static Dyadic value(ArrayData sum) {
        BigInteger digits = BigInteger.ZERO;
        for (int bin = 1; bin < sum.numElements(); bin++) {
            digits = digits.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(sum.getLong(bin)));
        }
        return new Dyadic(digits, digits.signum() == 0 ? 0 : exponent(sum));
    }

    /** That of the lowest bin. */
    private static int exponent(ArrayData sum) {
        return (int) (sum.getLong(0) - (sum.numElements() - 2)) * DIGIT_BITS;
    }
}
