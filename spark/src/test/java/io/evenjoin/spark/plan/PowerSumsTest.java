package io.evenjoin.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.junit.jupiter.api.Test;

class PowerSumsTest {
    private static final int LAST_SUM = PowerSums.PRODUCTS.size() - 1;

    private final Random random = new Random(1);

    @Test
    void aSumAndAMeanAreRoundedOnce() {
        for (int trial = 0; trial < 1000; trial++) {
            Sums sums = new Sums(0);
            BigDecimal exact = BigDecimal.ZERO;
            int count = 1 + random.nextInt(9);
            int least = trial % 4 == 0 ? -1130 : random.nextInt(-1100, 900);
            for (int i = 0; i < count; i++) {
                double value = Math.scalb(random.nextGaussian(), least + random.nextInt(120));
                sums.add(value, 0);
                exact = exact.add(new BigDecimal(value));
            }
            BigDecimal mean = exact.divide(BigDecimal.valueOf(count), new MathContext(1200));

            assertThat(field(sums, "sum")).isEqualTo(Double.valueOf(exact.toString()));
            assertThat(field(sums, "avg")).isEqualTo(Double.valueOf(mean.toString()));
        }
    }

    @Test
    void twoValuesRoundAndOverflowAsAnAdditionDoes() {
        for (int trial = 0; trial < 50_000; trial++) {
            double one = Double.longBitsToDouble(random.nextLong());
            double other = Math.scalb(random.nextGaussian(), Math.getExponent(one) - random.nextInt(56));
            Sums sums = new Sums(0);
            sums.add(one, 0);
            sums.add(other, 0);

            assertThat(field(sums, "sum")).isEqualTo(one + other);
        }
    }

    /** The widest ranges of exponents also give zeros and infinities. */
    @Test
    void partialResultsAddUpToTheSameDigits() {
        for (int trial = 0; trial < 500; trial++) {
            int exponents = 1 + random.nextInt(trial % 2 == 0 ? 100 : 2200);
            Sums whole = new Sums(LAST_SUM);
            Sums[] partials = {new Sums(LAST_SUM), new Sums(LAST_SUM), new Sums(LAST_SUM)};
            for (int row = random.nextInt(30); row >= 0; row--) {
                double x = draw(exponents);
                double y = draw(exponents);
                whole.add(x, y);
                partials[random.nextInt(3)].add(x, y);
            }

            Sums merged = new Sums(LAST_SUM);
            for (Sums partial : partials) {
                merged.layout.addAll(merged.row, partial.layout, partial.row);
            }

            assertThat(merged.row).isEqualTo(whole.row);
        }
    }

    @Test
    void sumsOfProductsAreExactOverTheWholeRange() {
        double[] ends = {Double.MAX_VALUE, -Double.MAX_VALUE, Double.MIN_VALUE, -Double.MIN_NORMAL, -0.0};
        for (int trial = 0; trial < 400; trial++) {
            FixedPointSum sum = new FixedPointSum(0, 1 + trial % 4);
            InternalRow row = zeros(sum.end());
            int power = random.nextInt(sum.degree() + 1);
            BigDecimal exact = BigDecimal.ZERO;
            for (int term = 0; term < 6; term++) {
                double x = random.nextBoolean() ? ends[random.nextInt(ends.length)] : draw(2000);
                double y = random.nextBoolean() ? ends[random.nextInt(ends.length)] : draw(2000);
                sum.add(row, x, power, y);
                exact = exact.add(new BigDecimal(x).pow(power).multiply(new BigDecimal(y).pow(sum.degree() - power)));
            }
            for (int doubling = 0; doubling < 60; doubling++) {
                sum.addAll(row, sum, row.copy());
            }

            Dyadic found = sum.value(row);
            assertThat(new BigDecimal(found.digits().shiftLeft(found.exponent() + 5000)))
                    .isEqualByComparingTo(exact.multiply(BigDecimal.valueOf(2).pow(5060)));
        }
    }

    @Test
    void neighbouringDoublesHaveTheirTrueMoments() {
        for (int exponent = -60; exponent < 60; exponent++) {
            double low = Math.scalb(1 + random.nextDouble(), exponent) * (exponent % 2 == 0 ? 1 : -1);
            double step = Math.ulp(low);
            Sums sums = new Sums(LAST_SUM);
            Stream.of(low, low, low + 3 * step).forEach(x -> sums.add(x, 0));

            assertThat(Stream.of("m2", "m3", "m4").map(name -> field(sums, name)))
                    .containsExactly(6 * step * step, 6 * step * step * step, 18 * step * step * step * step);
        }
    }

    /** Some have only ones for bits. */
    private double draw(int exponents) {
        return random.nextInt(4) == 0
                ? Math.copySign(Math.nextDown(0x1p46), random.nextGaussian())
                : Math.scalb(random.nextGaussian(), random.nextInt(exponents) - exponents / 2);
    }

    private static Object field(Sums sums, String name) {
        return PowerSums.FIELDS.get(name).value().apply(sums.layout, sums.row);
    }

    private static InternalRow zeros(int width) {
        return new GenericInternalRow(Stream.generate(() -> 0L).limit(width).toArray());
    }

    private static final class Sums {
        final PowerSums layout;
        final InternalRow row;

        Sums(int lastSum) {
            layout = new PowerSums(1, 2, lastSum);
            row = zeros(1 + layout.width());
        }

        void add(double x, double y) {
            layout.add(row, x, y);
        }
    }
}
