package io.evenjoin.spark.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Int128Test {
    @Test
    void agreesWithBigIntegers() {
        Random random = new Random(1);
        for (int i = 0; i < 100_000; i++) {
            BigInteger sum = signed(random);
            BigInteger term = signed(random);
            long weight = random.nextLong() >>> random.nextInt(1, Long.SIZE);

            long high = Int128.highOfSum(high(sum), sum.longValue(), high(term), term.longValue(), weight);

            assertThat(high).isEqualTo(high(sum.add(term.multiply(BigInteger.valueOf(weight)))));
        }
    }

    private static BigInteger signed(Random random) {
        BigInteger magnitude = new BigInteger(random.nextInt(128), random);
        return random.nextBoolean() ? magnitude : magnitude.negate();
    }

    private static long high(BigInteger value) {
        return value.shiftRight(Long.SIZE).longValue();
    }
}
