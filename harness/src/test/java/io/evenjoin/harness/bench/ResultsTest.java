package io.evenjoin.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ResultsTest {
    private final Results results = new Results("nightly 1");

    @Test
    void showsMediansRangesAndMishaps() {
        List.of(9.0, 4.0, 5.0).forEach(seconds -> results.add(Engine.EVENJOIN, finished(seconds)));
        results.add(Engine.DUCKDB, finished(20));
        results.add(Engine.DUCKDB, new Run.Failed(3, 137));
        results.add(Engine.SPARK, new Run.TimedOut(900));

        assertThat(Results.table(List.of(results))).isEqualToIgnoringWhitespace("""
                             seconds          CPU seconds   out MB shuffle evenjoin against it
                nightly 1
                 evenjoin    5.0 (4.0-9.0)    50 (40-90)         7       3
                 duckdb      20.0             200                7         4.00x FAILED after 3 s, exit code 137
                 spark       stopped after 900 s
                """);
        assertThat(results.passed()).isTrue();
    }

    @Test
    void comparesWithTheBaselineAndWithTheFastestPeerThatAlwaysFinished() {
        results.add(Engine.EVENJOIN, finished(5));
        results.add(Engine.BASELINE, finished(8));
        results.add(Engine.POLARS, finished(1));
        results.add(Engine.POLARS, new Run.Wrong());
        results.add(Engine.SAIL, finished(10));
        results.add(Engine.DUCKDB, finished(30));
        Results other = new Results("uniform 1");
        other.add(Engine.EVENJOIN, finished(1));
        other.add(Engine.DUCKDB, finished(8));

        assertThat(Results.table(List.of(results, other)))
                .contains("1.60x; CPU 0.63, result 1.00, shuffle 1.00")
                .endsWith("4.00 times as fast as the fastest peer, in the geometric mean of 2\n");
    }

    @Test
    void aWrongAnswerOfAnyEngineSpoilsTheBenchmark() {
        results.add(Engine.COMET, new Run.Wrong());
        assertThat(results.passed()).isFalse();
    }

    private static Run finished(double seconds) {
        return new Run.Finished(seconds, 10 * seconds, 7_000_000, 3_000_000, List.of(), Optional.empty());
    }
}
