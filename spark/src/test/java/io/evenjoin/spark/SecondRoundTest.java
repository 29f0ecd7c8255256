package io.evenjoin.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.spark.execution.output.DiscardSink;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Keys that the profile has missed, on executors that take any task at once, as those of the command line do. */
@Tag("slow")
@Timeout(240)
class SecondRoundTest {
    private static final int WORKERS = 3;
    private static final long ROWS = 300_000;
    private static final long KEYS = 6;
    private static final long ROWS_OF_KEY = 1000;
    private static final long PAIRS = ROWS - KEYS * ROWS_OF_KEY + KEYS * ROWS_OF_KEY * ROWS_OF_KEY;

    private static final Map<String, Long> FETCHED_BYTES = new ConcurrentHashMap<>();
    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path tables) throws Exception {
        cluster = new LocalCluster(
                WORKERS,
                Map.of(
                        "spark.locality.wait",
                        0,
                        "spark.shuffle.io.maxRetries",
                        0,
                        Setting.SHARED_TABLE.key(),
                        "never"));
        SparkSession spark = cluster.spark();
        String table = tables.resolve("t").toString();
        spark.range(0, ROWS, 1, 6)
                .selectExpr("id", "if(id % 50 = 0, -1 - id div 50 % 6, id) AS k")
                .write()
                .parquet(table);
        spark.read().parquet(table).createOrReplaceTempView("t");
        spark.sparkContext().addSparkListener(new SparkListener() {
            @Override
            public void onStageCompleted(SparkListenerStageCompleted event) {
                StageInfo stage = event.stageInfo();
                FETCHED_BYTES.merge(
                        stage.name(), stage.taskMetrics().shuffleReadMetrics().totalBytesRead(), Long::sum);
            }
        });
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void itsMappersFetchNoBucketAgain() throws Exception {
        JoinReport report = join(JoinProgress.NONE);

        assertThat(report.rounds()).isEqualTo(2);
        assertThat(report.counts().stored()).isEqualTo(PAIRS);
        assertThat(FETCHED_BYTES).containsEntry("evenjoin route 2", 0L);
    }

    @Test
    void theyDoIfTheDeferredRowsAreLost() throws Exception {
        AtomicBoolean isLost = new AtomicBoolean();
        JoinReport report = join((stage, fraction) -> {
            if (stage.equals("route 2") && !isLost.getAndSet(true)) {
                for (int worker = 0; worker < WORKERS; worker++) {
                    Failable.run(cluster::killAnExecutor);
                    Failable.run(() -> cluster.awaitExecutors(WORKERS));
                }
            }
        });

        assertThat(report.counts().stored()).isEqualTo(PAIRS);
        assertThat(FETCHED_BYTES.get("evenjoin route 2")).isPositive();
    }

    private static JoinReport join(JoinProgress progress) throws InterruptedException, TimeoutException {
        cluster.awaitExecutors(WORKERS);
        SparkSession spark = cluster.spark();
        FETCHED_BYTES.clear();
        Profile withoutKeys = new Profile(Both.of(side -> ROWS), Both.of(side -> 0L), List.of());
        JoinOutcome<Boolean> outcome = PlannedJoin.of(spark.sql("SELECT * FROM t l JOIN t r ON l.k = r.k"))
                .run(withoutKeys, DiscardSink.FACTORY, progress);
        spark.sparkContext().listenerBus().waitUntilEmpty();
        return outcome.report();
    }
}
