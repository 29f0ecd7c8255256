package io.evenjoin.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.RunningAttempts;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.Tuple2;

/** Writes whose tasks claim their units, on real executors and without Spark's speculation. */
@Tag("slow")
@Timeout(240)
class ClaimsTest {
    private static final int WORKERS = 3;
    private static final int ROWS = 24_000;

    /** That makes 20 buckets. Twice the real cores would also make the tasks shorter. */
    private static final int PLANNED_CORES = 5;

    /** Each executor has its own. */
    private static final AtomicInteger PAIRS_BEFORE_HANG = new AtomicInteger();

    private static LocalCluster cluster;
    private static SparkSession spark;

    @TempDir
    static Path tables;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(
                WORKERS,
                Map.ofEntries(
                        Map.entry("spark.scheduler.mode", "FAIR"),
                        Map.entry("spark.shuffle.io.maxRetries", 0),
                        Map.entry("spark.authenticate", true),
                        Map.entry("spark.authenticate.secret", "of this test"),
                        Map.entry("spark.network.crypto.enabled", true),
                        Map.entry(Setting.CLAIM_UNITS.key(), true),
                        Map.entry(Setting.CORES.key(), PLANNED_CORES)));
        spark = cluster.spark();
        spark.range(0, ROWS, 1, WORKERS).write().parquet(tables + "/ids");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void awaitExecutors() throws InterruptedException {
        cluster.awaitExecutors(WORKERS);
    }

    @Test
    void allUnitsOfAnAttemptThatHangsRunElsewhere() {
        String victim = spark.sparkContext().getExecutorIds().head();
        File hangs = folder.resolve("hangs").toFile();

        JoinReport report = write(key -> {
            if (!SparkEnv.get().executorId().equals(victim)) {
                while (!hangs.exists()) {
                    Thread.sleep(10);
                }
            } else if (PAIRS_BEFORE_HANG.incrementAndGet() > ROWS / 10) {
                hangs.createNewFile();
                Thread.sleep(Long.MAX_VALUE);
            }
        });

        assertThat(report.workers()).filteredOn(worker -> worker.rowsOut() > 0).hasSize(WORKERS - 1);
        assertThat(report.loadRatio()).isLessThanOrEqualTo(2.0);
    }

    @Test
    void theUnitsOfAnExecutorThatDiesAreSpreadOverTheOthers() {
        File died = folder.resolve("died").toFile();
        File joined = folder.resolve("joined").toFile();
        File repeaters = folder.resolve("repeaters").toFile();
        assertThat(joined.mkdir() && repeaters.mkdir()).isTrue();
        AtomicInteger pairsOfTask = new AtomicInteger();

        write(key -> {
            if (key % 10 == 0 && !new File(joined, key.toString()).createNewFile()) {
                new File(repeaters, "" + TaskContext.get().taskAttemptId()).createNewFile();
                Thread.sleep(repeaters.list().length < 2 ? 100 : 0);
            }
            if (pairsOfTask.incrementAndGet() > ROWS / 10 && died.createNewFile()) {
                Runtime.getRuntime().halt(1);
            }
        });

        assertThat(repeaters.list()).hasSizeGreaterThan(1);
    }

    /** At its slow pace, the join would take 40 s. */
    @Test
    void anotherJobGetsACoreBeforeTheStageEnds() throws Exception {
        File slow = folder.resolve("slow").toFile();
        File hurried = folder.resolve("hurried").toFile();
        File served = folder.resolve("served").toFile();
        assertThat(slow.mkdir() && hurried.mkdir()).isTrue();
        CompletableFuture<JoinReport> join = CompletableFuture.supplyAsync(
                () -> write(key -> {
                    if (served.exists() && key % 100 == 0) {
                        new File(hurried, key.toString()).createNewFile();
                    } else if (!served.exists()) {
                        new File(slow, SparkEnv.get().executorId()).createNewFile();
                        Thread.sleep(5);
                    }
                }),
                work -> new Thread(work).start());
        while (slow.list().length < WORKERS && !join.isDone()) {
            Thread.sleep(10);
        }

        spark.sparkContext().setLocalProperty("spark.scheduler.pool", "other");
        JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(List.of(1), 1)
                .foreach(any -> served.createNewFile());
        spark.sparkContext().setLocalProperty("spark.scheduler.pool", null);

        join.get();
        assertThat(100 * hurried.list().length).as("pairs that were left").isGreaterThan(ROWS / 4);
    }

    @Test
    void aUnitThatAlwaysFailsFailsTheJoin() {
        assertThatThrownBy(() -> write(key -> {
                    if (key == 7) {
                        throw new AssertionError("a bad pair");
                    }
                }))
                .hasStackTraceContaining("a bad pair");
    }

