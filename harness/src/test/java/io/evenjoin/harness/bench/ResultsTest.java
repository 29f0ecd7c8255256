package io.evenjoin.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ResultsTest {
    private final Results results = new Results("nightly 1", "612 rows");

    @Test
    void showsMediansRangesAndMishaps() {
        List.of(9.0, 4.0, 5.0).forEach(seconds -> results.add(Engine.EVENJOIN, finished(seconds)));
        results.add(Engine.DUCKDB, finished(20));
        results.add(Engine.DUCKDB, new Run.Failed(3, 137));
        results.add(Engine.SPARK, new Run.TimedOut(900));

        assertThat(results.table()).isEqualToIgnoringWhitespace("""
                nightly 1
                612 rows
                engine    median s    range s runs  ratio  forced result MB
                evenjoin       5.0    4.0-9.0    3   1.00     yes         7
                duckdb        20.0  20.0-20.0    1   4.00      no         7 FAILED after 3 s, exit code 137
                spark     timed out after 900 s
                """);
        assertThat(results.isSound()).isTrue();
    }

    @Test
    void aWrongAnswerOfAnyEngineSpoilsTheBenchmark() {
        results.add(Engine.COMET, new Run.Wrong());
        assertThat(results.isSound()).isFalse();
    }

    private static Run finished(double seconds) {
        return new Run.Finished(seconds, List.of(), 7_000_000, Optional.empty());
    }
}
