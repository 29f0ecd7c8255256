package io.evenjoin.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.CoreTime;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilled;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.util.TaskCompletionListener;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins on real executors that they share with other jobs, where Spark gives a free core to any task at once. */
@Tag("slow")
@Timeout(240)
class SharedClusterTest {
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
                Map.of("spark.scheduler.mode", "FAIR", "spark.locality.wait", 0, "spark.shuffle.io.maxRetries", 0));
        spark = cluster.spark();
        spark.range(0, ROWS, 1, WORKERS).write().parquet(tables.resolve("ids").toString());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    @Timeout(240)
    void reset() throws InterruptedException {
        cluster.awaitExecutors(WORKERS);
        // The tasks of a cancelled job would hold executors, and those count in the load.
        while (Stream.of(spark.sparkContext().statusTracker().getExecutorInfos())
                .anyMatch(executor -> executor.numRunningTasks() > 0)) {
            Thread.sleep(50);
        }
        List.of(
                        Setting.PLACEMENT_WAIT_SECONDS,
                        Setting.ACCEPT_UNEVEN_LOAD,
                        Setting.TIMEOUT_SECONDS,
                        Setting.MIN_TASK_ROWS,
                        Setting.TASK_MEMORY_BYTES,
                        Setting.CLAIM_UNITS,
                        Setting.CORES,
                        Setting.BATCH_ROWS)
                .forEach(setting -> spark.conf().unset(setting.key()));
        spark.conf().set(Setting.MIN_TASK_ROWS.key(), 100);
    }

    /** With fixed lists, they do so only if they are told to wait. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, auto"})
    void fourWritesAtOnceEachKeepTheBound(boolean claims, String acceptUnevenLoad) throws Exception {
        spark.conf().set(Setting.CLAIM_UNITS.key(), claims);
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), acceptUnevenLoad);
        ExecutorService threads = Executors.newCachedThreadPool();
        List<Callable<JoinReport>> joins = IntStream.range(0, WORKERS)
                .<Callable<JoinReport>>mapToObj(job -> () -> {
                    spark.sparkContext().setLocalProperty("spark.scheduler.pool", "job" + job);
                    return join("job" + job, slowly());
                })
                .toList();
        try {
            for (Future<JoinReport> report : threads.invokeAll(joins)) {
                assertThat(report.get().loadRatio()).isLessThanOrEqualTo(2.0);
                assertThat(report.get().byteLoadRatio()).isLessThanOrEqualTo(2.0);
            }
        } finally {
            threads.shutdownNow();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"3600", "auto"})
    void aJoinNeverWaitsForOneCoreThatAnotherJobHolds(String waitSeconds) throws Exception {
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), waitSeconds);

        JoinReport report = whileHolding(1, () -> join("out", slowly()));

        assertThat(report.loadRatio()).isLessThanOrEqualTo(2.0);
        CoreTime time = CoreTime.of(report.stages());
        assertThat(time.computing()).isGreaterThanOrEqualTo(ROWS);
        assertThat(time.writing()).isPositive();
        assertThat(time.idle()).isGreaterThanOrEqualTo(time.total() / WORKERS);
    }

    @Test
    @KnownBug("K73")
    void byDefaultTheBoundHoldsAlthoughAnotherJobHoldsMostWorkers() throws Exception {
        // The future wraps the failure of any check of the rows, which must not pass for this bug.
        var join = new FutureTask<>(() -> whileHolding(WORKERS - 1, () -> join("out", any -> true)));
        join.run();

        assertThat(join.get().loadRatio()).isLessThanOrEqualTo(2.0);
    }

    @Test
    void byDefaultASideThatMayDifferEachTimeIsJoinedOnTheOneFreeWorker() throws Exception {
        JoinReport report = whileHolding(WORKERS - 1, () -> reportOf(idsThatMayDiffer(), JoinProgress.NONE));

        assertThat(report.loadRatio()).isEqualTo(WORKERS);
        assertEachRowOnce();
    }

    @Test
    void everyRowThatAFilterSeesIsSomeWorkersLoadAndTheBoundHolds() {
        Dataset<Long> ofOneFile = spark.read()
                .parquet(tables.resolve("ids").toString())
                .where("id div 1000 = 2")
                .as(Encoders.LONG());

        JoinReport report = reportOf(ofOneFile, JoinProgress.NONE);

        assertThat(report.workers().stream().mapToLong(WorkerLoad::rowsIn).sum())
                .isGreaterThanOrEqualTo(2 * ROWS);
        assertThat(report.workers().stream().mapToLong(WorkerLoad::bytesIn).sum())
                .isGreaterThanOrEqualTo((long) Long.BYTES * ROWS);
        assertThat(report.loadRatio()).isLessThanOrEqualTo(2.0);
        assertThat(report.byteLoadRatio()).isLessThanOrEqualTo(2.0);
    }

    @Test
    void aFastExecutorEmitsOnlyItsPartOfALazyJoin() {
        FastReader.assertThatItReadsOnlyItsPart(spark, folder, rows -> rows);
    }

    @Test
    @KnownBug("R10")
    void andOfAUnionThatHasOne() {
        FastReader.assertThatItReadsOnlyItsPart(spark, folder, rows -> rows.union(spark.sql("SELECT 0L, 0L")));
    }

    @Test
    void theCapIsLiftedIfTheUserAcceptsAnUnevenLoad() throws Exception {
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 3600);
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), true);

        assertThat(whileHolding(WORKERS - 1, () -> join("out", any -> true)).loadRatio())
                .isEqualTo(WORKERS);
    }

    @Test
    void aJobThatIsTooSmallToBreakTheBoundDoesNotWaitForOtherJobs() throws Exception {
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), false);
        spark.conf().unset(Setting.MIN_TASK_ROWS.key());
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 2);

        assertThat(whileHolding(WORKERS - 1, () -> join("out", any -> true)).loadWarning())
                .isEmpty();
    }

    @Test
    void theBoundIsNotGivenUpForWorkersThatAnotherJobHolds() {
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), false);
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 2);

        assertThatThrownBy(() -> whileHolding(WORKERS - 1, () -> join("out", any -> true)))
                .isInstanceOfSatisfying(
                        EvenJoinException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.WORKERS_BUSY))
                .hasMessageContaining(Setting.PLACEMENT_WAIT_SECONDS.key())
                .hasMessageContaining(Setting.ACCEPT_UNEVEN_LOAD.key());
        assertThat(folder.resolve("out")).doesNotExist();
    }

    /** The tasks that hold the workers have the join's query id, as those of another branch would. */
    @Test
    void aJoinWaitsLongerForItsOwnQuery() throws Exception {
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), false);
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 2);
        spark.sparkContext().setLocalProperty("spark.sql.execution.root.id", "1000000");
        JoinProgress releasing = (stage, fraction) -> CompletableFuture.delayedExecutor(12, TimeUnit.SECONDS)
                .execute(() ->
                        List.of(folder.resolve("holders").toFile().listFiles()).forEach(File::delete));
        try {
            assertThat(whileHolding(WORKERS - 1, () -> joinTo(spark.range(0, ROWS, 1, WORKERS), releasing)))
                    .isEqualTo(ROWS);
        } finally {
            spark.sparkContext().setLocalProperty("spark.sql.execution.root.id", null);
        }
    }

    /** The fair scheduler gives each core back to the job that had it. */
    @Test
    void andForAJobThatGetsOn() throws Exception {
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), false);
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 4);
        JavaRDD<Long> ids =
                spark.range(0, ROWS, 1, WORKERS).javaRDD().repartition(WORKERS).repartition(4 * WORKERS);
        var other = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(IntStream.range(0, 200).boxed().toList(), 200)
                .foreachAsync(task -> Thread.sleep(300));

        assertThat(joinTo(spark.createDataset(ids.rdd(), Encoders.LONG()), JoinProgress.NONE))
                .isEqualTo(ROWS);
        other.get();
    }

    /** Each job is in a pool of its own and keeps its two workers, until the join gives up its cores for a moment. */
    @Test
    void aSideThatMayDifferEachTimeGetsTheWorkersOfALongJob() {
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), false);
        spark.sparkContext().setLocalProperty("spark.scheduler.pool", "other");
        var other = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(IntStream.range(0, 600).boxed().toList(), 600)
                .foreachAsync(task -> Thread.sleep(1000));
        spark.sparkContext().setLocalProperty("spark.scheduler.pool", "join");
        try {
            JoinReport report = reportOf(idsThatMayDiffer(), JoinProgress.NONE);

            assertThat(other.isDone()).isFalse();
            assertThat(report.loadRatio()).isLessThanOrEqualTo(2.0);
            assertEachRowOnce();
        } finally {
            spark.sparkContext().setLocalProperty("spark.scheduler.pool", null);
            other.cancel(true);
        }
    }

    private static Dataset<Long> idsThatMayDiffer() {
        JavaRDD<Long> ids =
                spark.range(0, ROWS, 1, WORKERS).javaRDD().repartition(WORKERS).repartition(4 * WORKERS);
        return spark.createDataset(ids.rdd(), Encoders.LONG());
    }

    private void assertEachRowOnce() {
        assertThat(spark.read().parquet(folder.resolve("out").toString()).collectAsList())
                .hasSize(ROWS)
                .doesNotHaveDuplicates();
    }

    private JoinReport reportOf(Dataset<Long> ids, JoinProgress progress) {
        Dataset<Row> joined =
                ids.toDF("a").join(spark.read().parquet(tables.resolve("ids").toString()), col("a").equalTo(col("id")));
        WriteRequest request = new WriteRequest(folder.resolve("out").toString(), false, "l", "r", Map.of());
        return CommittedJoin.run(joined, request, progress).manifest().report();
    }

    private long joinTo(Dataset<Long> ids, JoinProgress progress) {
        return reportOf(ids, progress).counts().result().longValue();
    }

    /** Spark 3.5 discards the finished map tasks of such a side whenever their stage is submitted again. */
    @Test
    void aSideThatMayDifferEachTimeIsJoinedWhileHalfTheCoresAreHeld() throws Exception {
        // Unless the held executors count as workers, the stage never stalls and is submitted only once.
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 60);
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), true);
        JavaRDD<Long> ids =
                spark.range(0, ROWS, 1, WORKERS).javaRDD().repartition(WORKERS).repartition(4 * WORKERS);
        Dataset<Row> joined = spark.createDataset(ids.rdd(), Encoders.LONG())
                .toDF("a")
                .join(spark.read().parquet(tables.resolve("ids").toString()), col("a").equalTo(col("id")));
        String out = folder.resolve("out").toString();

        whileHolding(
                WORKERS / 2,
                () -> CommittedJoin.run(joined, new WriteRequest(out, false, "l", "r", Map.of()), JoinProgress.NONE));

        assertThat(spark.read().parquet(out).collectAsList()).hasSize(ROWS).doesNotHaveDuplicates();
    }

    /** Two workers of four cannot keep the bound. A stage that lost its finished tasks in each wait would never end. */
    @Test
    void withoutThatConsentItFailsAndCommitsNothing() {
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), false);
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 2);

        assertWorkersBusy(() -> whileHolding(WORKERS / 2, () -> joinTo(idsThatMayDiffer(), JoinProgress.NONE)));
        assertThat(folder.resolve("out")).doesNotExist();
    }

    private static void assertWorkersBusy(ThrowingCallable join) {
        assertThatThrownBy(join)
                .isInstanceOfSatisfying(
                        EvenJoinException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.WORKERS_BUSY));
    }

    /**
     * The other job takes the core of each attempt that is declined, so the stage's last task is hardly ever seen running.
     * The time between the declines counts as a stall, so the cap is lifted after a few.
     */
    @Test
    void aLastTaskThatIsDeclinedOnlyNowAndThenStallsItsStage() throws Exception {
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), true);

        assertFewDeclinesBesideShortTasks(this::runTwoEqualTasks);
    }

    /** The short tasks run on the one worker that has no room, so they are no reason to wait longer. */
    @Test
    void withoutConsentSuchAStallEndsInAnError() throws Exception {
        spark.conf().set(Setting.ACCEPT_UNEVEN_LOAD.key(), false);
        assertFewDeclinesBesideShortTasks(() -> assertWorkersBusy(this::runTwoEqualTasks));
    }

    private void assertFewDeclinesBesideShortTasks(Runnable join) throws Exception {
        spark.conf().set(Setting.PLACEMENT_WAIT_SECONDS.key(), 1);
        AtomicInteger declined = new AtomicInteger();
        SparkListener listener = new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd event) {
                if (event.reason() instanceof TaskKilled killed
                        && killed.reason().contains("left for another")) {
                    declined.incrementAndGet();
                }
            }
        };
        spark.sparkContext().addSparkListener(listener);

        whileHolding(WORKERS - 1, () -> {
            spark.sparkContext().setLocalProperty("spark.scheduler.pool", "other");
            var other = JavaSparkContext.fromSparkContext(spark.sparkContext())
                    .parallelize(IntStream.range(0, 2000).boxed().toList(), 2000)
                    .foreachAsync(any -> Thread.sleep(700));
            spark.sparkContext().setLocalProperty("spark.scheduler.pool", "join");
            try {
                join.run();
                return null;
            } finally {
                spark.sparkContext().setLocalProperty("spark.scheduler.pool", null);
                other.cancel(true);
            }
        });

        spark.sparkContext().listenerBus().waitUntilEmpty(60_000);
        spark.sparkContext().removeSparkListener(listener);
        assertThat(declined).hasValueBetween(1, 30);
    }

    /** The first stage of this join has one task for each side, and a worker has room for only one of the two. */
    private long runTwoEqualTasks() {
        Dataset<Row> left = spark.range(0, ROWS, 1, 1).toDF("a");
        Dataset<Row> right = spark.range(ROWS, 2L * ROWS, 1, 1).toDF("b");
        return PlannedJoin.of(left.join(right, col("a").equalTo(col("b"))))
                .profile()
                .rows()
                .left();
    }

    /** Little memory makes for many buckets, so that no task has fetched all of its own when the executor dies. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOthersKeepTheirFinishedUnitsWhenAnExecutorDies(boolean claims) throws Exception {
        spark.conf().set(Setting.CLAIM_UNITS.key(), claims);
        spark.conf().set(Setting.TASK_MEMORY_BYTES.key(), 1024);
        File calls = folder.resolve("calls").toFile();
        File died = folder.resolve("died").toFile();
        assertThat(calls.mkdir()).isTrue();

        JoinReport report = join("out", sum -> {
            Thread.sleep(2);
            new File(calls, TaskContext.get().taskAttemptId() + "-" + sum).createNewFile();
            if (calls.list().length > ROWS / 4 && died.createNewFile()) {
                Runtime.getRuntime().halt(1);
            }
            return true;
        });

        assertThat(died).exists();
        if (!claims) {
            assertThat(report.stages()).map(StageSpan::name).containsSubsequence("join 1", "join 1");
        }
        assertThat(calls.list().length).as("pairs joined").isLessThan(ROWS + ROWS / 8);
    }

    /** The first task waits until the others have ended, so nothing else is left when its executor dies. */
    @Test
    void theTaskOfALostExecutorIsSpreadOverTheOthers() {
        spark.conf().set(Setting.CLAIM_UNITS.key(), false);
        spark.conf().set(Setting.TASK_MEMORY_BYTES.key(), 1024);
        File ended = folder.resolve("ended").toFile();
        File died = folder.resolve("died").toFile();
        assertThat(ended.mkdir()).isTrue();

        JoinReport report = join("out", any -> {
            TaskContext task = TaskContext.get();
            File own = new File(ended, "" + task.partitionId());
            if (task.partitionId() == 0 && died.createNewFile()) {
                while (ended.list().length < task.numPartitions() - 1) {
                    Thread.sleep(50);
                }
                Runtime.getRuntime().halt(1);
            }
            task.addTaskCompletionListener((TaskCompletionListener) done -> own.mkdir());
            return true;
        });

        assertThat(report.stages()).map(StageSpan::name).endsWith("join 1", "join 1");
        assertThat(report.stages().get(report.stages().size() - 1).tasks()).isGreaterThan(1);
    }

    /** Its tasks leave their groups in Spark's cache. One that was skipped would be computed when they are read, and count twice. */
    @Test
    void anAggregateOverAJoinCountsEachPairOnceAfterALoss() {
        spark.conf().set(Setting.TASK_MEMORY_BYTES.key(), 1024);
        File lost = folder.resolve("lost").toFile();
        spark.sparkContext().hadoopConfiguration().set("fs.losing.impl", LosesMapOutputOnce.class.getName());
        spark.sparkContext().hadoopConfiguration().set(LosesMapOutputOnce.MARKER, lost.toString());
        Dataset<Row> ids = spark.read().parquet("losing://" + tables.resolve("ids"));
        Dataset<Row> pairs =
                ids.toDF("a").join(ids.toDF("b"), col("a").equalTo(col("b"))).selectExpr("count(*)");

        assertThat(pairs.collectAsList().get(0).getLong(0)).isEqualTo(ROWS);
        assertThat(pairs.queryExecution().executedPlan().toString()).contains("EvenJoinAggregate");
        assertThat(lost).exists();
    }

    @Test
    void bothPassesOfARoutingRunAgainWhenAnExecutorDies() {
        spark.conf().set(Setting.CORES.key(), 4 * WORKERS);
        spark.conf().set(Setting.BATCH_ROWS.key(), 16);
        File died = folder.resolve("died").toFile();

        JoinReport report = join("out", any -> {
            if (died.createNewFile()) {
                Runtime.getRuntime().halt(1);
            }
            return true;
        });

        assertThat(died).exists();
        assertThat(report.stages()).map(StageSpan::name).containsSubsequence("route 0", "route 1", "join 1");
    }

    @Test
    void theProfileGoesOnWithoutATaskThatNeverEnds() {
        String path = "stalling://" + tables.resolve("ids");
        spark.sparkContext().hadoopConfiguration().set("fs.stalling.impl", StallsOnce.class.getName());
        spark.sparkContext()
                .hadoopConfiguration()
                .set(StallsOnce.MARKER, folder.resolve("stalled").toString());

        join("out", path, any -> true);

        assertThat(folder.resolve("stalled")).exists();
    }

    /** The first task that opens a file waits until it is cancelled. */
    public static final class StallsOnce extends RawLocalFileSystem {
        static final String MARKER = "stalling.marker";

        @Override
        public URI getUri() {
            return URI.create("stalling:///");
        }

        @Override
        public FSDataInputStream open(org.apache.hadoop.fs.Path file, int bufferSize) throws IOException {
            TaskContext task = TaskContext.get();
            if (task != null && task.numPartitions() >= 10 && new File(getConf().get(MARKER)).createNewFile()) {
                while (!task.isInterrupted()) {
                    LockSupport.parkNanos(50_000_000);
                }
            }
            return super.open(file, bufferSize);
        }
    }

    /** The first task that opens a file on an executor which has shuffle files deletes those. */
    public static final class LosesMapOutputOnce extends RawLocalFileSystem {
        static final String MARKER = "losing.marker";

        @Override
        public URI getUri() {
            return URI.create("losing:///");
        }

        @Override
        public FSDataInputStream open(org.apache.hadoop.fs.Path file, int bufferSize) throws IOException {
            List<File> shuffled =
                    Expressions.list(SparkEnv.get()
                                    .blockManager()
                                    .diskBlockManager()
                                    .getAllFiles())
                            .stream()
                            .filter(each -> each.getName().matches("shuffle_.*\\.data"))
                            .toList();
            boolean isMapper = StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getClassName().endsWith("ShuffleMapTask")));
            if (isMapper && !shuffled.isEmpty() && new File(getConf().get(MARKER)).createNewFile()) {
                shuffled.forEach(File::delete);
            }
            return super.open(file, bufferSize);
        }
    }

    private static UDF1<Long, Boolean> slowly() {
        return any -> {
            Thread.sleep(2);
            return true;
        };
    }

    private <T> T whileHolding(int cores, Callable<T> work) throws Exception {
        File holders = folder.resolve("holders").toFile();
        assertThat(holders.mkdir()).isTrue();
        var holding = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(IntStream.range(0, cores).boxed().toList(), cores)
                .foreachAsync(core -> {
                    File held = new File(holders, "" + core);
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

    private JoinReport join(String name, UDF1<Long, Boolean> condition) {
        return join(name, tables.resolve("ids").toString(), condition);
    }

    private JoinReport join(String name, String path, UDF1<Long, Boolean> condition) {
        Dataset<Row> ids = spark.read().parquet(path);
        Dataset<Row> joined = ids.toDF("a")
                .join(
                        ids.toDF("b"),
                        col("a").equalTo(col("b"))
                                .and(udf(condition, BooleanType).apply(col("a").plus(col("b")))));
        String out = folder.resolve(name).toString();
        JoinReport report = CommittedJoin.run(
                        joined, new WriteRequest(out, false, path, path, Map.of()), JoinProgress.NONE)
                .manifest()
                .report();
        assertThat(report.counts().result()).isEqualTo(ROWS);
        assertThat(spark.read().parquet(out).where("a = b").collectAsList())
                .hasSize(ROWS)
                .doesNotHaveDuplicates();
        return report;
    }
}
