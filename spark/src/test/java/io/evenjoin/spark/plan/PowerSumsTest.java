package io.evenjoin.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.UnsafeArrayData;
import org.apache.spark.sql.catalyst.util.GenericArrayData;
import org.junit.jupiter.api.Test;

class PowerSumsTest {
    private static final int LAST_SUM = PowerSums.PRODUCTS.size() - 1;

    private final Random random = new Random(1);

    @Test
    void aSumAndAMeanAreRoundedOnce() {
        for (int trial = 0; trial < 1000; trial++) {
            PowerSums sums = new PowerSums(0);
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
            PowerSums sums = new PowerSums(0);
            sums.add(one, 0);
            sums.add(other, 0);

            assertThat(field(sums, "sum")).isEqualTo(one + other);
        }
    }

    /** The widest ranges of exponents also give zeros and infinities. */
    @Test
    void partialResultsInFixedPointLoseNothing() throws IOException {
        for (int trial = 0; trial < 500; trial++) {
            int exponents = 1 + random.nextInt(trial % 2 == 0 ? 100 : 2200);
            PowerSums whole = new PowerSums(LAST_SUM);
            Map<List<Double>, Partial> partials = new HashMap<>();
            for (int row = random.nextInt(30); row >= 0; row--) {
                double x = draw(exponents);
                double y = draw(exponents);
                whole.add(x, y);
                partials.computeIfAbsent(List.of(FixedPointSum.unit(x), FixedPointSum.unit(y)), units -> new Partial())
                        .add(x, y);
            }

            PowerSums merged = new PowerSums(LAST_SUM);
            for (var partial : partials.entrySet()) {
                merged.addAll(PowerSums.fromBytes(LAST_SUM, partial.getValue().toBytes(partial.getKey())));
            }

            for (String name : PowerSums.FIELDS.keySet()) {
                assertThat(field(merged, name)).as(name).isEqualTo(field(whole, name));
            }
        }
    }

    @Test
    void neighbouringDoublesHaveTheirTrueMoments() {
        for (int exponent = -60; exponent < 60; exponent++) {
            double low = Math.scalb(1 + random.nextDouble(), exponent) * (exponent % 2 == 0 ? 1 : -1);
            double step = Math.ulp(low);
            PowerSums sums = new PowerSums(LAST_SUM);
            Stream.of(low, low, low + 3 * step).forEach(x -> sums.add(x, 0));

            assertThat(Stream.of("m2", "m3", "m4").map(name -> field(sums, name)))
                    .containsExactly(6 * step * step, 6 * step * step * step, 18 * step * step * step * step);
        }
    }

    /** Some have the greatest digits that their unit allows. */
    private double draw(int exponents) {
        return random.nextInt(4) == 0
                ? Math.copySign(Math.nextDown(0x1p46), random.nextGaussian())
                : Math.scalb(random.nextGaussian(), random.nextInt(exponents) - exponents / 2);
    }

    private static Object field(PowerSums sums, String name) {
        return PowerSums.FIELDS.get(name).value().apply(sums);
    }

    private static final class Partial {
        private final List<FixedPointSum> sums = PowerSums.PRODUCTS.stream()
                .map(product -> new FixedPointSum(FixedPointSum.width(product.length())))
                .toList();
        private long count;

        void add(double x, double y) {
            count++;
            for (int i = 0; i <= LAST_SUM; i++) {
                String factors = PowerSums.PRODUCTS.get(i);
                FixedPointSum sum = sums.get(i);
                sum.setTerm(factors.startsWith("x") ? x : y);
                factors.chars().skip(1).forEach(factor -> sum.multiplyTerm(factor == 'x' ? x : y));
                sum.addTerm();
            }
        }

        byte[] toBytes(List<Double> units) throws IOException {
            Object[] states = sums.stream()
                    .map(sum -> UnsafeArrayData.fromPrimitiveArray(sum.state))
                    .toArray();
            return PowerSums.ofFixedPoint(count, units.get(0), units.get(1), new GenericArrayData(states));
        }
    }
}
