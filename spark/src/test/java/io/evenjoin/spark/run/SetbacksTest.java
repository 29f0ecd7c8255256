package io.evenjoin.spark.run;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SetbacksTest {
    @Test
    void bearsAnyNumberOfLossesWhileTasksFinishButNotOtherwise() {
        Setbacks setbacks = new Setbacks("join 1", 101, 4, java.time.Duration.ZERO);
        IntStream.iterate(100, unfinished -> unfinished > 0, unfinished -> unfinished - 1)
                .forEach(setbacks::noteLoss);
        IntStream.of(7, 3, 1, 1).forEach(setbacks::noteLoss);

        assertThatThrownBy(() -> setbacks.noteLoss(1)).hasMessageContainingAll("join 1", "6 times");
    }
}
