package io.evenjoin.spark.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.operator.PlannedJoin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressTest {
    private static final Semaphore SEEN = new Semaphore(0);
    private static final AtomicLong ROWS_TO_PAUSE = new AtomicLong();

    /**
     * The running task stops after a twentieth of the join's pairs, until the driver has shown about that much of the way
     * from the start of its stage to 94%. The band's pairs come as tiles, so it stops after more than that.
     */
    @ParameterizedTest
    @CsvSource({"r.t <= l.t, 4501500", "(l.t + r.t) % 100 = 0, 90000"})
    void followsThePairsInsideARunningTask(String condition, long pairs) throws Exception {
        List<Double> shown = new ArrayList<>();
        Map<String, Double> stageStarts = new HashMap<>();
        long firstPause = pairs / 20;
        ROWS_TO_PAUSE.set(firstPause);
        try (SparkSession spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", "false")
                .config("spark.executor.heartbeatInterval", "100ms")
                .config("spark.log.level", "OFF")
                .getOrCreate()) {
            String side = "(SELECT id div 3000 k, id t FROM range(3000))";
            JoinOutcome<Boolean> outcome = PlannedJoin.of(spark.sql(
                            "SELECT * FROM %1$s l JOIN %1$s r ON l.k = r.k AND %2$s".formatted(side, condition)))
                    .run((attempt, memoryBytes) -> new PausingSink(), (stage, fraction) -> {
                        shown.add(fraction);
                        double advance = fraction - stageStarts.computeIfAbsent(stage, first -> fraction);
                        double twentieths = 20.0 * (firstPause - ROWS_TO_PAUSE.get()) / pairs;
                        if (stage.matches("(join|spread) .*")
                                && fraction > 0.468
                                && advance > 0.015 * twentieths
                                && advance < 0.028 * twentieths) {
                            SEEN.release();
                        }
                    });
            assertThat(outcome.taskResults()).as("seen, among %s", shown).contains(true);
            assertThat(shown).isSorted();
        }
    }

    private static final class PausingSink implements OutputSink<Boolean> {

        private boolean seen;

        @Override
        public void accept(OutputBatch output) {
            long rowsToPause = ROWS_TO_PAUSE.getAndAdd(-output.rows());
            if (rowsToPause > 0 && rowsToPause <= output.rows()) {
                SEEN.drainPermits();
                seen = Failable.<Boolean, InterruptedException>get(() -> SEEN.tryAcquire(30, TimeUnit.SECONDS));
            }
        }

        @Override
        public Boolean finish() {
            return seen;
        }

        @Override
        public void close() {}
    }
}