    /** Spark would give the executor up after two minutes. */
    @ParameterizedTest
    @CsvSource({"route, 0, true", "route, 3, false", "join, 3, false"})
    void aJoinEndsBeforeSparkMissesAFrozenExecutor(String from, int silenceSeconds, boolean speculation) {
        Tuple2<String, Long> victim = someExecutorAndItsProcess();
        AtomicBoolean wasFrozen = new AtomicBoolean();
        spark.conf().set(Setting.SILENCE_SECONDS.key(), silenceSeconds);
        spark.conf().set(Setting.SPECULATION.key(), speculation);
        try {
            JoinReport report = write(key -> {}, (stage, fraction) -> {
                if (stage.startsWith(from) && !wasFrozen.getAndSet(true)) {
                    signal("-STOP", victim._2());
                } else if (stage.startsWith("commit")) {
                    signal("-CONT", victim._2());
                }
            });

            assertThat(spark.sparkContext().getExecutorIds().contains(victim._1()))
                    .isTrue();
            assertThat(report.workers()).filteredOn(worker -> worker.load() > 0).hasSize(WORKERS - 1);
            assertThat(report.loadRatio()).isLessThanOrEqualTo(2.0);
        } finally {
            signal("-CONT", victim._2());
            spark.conf().unset(Setting.SILENCE_SECONDS.key());
            spark.conf().unset(Setting.SPECULATION.key());
        }
    }

    @Test
    void declinedAttemptsDoNotHideThatOneExecutorHasTheLastTask() throws InterruptedException {
        String victim = someExecutorAndItsProcess()._1();
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        context.setLocalProperty("watched", "true");
        Future<Void> job = context.parallelize(List.of(1, 2, 3), WORKERS).foreachAsync(any -> {
            do {
                Thread.sleep(200);
            } while (SparkEnv.get().executorId().equals(victim)
                    && !TaskContext.get().isInterrupted());
            throw new TaskKilledException("declined");
        });
        context.setLocalProperty("watched", null);

        int looksInARow = 0;
        for (int look = 0; look < 300 && looksInARow < 10; look++) {
            Thread.sleep(50);
            boolean isAlone = RunningAttempts.areAllOn(context.sc(), "watched", Set.of(victim), true);
            looksInARow = isAlone ? looksInARow + 1 : 0;
        }
        job.cancel(true);

        assertThat(looksInARow).isEqualTo(10);
    }

    /** It might come out differently, and each pause would then make the join start over. */
    @Test
    void aPauseDoesNotMakeSparkComputeASideAgain() {
        long victim = someExecutorAndItsProcess()._2();
        LongAccumulator computed = spark.sparkContext().longAccumulator();
        UDF1<Long, Long> count = id -> {
            computed.add(1);
            return id;
        };
        Dataset<Row> joined = spark.range(0, ROWS, 1, 4 * WORKERS)
                .select(udf(count, LongType)
                        .asNondeterministic()
                        .apply(col("id"))
                        .as("a"))
                .join(spark.read().schema("id LONG").parquet(tables + "/ids"), col("a").equalTo(col("id")));
        WriteRequest request = new WriteRequest(folder.resolve("out").toString(), true, "l", "r", Map.of());
        AtomicBoolean wasFrozen = new AtomicBoolean();
        spark.conf().set(Setting.SILENCE_SECONDS.key(), 1);
        try {
            CommittedJoin.run(joined, request, (stage, fraction) -> {
                if (stage.startsWith("route") && !wasFrozen.getAndSet(true)) {
                    signal("-STOP", victim);
                    CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS).execute(() -> signal("-CONT", victim));
                }
            });
        } finally {
            spark.conf().unset(Setting.SILENCE_SECONDS.key());
        }

        assertThat(wasFrozen).isTrue();
        assertThat(computed.value()).isEqualTo(ROWS);
    }

    private static Tuple2<String, Long> someExecutorAndItsProcess() {
        return JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(List.of(1), 1)
                .map(any -> new Tuple2<>(
                        SparkEnv.get().executorId(), ProcessHandle.current().pid()))
                .first();
    }

    private static void signal(String signal, long process) {
        Failable.run(() -> new ProcessBuilder("sh", "-c", "kill " + signal + " " + process)
                .start()
                .waitFor());
    }

    private JoinReport write(VoidFunction<Long> forEachPair) {
        return write(forEachPair, JoinProgress.NONE);
    }

    private JoinReport write(VoidFunction<Long> forEachPair, JoinProgress progress) {
        UDF1<Long, Boolean> visit = sum -> {
            forEachPair.call(sum / 2);
            return true;
        };
        Dataset<Row> ids = spark.read().schema("id LONG").parquet(tables + "/ids");
        Dataset<Row> joined = ids.toDF("a")
                .join(
                        ids.toDF("b"),
                        col("a").equalTo(col("b")).and(udf(visit, BooleanType).apply(col("a").plus(col("b")))));
        String out = folder.resolve("out").toString();
        JoinReport report = CommittedJoin.run(joined, new WriteRequest(out, true, "l", "r", Map.of()), progress)
                .manifest()
                .report();
        assertThat(spark.read().parquet(out).collectAsList())
                .hasSize(ROWS)
                .doesNotHaveDuplicates()
                .allMatch(row -> row.get(0).equals(row.get(1)));
        return report;
    }
}
