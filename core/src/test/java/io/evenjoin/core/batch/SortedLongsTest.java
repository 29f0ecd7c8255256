package io.evenjoin.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SortedLongsTest {
    private static final long[] VALUES = {
        Long.MIN_VALUE, Long.MIN_VALUE + 1, -2, -1, 0, 1, Long.MAX_VALUE - 1, Long.MAX_VALUE
    };

    @Test
    void countsAsALinearSearchDoesEvenWhereDifferencesOverflow() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            long[] sorted = random.ints(trial % 20, 0, VALUES.length)
                    .mapToLong(i -> VALUES[i])
                    .sorted()
                    .toArray();
            for (long value : VALUES) {
                assertThat(SortedLongs.below(sorted, sorted.length, value))
                        .isEqualTo(Arrays.stream(sorted)
                                .filter(each -> each < value)
                                .count());
                assertThat(SortedLongs.atMost(sorted, sorted.length, value))
                        .isEqualTo(Arrays.stream(sorted)
                                .filter(each -> each <= value)
                                .count());
            }
        }
    }
}
