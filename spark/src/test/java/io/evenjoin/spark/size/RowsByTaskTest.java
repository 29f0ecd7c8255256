package io.evenjoin.spark.size;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RowsByTaskTest {
    private final RowsByTask rows = new RowsByTask();

    @Test
    void theRowsOfALostAttemptAreNotCountedTwiceWhenItsUnitsArePackedAnew() {
        add(1, 7, 90);
        add(2, 0, 50);
        add(2, 1, 20);
        add(2, 1, 50);

        assertThat(rows.total()).isEqualTo(100);
    }

    private void add(int stage, int partition, long count) {
        rows.add(new RowsByTask.Count(new RowsByTask.Task(stage, partition), count));
    }
}
