package io.evenjoin.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Committed;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilled;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real executors whose tasks stall. Every fetch is compressed, encrypted and asked for the secret. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.MethodName.class) // The last needs warm executors, or its stall would not count as late.
@Tag("slow")
class StragglersTest {
    private static final int WORKERS = 4;
    private static final int PARTITIONS = 8;
    private static final long ROWS = 8000;

    private static LocalCluster cluster;
    private static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        cluster = new LocalCluster(
                WORKERS,
                Map.of(
                        "spark.authenticate", true,
                        "spark.authenticate.secret", "of this test",
                        "spark.network.crypto.enabled", true,
                        "spark.io.encryption.enabled", true,
                        "spark.locality.wait", 0,
                        "spark.speculation", true,
                        "spark.speculation.multiplier", 2,
                        "spark.speculation.efficiency.enabled", false));
        spark = cluster.spark();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aSpeculativeAttemptRoutesForAMapperThatNeverEnds() {
        File stalled = folder.resolve("stalled").toFile();
        UDF1<Long, Long> stalling = id -> {
            if (id == ROWS - 1 && isIn("ShuffleMapTask") && stalled.createNewFile()) {
                Thread.sleep(Long.MAX_VALUE);
            }
            return id;
        };

        assertEachRowOnce(join(udf(stalling, LongType).apply(col("id"))));
        assertThat(stalled).exists();
    }

    /** The two attempts of a mapper differ, so the counts and the rows must both be the winner's. */
    @Test
    void aSpeculativeAttemptMayRouteAnInputThatDiffersEachTime() {
        File stalled = folder.resolve("stalled").toFile();
        UDF1<Long, Boolean> stalling = id -> {
            boolean first = id == ROWS - 1 && isIn("ShuffleMapTask") && stalled.createNewFile();
            Thread.sleep(first ? 4000 : 0);
            return first;
        };

        assertEachRowOnce(join(udf(stalling, BooleanType).asNondeterministic().apply(col("id"))));
        assertThat(stalled).exists();
    }

    /**
     * Left to Spark, the one fast executor would run nearly every task. The others begin only once it has declined one,
     * so the cap has to act however busy this machine is. A task that claims its units is not declined, but gets no more.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFastExecutorTakesOverOnlyAsMuchAsTheLoadCapAllows(boolean claims) {
        spark.conf().set(Setting.CLAIM_UNITS.key(), claims);
        File declined = folder.resolve("declined").toFile();
        SparkListener listener = new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd event) {
                boolean isRefused = claims
                        ? event.taskInfo().successful()
                                && event.taskMetrics().outputMetrics().recordsWritten() > 0
                                && event.taskMetrics().shuffleReadMetrics().recordsRead() > 0
                        : event.reason() instanceof TaskKilled killed
                                && killed.reason().contains("left for another executor");
                if (event.taskType().equals("ResultTask")
                        && event.taskInfo().executorId().equals("0")
                        && isRefused) {
                    Failable.run(declined::createNewFile);
                }
            }
        };
        spark.sparkContext().addSparkListener(listener);
        try {
            double loadRatio = loadRatioUnder(sum -> {
                if (!SparkEnv.get().executorId().equals("0")) {
                    do {
                        Thread.sleep(2);
                    } while (!declined.exists());
                }
                return sum;
            });

            assertThat(declined).exists();
            assertThat(loadRatio).isLessThanOrEqualTo(1.7);
        } finally {
            spark.sparkContext().removeSparkListener(listener);
            spark.conf().unset(Setting.CLAIM_UNITS.key());
        }
    }

    @Test
    void aFastExecutorEmitsOnlyItsPartOfALazyJoin() {
        FastReader.assertThatItReadsOnlyItsPart(spark, folder, rows -> rows);
    }

    /** One idle core of four need not raise the cap by a whole task. Three must. */
    @Test
    void aHungExecutorsTasksAreTakenOverWithinTheLoadCap() {
        double loadRatio = loadRatioUnder(sum -> {
            if (SparkEnv.get().executorId().equals("0")) {
                Thread.sleep(Long.MAX_VALUE);
            }
            return sum;
        });

        assertThat(loadRatio).isBetween(1.1, 1.7);
    }

    /** The first tasks are the largest, and the load cap must leave room for a second attempt of one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResultIsCommittedWhileTheLosingAttemptStillRuns(boolean first) {
        File stalled = folder.resolve("stalled").toFile();
        UDF1<Long, Long> stalling = sum -> {
            TaskContext task = TaskContext.get();
            if (task.partitionId() == (first ? 0 : task.numPartitions() - 1) && stalled.createNewFile()) {
                Thread.sleep(Long.MAX_VALUE);
            }
            return sum;
        };
        Column condition =
                udf(stalling, LongType).apply(col("a").plus(col("b"))).geq(0);
        Dataset<Row> joined =
                saved("a").join(saved("b"), col("a").equalTo(col("b")).and(condition));

        commit(joined);

        assertThat(stalled).exists();
        assertEachRowOnce(spark.read().parquet(path("out")));
    }

    /** Commits a join that calls the function for each pair, and checks its rows. */
    private double loadRatioUnder(UDF1<Long, Long> function) {
        Column condition =
                udf(function, LongType).apply(col("a").plus(col("b"))).geq(0);
        Dataset<Row> joined =
                saved("a").join(saved("b"), col("a").equalTo(col("b")).and(condition));
        JoinReport report = commit(joined).manifest().report();
        assertEachRowOnce(spark.read().parquet(path("out")));
        return report.loadRatio();
    }

    private Committed commit(Dataset<Row> joined) {
        return CommittedJoin.run(
                joined, new WriteRequest(path("out"), false, path("a"), path("b"), Map.of()), JoinProgress.NONE);
    }

    private static Dataset<Row> join(Column payload) {
        Dataset<Row> joined = table("a")
                .join(
                        spark.range(0, ROWS, 1, PARTITIONS).select(col("id").as("b"), payload.as("payload")),
                        col("a").equalTo(col("b")))
                .hint("evenjoin");
        assertThat(joined.queryExecution().executedPlan().toString()).contains("EvenJoin");
        return joined;
    }

    private static Dataset<Row> table(String key) {
        return spark.range(0, ROWS, 1, PARTITIONS).toDF(key);
    }

    private Dataset<Row> saved(String key) {
        table(key).write().parquet(path(key));
        return spark.read().parquet(path(key));
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }

    private static void assertEachRowOnce(Dataset<Row> joined) {
        List<Long> keys = joined.collectAsList().stream()
                .map(row -> row.<Long>getAs("b"))
                .sorted()
                .toList();
        assertThat(keys).isEqualTo(LongStream.range(0, ROWS).boxed().toList());
    }

    private static boolean isIn(String type) {
        return Stream.of(Thread.currentThread().getStackTrace())
                .anyMatch(frame -> frame.getClassName().endsWith(type));
    }
}
