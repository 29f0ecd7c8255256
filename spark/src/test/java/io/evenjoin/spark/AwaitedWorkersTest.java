package io.evenjoin.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.report.ReportPage;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Manifest;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.ExecutorAllocationClient;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskKilled;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.ExecutorDecommissionInfo;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;
import scala.collection.immutable.Map$;

/**
 * A join waits for workers that are busy or missing only if it is told to, and that wait ends. Spark's scheduler has its
 * default settings.
 */
@Tag("slow")
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AwaitedWorkersTest {
    private static final int WORKERS = 4;
    private static final int ROWS = 4000;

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
                Map.of(
                        "spark.executor.instances",
                        WORKERS,
                        "spark.shuffle.io.maxRetries",
                        0,
                        "spark.decommission.enabled",
                        true));
        spark = cluster.spark();
        spark.range(0, ROWS, 1, 2 * WORKERS).write().parquet(tables.toString() + "/ids");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void reset() throws InterruptedException {
        spark.sparkContext().requestTotalExecutors(WORKERS, 0, Map$.MODULE$.empty());
        cluster.awaitExecutors(WORKERS);
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), false);
        spark.conf().unset(Setting.MIN_WORKERS.key());
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 3600);
        spark.conf().set(Setting.TIMEOUT_SECONDS.key(), 3600);
    }

    @Test
    @Order(1)
    void aJoinWaitsForTheWorkersThatAnotherJobHolds() throws Exception {
        CompletableFuture<JoinReport> report = whileHolding(WORKERS - 1, this::startUntilItWaits);

        assertThat(report.get().loadRatio()).isLessThanOrEqualTo(2.0);
    }

    @Test
    @Order(2)
    void theWaitEndsForASideThatMayDifferEachTime() {
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 2);
        JavaRDD<Long> rows =
                spark.range(0, ROWS, 1, WORKERS).javaRDD().repartition(WORKERS).repartition(4 * WORKERS);
        Dataset<Row> left = spark.createDataset(rows.rdd(), Encoders.LONG()).toDF("a");

        assertThatThrownBy(() -> whileHolding(WORKERS - 1, () -> write(left, col("a").equalTo(col("b")))))
                .hasMessageContaining("busy with other jobs");
    }

    /** To Spark's scheduler they look like any worker that another job holds. */
    @Test
    @Order(3)
    void workersThatAreFrozenDoNotFailAJoin() throws Exception {
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 2);

        JoinReport report = whileHolding(WORKERS / 2, () -> {
            signalHolders("-STOP");
            try {
                return join();
            } finally {
                signalHolders("-CONT");
            }
        });

        assertThat(report.workers())
                .hasSize(WORKERS)
                .filteredOn(each -> each.load() > 0)
                .hasSize(WORKERS / 2);
    }

    /** All executors die in the join. One machine then routes far faster than the others, and Spark would give it nearly all. */
    @Test
    @Order(4)
    void mapTasksThatRunAgainComeUnderTheCap() {
        List<String> first = List.copyOf(Expressions.list(spark.sparkContext().getExecutorIds()));
        UDF1<Long, Long> key = id -> {
            SparkEnv executor = SparkEnv.get();
            boolean fast = first.contains(executor.executorId())
                    || executor.blockManager().blockManagerId().host().equals("127.0.0.2");
            Thread.sleep(fast ? 0 : 3);
            return id;
        };
        UDF1<Long, Boolean> dying = any -> {
            if (first.contains(SparkEnv.get().executorId())) {
                Runtime.getRuntime().halt(1);
            }
            return true;
        };
        Column condition = udf(key, LongType)
                .apply(col("a"))
                .equalTo(udf(key, LongType).apply(col("b")))
                .and(udf(dying, BooleanType).apply(col("a").plus(col("b"))));

        JoinReport report = write(ids().toDF("a"), condition);

        // Each row that a worker receives in the join has one partner, and the two make one row of output.
        assertThat(report.workers())
                .hasSize(WORKERS)
                .allSatisfy(worker -> assertThat(worker.rowsIn() - 2 * worker.rowsOut())
                        .as("rows routed")
                        .isLessThanOrEqualTo(2L * 2 * ROWS / WORKERS));
        assertThat(report.loadRatio()).isLessThanOrEqualTo(2.0);
    }

    @Test
    @Order(5)
    void byDefaultAJoinRunsOnTheExecutorsThatAreFree() throws Exception {
        spark.conf().unset(Setting.ACCEPT_UNEVEN_LOAD.key());
        spark.conf().unset(Setting.PLACEMENT_WAIT_SECONDS.key());

        JoinReport report = whileHolding(WORKERS / 2, this::join);

        assertThat(report.workers())
                .hasSize(WORKERS)
                .filteredOn(worker -> worker.load() > 0)
                .hasSize(WORKERS / 2);
        assertThat(report.loadRatio()).isGreaterThanOrEqualTo(2.0);
    }

    @Test
    @Order(6)
    void andWithoutThoseThatWereOnlyAskedFor() throws Exception {
        spark.conf().unset(Setting.ACCEPT_UNEVEN_LOAD.key());
        shrinkToOne();

        assertThat(join().workers()).hasSize(1);
    }

    @Test
    @Order(7)
    void aJoinWaitsForExecutorsThatAreYetToCome() throws Exception {
        shrinkToOne();

        CompletableFuture<JoinReport> report = startUntilItWaits();
        spark.sparkContext().requestTotalExecutors(WORKERS, 0, Map$.MODULE$.empty());

        assertThat(report.get().workers()).map(WorkerLoad::host).hasSizeGreaterThan(1);
        assertThat(report.get().workers()).allMatch(worker -> worker.load() <= 2L * 5 * ROWS / WORKERS);
    }

    @Test
    @Order(8)
    void executorsThatNeverComeDelayOnlyTheFirstJoin() throws Exception {
        shrinkToOne();
        spark.conf().set(Setting.TIMEOUT_SECONDS.key(), 1);
        assertThat(join().workers()).hasSize(1);

        spark.conf().set(Setting.TIMEOUT_SECONDS.key(), 3600);
        assertThat(join().workers()).hasSize(1);
    }

    /** Two of four are no majority, and a wait for the others would last an hour. It runs last, as the cluster does not recover. */
    @Test
    @Order(9)
    void byDefaultAJoinGoesOnWithoutThoseThatLeaveWithNotice() throws Exception {
        spark.conf().unset(Setting.ACCEPT_UNEVEN_LOAD.key());
        spark.conf().set(Setting.MIN_WORKERS.key(), Quorum.MAJORITY);
        var scheduler = (ExecutorAllocationClient) spark.sparkContext().schedulerBackend();
        Queue<String> leaving =
                new ArrayDeque<>(Expressions.list(scheduler.getExecutorIds()).subList(0, WORKERS / 2));

        JoinReport report = write(ids().toDF("a"), col("a").equalTo(col("b")), (stage, fraction) -> {
            while (stage.startsWith("join") && !leaving.isEmpty()) {
                scheduler.decommissionExecutor(
                        leaving.remove(), new ExecutorDecommissionInfo("test", Option.empty()), true, false);
            }
        });

        assertThat(report.workers())
                .hasSize(WORKERS)
                .filteredOn(WorkerLoad::upThroughout)
                .hasSize(WORKERS / 2);
        Manifest stored = Manifest.read(
                new Configuration(),
                new org.apache.hadoop.fs.Path(folder.resolve("out").toString()));
        assertThat(new ReportPage("out", stored, false).html())
                .contains(report.loadByTime().orElseThrow());
    }

    private static void shrinkToOne() throws InterruptedException {
        spark.sparkContext().requestTotalExecutors(1, 0, Map$.MODULE$.empty());
        Expressions.list(spark.sparkContext().getExecutorIds()).stream()
                .skip(1)
                .forEach(spark.sparkContext()::killAndReplaceExecutor);
        cluster.awaitExecutors(1);
    }

    /** Returns once the join has declined tasks for several seconds, or has ended. */
    private CompletableFuture<JoinReport> startUntilItWaits() throws InterruptedException {
        CountDownLatch waiting = new CountDownLatch(1);
        SparkListener listener = new SparkListener() {
            private long firstMillis = Long.MAX_VALUE;

            @Override
            public void onTaskEnd(SparkListenerTaskEnd event) {
                if (event.reason() instanceof TaskKilled) {
                    firstMillis = Math.min(firstMillis, event.taskInfo().finishTime());
                    if (event.taskInfo().finishTime() - firstMillis > 5000) {
                        waiting.countDown();
                    }
                }
            }
        };
        spark.sparkContext().addSparkListener(listener);
        CompletableFuture<JoinReport> report = CompletableFuture.supplyAsync(
                        this::join, work -> new Thread(work).start())
                .whenComplete((result, failure) -> waiting.countDown());
        waiting.await();
        spark.sparkContext().removeSparkListener(listener);
        return report;
    }

    /** Each task of the other job keeps its core for as long as a file exists, which is named after its process. */
    private <T> T whileHolding(int cores, Callable<T> work) throws Exception {
        File holders = folder.resolve("holders").toFile();
        assertThat(holders.mkdir()).isTrue();
        var holding = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(IntStream.range(0, cores).boxed().toList(), cores)
                .foreachAsync(core -> {
                    File held = new File(holders, "" + ProcessHandle.current().pid());
                    for (held.createNewFile(); held.exists(); ) {
                        Thread.sleep(50);
                    }
                });
        while (holders.list().length < cores) {
            Thread.sleep(50);
        }
        try {
            return work.call();
        } finally {
            List.of(holders.listFiles()).forEach(File::delete);
            holding.get();
        }
    }

    private void signalHolders(String signal) throws Exception {
        String processes = String.join(" ", folder.resolve("holders").toFile().list());
        assertThat(new ProcessBuilder("sh", "-c", "kill " + signal + " " + processes)
                        .start()
                        .waitFor())
                .isZero();
    }

    private static Dataset<Row> ids() {
        return spark.read().schema("id LONG").parquet(tables.toString() + "/ids");
    }

    private JoinReport join() {
        return write(ids().toDF("a"), col("a").equalTo(col("b")));
    }

    private JoinReport write(Dataset<Row> left, Column condition) {
        return write(left, condition, JoinProgress.NONE);
    }

    private JoinReport write(Dataset<Row> left, Column condition, JoinProgress progress) {
        String out = folder.resolve("out").toString();
        JoinReport report = CommittedJoin.run(
                        left.join(ids().toDF("b"), condition),
                        new WriteRequest(out, true, "l", "r", Map.of()),
                        progress)
                .manifest()
                .report();
        assertThat(spark.read().parquet(out).where("a = b").collectAsList())
                .hasSize(ROWS)
                .doesNotHaveDuplicates();
        return report;
    }
}
