package io.evenjoin.spark.execution;

import static org.assertj.core.api.Assertions.assertThat;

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
    void anEstimateThatWasTooHighIsReplaced() {
        assertThat(budget.reserve("first", 9 * MAX, MAX)).isTrue();
        assertThat(budget.reserve("second", MAX / 2, MAX)).isFalse();
        assertThat(budget.reserve("first", MAX / 4, MAX)).isTrue();
        assertThat(budget.reserve("second", MAX / 2, MAX)).isTrue();
    }
}
