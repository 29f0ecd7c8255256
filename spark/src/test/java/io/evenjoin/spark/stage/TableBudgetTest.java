package io.evenjoin.spark.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableBudgetTest {
    private static final long MAX = 1 << 30;

    private final TableBudget budget = new TableBudget();

    @Test
    void tablesShareTheMemoryOfOne() {
        assertThat(budget.reserve("first", MAX / 2, MAX)).isTrue();
        assertThat(budget.reserve("second", MAX / 2, MAX)).isTrue();
        assertThat(budget.reserve("third", MAX / 2, MAX)).isFalse();

        budget.release("first");

        assertThat(budget.reserve("third", MAX / 2, MAX)).isTrue();
    }

    @Test
    void tablesThatAreAllUnderestimatedMayNotOutgrowThatMemoryEither() {
        long[] limits = Stream.of("first", "second", "third", "fourth")
                .mapToLong(
                        join -> budget.reserveWithMargin(join, MAX / 100, MAX).orElseThrow())
                .toArray();

        assertThat(limits[0]).isGreaterThan(MAX / 2);
        assertThat(LongStream.of(limits).sum()).isLessThanOrEqualTo(MAX);
    }

    @Test
    void anEstimateThatWasTooHighIsReplaced() {
        assertThat(budget.reserve("first", 9 * MAX, MAX)).isTrue();
        assertThat(budget.reserve("second", MAX / 2, MAX)).isFalse();
        assertThat(budget.reserve("first", MAX / 4, MAX)).isTrue();
        assertThat(budget.reserve("second", MAX / 2, MAX)).isTrue();
    }
}
