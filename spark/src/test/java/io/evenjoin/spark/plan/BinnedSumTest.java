package io.evenjoin.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.UnsafeArrayData;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BinnedSumTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void noOrderOrGroupingChangesTheState(int power) {
        for (int trial = 0; trial < 2000; trial++) {
            List<Double> values = draw(1 + random.nextInt(2200));
            long[] whole = sum(values, power).state;
            Collections.shuffle(values, random);
            int cut = random.nextInt(values.size() + 1);

            BinnedSum merged = sum(values.subList(0, cut), power);
            System.arraycopy(sum(values.subList(cut, values.size()), power).state, 0, merged.term, 0, whole.length);
            merged.addTerm();

            assertThat(merged.state).as("%s", values).isEqualTo(whole);
        }
    }

    @Test
    void eachTermLosesLessThanTheSeventiethBitOfTheLargest() {
        for (int trial = 0; trial < 2000; trial++) {
            List<Double> values = draw(1 + random.nextInt(200));
            double exact = values.stream()
                    .map(BigDecimal::new)
                    .reduce(BigDecimal.ZERO, BigDecimal::add)
                    .doubleValue();
            double largest = values.stream().mapToDouble(Math::abs).max().orElseThrow();

            assertThat(total(values))
                    .isCloseTo(exact, within(Math.ulp(exact) + values.size() * Math.scalb(largest, -69)));
        }
    }

    @Test
    void oneValueStaysAsItIsAndTwoCloseOnesRoundAsAnAdditionDoes() {
        for (int trial = 0; trial < 20_000; trial++) {
            double any = Double.longBitsToDouble(random.nextLong() >>> (trial % 2 * random.nextInt(Long.SIZE)));
            double one = (1 + random.nextInt(10_000)) / 100.0;
            double other = (random.nextInt(20_000) - 10_000) / 100.0;

            assertThat((Double) total(List.of(any))).isEqualTo((Double) any);
            assertThat(total(List.of(one, other))).isEqualTo(one + other);
        }
    }

    @Test
    void neighbouringDoublesHaveTheirTrueMoments() {
        for (int exponent = -60; exponent < 60; exponent++) {
            double low = Math.scalb(1 + random.nextDouble(), exponent) * (exponent % 2 == 0 ? 1 : -1);
            double step = Math.ulp(low);
            List<Double> values = List.of(low, low, low + 3 * step);
            ArrayData[] sums =
                    Stream.of(1, 2, 3, 4).map(power -> state(values, power)).toArray(ArrayData[]::new);

            assertThat(PowerSums.comoment(3, sums[0], sums[0], sums[1])).isEqualTo(6 * step * step);
            assertThat(PowerSums.thirdMoment(3, sums[0], sums[1], sums[2])).isEqualTo(6 * step * step * step);
            assertThat(PowerSums.fourthMoment(3, sums[0], sums[1], sums[2], sums[3]))
                    .isEqualTo(18 * step * step * step * step);
        }
    }

    /** The widest ranges of exponents also give zeros and infinities. */
    private List<Double> draw(int exponents) {
        return new ArrayList<>(
                Stream.generate(() -> Math.scalb(random.nextGaussian(), random.nextInt(exponents) - exponents / 2))
                        .limit(1 + random.nextInt(50))
                        .toList());
    }

    private static double total(List<Double> values) {
        return PowerSums.total(state(values, 1));
    }

    private static ArrayData state(List<Double> values, int power) {
        return UnsafeArrayData.fromPrimitiveArray(sum(values, power).state);
    }

    private static BinnedSum sum(List<Double> values, int power) {
        BinnedSum sum = new BinnedSum(BinnedSum.width(power));
        sum.state[0] = BinnedSum.EMPTY;
        for (double value : values) {
            sum.setTerm(value);
            for (int i = 1; i < power; i++) {
                sum.multiplyTerm(value);
            }
            sum.addTerm();
        }
        return sum;
    }
}
