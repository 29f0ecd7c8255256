package io.evenjoin.spark.run;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SetbacksTest {
    @Test
    void bearsAnyNumberOfLossesWhileTasksFinishButNotOtherwise() {
        Setbacks setbacks = new Setbacks("join 1", 4);
        IntStream.iterate(100, unfinished -> unfinished > 0, unfinished -> unfinished - 1)
                .forEach(setbacks::note);
        IntStream.of(7, 3, 1, 1).forEach(setbacks::note);

        assertThatThrownBy(() -> setbacks.note(1)).hasMessageContainingAll("join 1", "6 times");
    }
}
