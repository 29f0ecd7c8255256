package io.evenjoin.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultsTest {
    private final Results results = new Results("nightly 1", 2_000_000);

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
        Results other = new Results("uniform 1", 2_000_000);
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

    @Test
    void theSummaryLeavesOutOfTheMeanWhatEvenjoinOnceFailed() {
        List.of(9.0, 4.0, 5.0).forEach(seconds -> results.add(Engine.EVENJOIN, finished(seconds)));
        results.add(Engine.DUCKDB, finished(40));
        results.add(Engine.SAIL, new Run.TimedOut(60));
        Results lost = new Results("b", 1_000_000);
        lost.add(Engine.EVENJOIN, finished(2));
        lost.add(Engine.DUCKDB, new Run.Wrong());
        lost.add(Engine.SAIL, finished(1));
        Results failed = new Results("c", 1_000_000);
        failed.add(Engine.EVENJOIN, finished(1));
        failed.add(Engine.EVENJOIN, new Run.Failed(1, 4));
        failed.add(Engine.DUCKDB, finished(100));

        assertThat(new Summary(new TreeMap<>(Map.of("a", results, "b", lost, "c", failed))).table())
                .isEqualTo("""
                seconds  GB   evenjoin       duckdb  sail  speed  read  shuffle  user  kernel
                a        0.0  5.0 (4.0-9.0)  40.0    >60   8.00x  2.50  1.50     40    10
                b        0.0  2.0            WRONG   1.0   0.50x  5.00  3.00     16    4
                c        0.0  failed         100.0   -     -      5.00  3.00     8     2
                evenjoin's read and shuffle are over the input's bytes; user and kernel are its CPU seconds.
                Speed against the fastest peer, on 2 of 3: geometric mean 2.00x, worst 0.50x (b)
                """);
    }

    @Test
    void recordedRunsCountOnlyForTheSameBenchmark(@TempDir Path folder) throws IOException {
        RunRecord record = new RunRecord(folder.resolve("runs.jsonl"));
        record.append(results, Engine.EVENJOIN, finished(5));
        record.append(new Results("uniform 1", 1), Engine.EVENJOIN, finished(6));
        record.append(results, Engine.DUCKDB, new Run.Wrong());
        record.append(results, Engine.SAIL, new Run.TimedOut(9));
        record.append(results, Engine.POLARS, new Run.Failed(3, 137));

        record.addTo(results);

        assertThat(results.finished(Engine.EVENJOIN)).isEqualTo(List.of(finished(5)));
        assertThat(results.failure(Engine.DUCKDB)).contains(new Run.Wrong());
        assertThat(results.failure(Engine.SAIL)).contains(new Run.TimedOut(9));
        assertThat(results.failure(Engine.POLARS)).contains(new Run.Failed(3, 137));
    }

    private static Run finished(double seconds) {
        return new Run.Finished(
                seconds, new CpuTime(8 * seconds, 2 * seconds), 7_000_000, 5_000_000, 3_000_000, List.of(), List.of());
    }
}
