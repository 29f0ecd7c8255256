package io.evenjoin.spark.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.spark.SparkException;
import org.junit.jupiter.api.Test;

class SetbacksTest {
    @Test
    void bearsAnyNumberOfLossesWhileTasksFinishButNotOtherwise() {
        Setbacks setbacks = new Setbacks("join 1", 101, 4, Duration.ZERO);
        IntStream.iterate(100, unfinished -> unfinished > 0, unfinished -> unfinished - 1)
                .forEach(setbacks::noteLoss);
        IntStream.of(7, 3, 1, 1).forEach(setbacks::noteLoss);

        assertThatThrownBy(() -> setbacks.noteLoss(1)).hasMessageContainingAll("join 1", "6 times");
    }

    @Test
    void outlivesAMachinesFailureOnlyWhileTasksFinishAndNoOtherFailure() {
        Setbacks setbacks = new Setbacks("join 1", 10, 4, Duration.ofHours(1));
        Exception timeOut = new SparkException("given up", new SocketTimeoutException());

        assertThat(setbacks.outlives(timeOut, 9)).isTrue();
        assertThat(setbacks.outlives(timeOut, 9)).isFalse();
        assertThat(setbacks.outlives(new SparkException("given up", new ArithmeticException()), 8))
                .isFalse();
    }

    @Test
    void waitsAPatienceForHiddenInput() {
        Exception hidden = new SparkException("given up", new BlockMissingException("/left/1", "no copy", 0));

        assertThat(new Setbacks("route 1", 10, 4, Duration.ofHours(1)).outlives(hidden, 10))
                .isTrue();
        assertThat(new Setbacks("route 1", 10, 4, Duration.ZERO).outlives(hidden, 10))
                .isFalse();
    }
}
