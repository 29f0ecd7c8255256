package io.evenjoin.core.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Shape;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NumberingTest {
    private final Numbering numbering = new Numbering(List.of(Shape.LONG, Shape.LONG));

    @Test
    void keepsItsNumbersAsItGrows() {
        for (int rows = 1; rows < 5000; rows *= 3) {
            long[] values = LongStream.range(0, rows).toArray();
            assertThat(numbering.numbers(batch(values, values)))
                    .isEqualTo(LongStream.of(values).mapToInt(Math::toIntExact).toArray());
        }
    }

    @Test
    void tellsApartRowsThatShareAHash() {
        long first = twinOfZeros(1, 1);
        long second = twinOfZeros(2, 2);

        assertThat(numbering.numbers(batch(new long[] {0, 2, 1, 0}, new long[] {0, second, first, 0})))
                .containsExactly(0, 1, 2, 0);
        assertThat(numbering.numbers(batch(new long[] {1, 9, 2}, new long[] {first, 9, second})))
                .containsExactly(2, 3, 1);
    }

    /** The second column of a row that, at that attempt, has the hash of (0, 0). */
    private static long twinOfZeros(long firstColumn, int attempt) {
        long seed = Key.mix(attempt);
        return Key.mix(seed) - Key.mix(seed + firstColumn);
    }

    private static Batch batch(long[] first, long[] second) {
        return new Batch(first.length, List.of(new LongColumn(first, null), new LongColumn(second, null)));
    }
}
