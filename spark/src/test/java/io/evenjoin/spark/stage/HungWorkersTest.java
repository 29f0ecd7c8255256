package io.evenjoin.spark.stage;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.placement.HangWait;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.spark.LocalCluster;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.BroadcastCopies;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.HungTasks;
import io.evenjoin.spark.shim.MapOutputs;
import io.evenjoin.spark.shim.RunningQuery;
import io.evenjoin.spark.shim.RunningStage;
import io.evenjoin.storage.commit.Manifest;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.spark.JobExecutionStatus;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.SparkStatusTracker;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.ForeachPartitionFunction;
import org.apache.spark.api.java.function.Function0;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.BlockManagerMaster;
import org.apache.spark.storage.BroadcastBlockId;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real executors that answer the driver, while their tasks hang as on a stuck disk and cannot be killed. */
@Tag("slow")
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HungWorkersTest {
    private static final int WORKERS = 5;
    private static final int MINORITY = 2;
    private static final long ROWS = 5000;

    private static final String MARKS = "spark.test.marks";

    private static LocalCluster cluster;

    @TempDir
    static Path tables;

    /** Its deletion ends the hangs. */
    @TempDir
    File folder;

    private SparkSession spark;

    /** A stage, and the key of a row that it writes. Only the right table has the key {@link #ROWS}. */
    enum Stage {
        PADDING_OF_A_TABLE("pad table", "right", true, ROWS),
        MAPPERS("route 1", "right", true, 7),
        CLAIMS("join 1", "never", true, 7),
        FIXED_LISTS("join 1", "never", false, 7);

        private final String title;
        private final String sharedTable;
        private final boolean claims;
        private final long key;

        Stage(String title, String sharedTable, boolean claims, long key) {
            this.title = title;
            this.sharedTable = sharedTable;
            this.claims = claims;
            this.key = key;
        }
    }

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(
                WORKERS,
                Map.of(
                        "spark.evenjoin.hangSeconds",
                        1,
                        "spark.network.timeout",
                        "1h",
                        "spark.hadoop.fs.hanging.impl",
                        HangingDisk.class.getName()));
        cluster.spark().range(0, ROWS, 1, 2 * WORKERS).toDF("a").write().parquet(tables + "/left");
        cluster.spark().range(0, ROWS + 1, 1, 1).toDF("b").write().parquet(tables + "/right");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void awaitIdleExecutors() throws InterruptedException {
        spark = cluster.spark().newSession();
        while (!ExecutorState.runningTasks(spark.sparkContext(), executors()).isEmpty()) {
            Thread.sleep(50);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aJoinEndsAlthoughATaskAndItsCopyHang(Stage stage) throws IOException {
        File marks = folder;

        join(stage, () -> hangAmongFirst(MINORITY, marks));

        assertThat(mark(marks, MINORITY)).exists();
    }

    @ParameterizedTest
    @EnumSource(names = {"PADDING_OF_A_TABLE", "CLAIMS"})
    void copiesThatAreMerelySlowStillFinish(Stage stage) throws IOException {
        File marks = folder;

        join(stage, () -> {
            hangAmongFirst(1, marks);
            Thread.sleep(5000);
            return true;
        });

        assertThat(mark(marks, 1)).exists();
    }

    /** The job that has the hung task can end only by its cancellation. */
    @Test
    @KnownBug("failed-job-of-a-sound-write")
    void suchAWriteShowsNoFailedJob() throws Exception {
        File marks = folder;
        SparkStatusTracker jobs = spark.sparkContext().statusTracker();
        spark.sparkContext().addJobTag("hung");
        var write = new FutureTask<>(() -> {
            join(Stage.CLAIMS, () -> hangAmongFirst(1, marks));
            return null;
        });
        write.run();
        spark.sparkContext().removeJobTag("hung");
        write.get(); // It wraps the failure of any check of the rows, which must not pass for this bug.

        spark.sparkContext().listenerBus().waitUntilEmpty(60_000);
        Supplier<List<JobExecutionStatus>> statuses = () -> IntStream.of(jobs.getJobIdsForTag("hung"))
                .mapToObj(job -> jobs.getJobInfo(job).get().status())
                .toList();
        while (statuses.get().contains(JobExecutionStatus.RUNNING)) {
            Thread.sleep(50);
        }
        assertThat(statuses.get()).doesNotContain(JobExecutionStatus.FAILED);
    }

    @Test
    void aStageAfterTheJoinEndsAlthoughItsOnlyTaskAndItsCopyHang() {
        File marks = folder;
        JavaRDD<Boolean> task = tasks(1).map(any -> hangAmongFirst(MINORITY, marks));

        assertThat(PlainStage.collect(
                        "regroup", task.rdd(), spark.sessionState().conf()))
                .containsExactly(true);
        assertThat(mark(marks, MINORITY)).exists();
    }

    @Test
    void aStageFailsOnlyIfMostExecutorsHangAndNoRowMoves() throws InterruptedException {
        HangWait wait = new HangWait(Duration.ofMillis(1));
        HangWatch watch =
                new HangWatch(spark.sparkContext(), spark.sessionState().conf(), wait, "watched", () -> false);

        hangFor(watch, wait.deadline(), MINORITY, MINORITY);
        watch.requireProgress("join 1", Duration.ofHours(1), executors());
        hangFor(watch, wait.deadline(), 1, MINORITY + 1);
        watch.requireProgress("join 1", Duration.ZERO, executors());

        assertThatThrownBy(() -> watch.requireProgress("join 1", Duration.ofHours(1), executors()))
                .isInstanceOfSatisfying(
                        EvenJoinException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.TASKS_HUNG))
                .hasMessageContaining("join 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a FROM l JOIN (SELECT b, count(*) n FROM r GROUP BY b) ON a = b * n",
                "SELECT a FROM l JOIN (SELECT a c FROM l) ON a = c WHERE a <= (SELECT max(b) FROM r)",
                "SELECT a FROM (SELECT /*+ NO_EVENJOIN, BROADCAST(r) */ a FROM l JOIN r ON a = b) JOIN (SELECT a c FROM l) ON a = c"
            })
    void aStageOfSparksEndsAlthoughATaskAndItsCopyHang(String query) {
        viewTables("hanging:");

        spark.sql(query).write().parquet(folder + "/out");

        assertThat(spark.read().parquet(folder + "/out").as(Encoders.LONG()).collectAsList().stream()
                        .sorted())
                .isEqualTo(LongStream.range(0, ROWS).boxed().toList());
        assertThat(mark(folder, MINORITY)).exists();
    }

    @Test
    void aLastStageThatMayHaveEffectsGetsNoCopyAndFailsAtTheDeadline() throws InterruptedException {
        Future<?> query = hungExport();
        RunningStage last = newestStage();

        new WatchedQuery(spark.sparkContext(), last, attempt -> Duration.ofMinutes(44)).look(List.of(last));
        assertThat(last.isAwaited()).isTrue();
        String execution = last.properties().getProperty("spark.sql.execution.id");
        assertThat(new WatchedStage(last, RunningQuery.of(execution)).toleratesCopies())
                .isFalse();

        new WatchedQuery(spark.sparkContext(), last, attempt -> Duration.ofMinutes(46)).look(List.of(last));
        assertThatThrownBy(query::get)
                .satisfies(failure -> assertThat(JobFailures.of(failure).code()).isEqualTo(ErrorCode.TASKS_HUNG));
    }

    @Test
    @KnownBug("H1")
    void suchAStageSurvivesTheHang() throws Exception {
        Future<?> query = hungExport();
        RunningStage last = newestStage();

        new WatchedQuery(spark.sparkContext(), last, attempt -> Duration.ofMinutes(44)).look(List.of(last));

        assertEndsWithin(Duration.ofSeconds(2), query);
    }

    /** The second run of a DataFrame reads the shuffles of the first. Spark's own time-outs outlast the test. */
    @ParameterizedTest
    @ValueSource(strings = {"NO_EVENJOIN, MERGE(r)", "EVENJOIN"})
    void aQueryGoesOnWithoutTheShuffleBlocksOfAFrozenExecutor(String hint) throws Exception {
        viewTables("file:");
        spark.conf().set(Setting.SILENCE_SECONDS.key(), 1);
        spark.conf().set(Setting.SHARED_TABLE.key(), "never");
        Dataset<Long> joined =
                spark.sql("SELECT /*+ " + hint + " */ a FROM l JOIN r ON a = b").as(Encoders.LONG());
        joined.collectAsList();
        long holder = processOf(holderOfNewestShuffle());

        signal("-STOP", holder);
        try {
            assertThat(joined.collectAsList().stream().sorted())
                    .isEqualTo(LongStream.range(0, ROWS).boxed().toList());
        } finally {
            signal("-CONT", holder);
        }
    }

    @Test
    @KnownBug("K51")
    void soDoesOneWithAUdf() throws Exception {
        viewTables("file:");
        spark.conf().set(Setting.SILENCE_SECONDS.key(), 1);
        spark.udf().register("same", udf((UDF2<Long, Long, Boolean>) Long::equals, BooleanType));
        Dataset<Row> joined = spark.sql("SELECT /*+ NO_EVENJOIN, MERGE(r) */ same(a, b) FROM l JOIN r ON a = b");
        joined.collectAsList();
        long holder = processOf(holderOfNewestShuffle());

        signal("-STOP", holder);
        Future<?> again = CompletableFuture.runAsync(joined::collectAsList, work -> new Thread(work).start());
        try {
            assertEndsWithin(Duration.ofSeconds(8), again);
        } finally {
            signal("-CONT", holder);
            again.get();
        }
    }

    @Test
    void aBroadcastIsLeftWithTheDriverAloneIfItsOtherHolderIsSilent() {
        Broadcast<String> value =
                JavaSparkContext.fromSparkContext(spark.sparkContext()).broadcast("");
        String holder =
                tasks(1).map(any -> value.value() + SparkEnv.get().executorId()).first();
        BlockId piece = new BroadcastBlockId(value.id(), "piece0");
        BlockManagerMaster master = SparkEnv.get().blockManager().master();
        assertThat(master.getLocations(piece).size()).isEqualTo(2);

        BroadcastCopies.forgetOn(spark.sparkContext(), Set.of(holder));

        assertThat(asJava(master.getLocations(piece))).singleElement().matches(BlockManagerId::isDriver);
    }

    /** It runs last, because it gives that machine a second executor. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aLaterStageDoesNotWaitAsLongForAMachineThatStillHangs() throws InterruptedException {
        File marks = folder;
        SparkContext context = spark.sparkContext();
        PlainStage.collect(
                "first",
                tasks(1).map(any -> hangAmongFirst(1, marks)).rdd(),
                spark.sessionState().conf());
        while (ExecutorState.runningTasks(context, executors()).size() > 1) {
            Thread.sleep(50);
        }
        String hung = ExecutorState.runningTasks(context, executors()).get(0).host();
        cluster.addWorkerOn(hung);
        cluster.awaitExecutors(WORKERS + 1);
        long firstOfLaterStage = MapOutputs.nextAttempt(context);
        var unused = tasks(WORKERS).foreachAsync(any -> hangAmongFirst(WORKERS + 1, marks));
        while (!mark(marks, WORKERS + 1).exists()) {
            Thread.sleep(50);
        }

        HungTasks watch =
                new HungTasks(context, attempt -> Duration.ofSeconds(attempt.taskId() < firstOfLaterStage ? 25 : 3));

        assertThat(watch.repeat(stage -> Optional.of(new HangWait(Duration.ofSeconds(20))), hosts -> true))
                .containsExactly(hung);
    }

    /** The first tasks that open a file hang. */
    public static final class HangingDisk extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("hanging:/");
        }

        @Override
        public FSDataInputStream open(org.apache.hadoop.fs.Path file, int bufferSize) throws IOException {
            if (TaskContext.get() != null) {
                hangAmongFirst(MINORITY, new File(TaskContext.get().getLocalProperty(MARKS)));
            }
            return super.open(file, bufferSize);
        }
    }

    /** Only a query that still runs fails the assertion. One that has failed is an error. */
    private static void assertEndsWithin(Duration time, Future<?> query)
            throws InterruptedException, ExecutionException {
        try {
            query.get(time.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw new AssertionError("The query still runs after " + time, e);
        }
    }

    private Future<?> hungExport() throws InterruptedException {
        File marks = folder;
        viewTables("file:");
        ForeachPartitionFunction<Row> export = rows -> hangAmongFirst(1, marks);
        Dataset<Row> joined = spark.sql("SELECT a FROM l JOIN r ON a = b").repartition(1);
        Future<?> query =
                CompletableFuture.runAsync(() -> joined.foreachPartition(export), work -> new Thread(work).start());
        while (!mark(marks, 1).exists() && !query.isDone()) {
            Thread.sleep(50);
        }
        return query;
    }

    private RunningStage newestStage() {
        return Collections.max(RunningStage.all(spark.sparkContext()), Comparator.comparing(RunningStage::id));
    }

    private void viewTables(String schemeOfRight) {
        spark.conf().set(MARKS, folder.toString());
        spark.read().schema("a LONG").parquet(tables + "/left").createOrReplaceTempView("l");
        spark.read().schema("b LONG").parquet(schemeOfRight + tables + "/right").createOrReplaceTempView("r");
    }

    private static String holderOfNewestShuffle() {
        var shuffles = ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker()).shuffleStatuses();
        int newest = asJava(shuffles).keySet().stream()
                .mapToInt(id -> (Integer) id)
                .max()
                .orElseThrow();
        return Stream.of(shuffles.apply(newest).mapStatuses())
                .filter(Objects::nonNull)
                .map(output -> output.location().executorId())
                .findFirst()
                .orElse("0");
    }

    private static long processOf(String executor) {
        return ProcessHandle.current()
                .children()
                .filter(child -> Failable.get(() -> Files.readString(Path.of("/proc/" + child.pid() + "/cmdline")))
                        .contains("--executor-id\0" + executor + "\0"))
                .findFirst()
                .orElseThrow()
                .pid();
    }

    private static void signal(String signal, long process) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill " + signal + " " + process).start().waitFor();
    }

    private void hangFor(HangWatch watch, Duration time, int moreTasks, int inAll) throws InterruptedException {
        File marks = folder;
        spark.sparkContext().setLocalProperty("watched", "true");
        var unused = tasks(moreTasks).foreachAsync(any -> hangAmongFirst(WORKERS, marks));
        spark.sparkContext().setLocalProperty("watched", null);
        while (watch.hostsRunningFor(time).size() < inAll) {
            Thread.sleep(50);
        }
    }

    private void join(Stage stage, Function0<Boolean> atRow) throws IOException {
        spark.conf().set(Setting.SHARED_TABLE.key(), stage.sharedTable);
        spark.conf().set(Setting.CLAIM_UNITS.key(), stage.claims);
        UDF2<Long, Long, Boolean> visit = (a, b) -> b != stage.key || atRow.call();
        String out = folder + "/out";

        spark.read()
                .schema("a LONG")
                .parquet(tables + "/left")
                .join(spark.read().schema("b LONG").parquet(tables + "/right"), col("a").equalTo(col("b")), "full")
                .withColumn("visited", udf(visit, BooleanType).apply(col("a"), col("b")))
                .write()
                .parquet(out);

        JoinReport report = Manifest.read(new Configuration(), new org.apache.hadoop.fs.Path(out))
                .report();
        assertThat(report.stages()).map(StageSpan::name).contains(stage.title);
        assertThat(spark.read().parquet(out).collectAsList().stream()
                        .sorted(Comparator.comparing(row -> row.getLong(1))))
                .isEqualTo(LongStream.rangeClosed(0, ROWS)
                        .mapToObj(key -> RowFactory.create(key == ROWS ? null : key, key, true))
                        .toList());
    }

    private List<Worker> executors() {
        return LiveWorkers.find(spark.sparkContext());
    }

    private JavaRDD<Integer> tasks(int count) {
        return JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(Collections.nCopies(count, 0), count);
    }

    private static boolean hangAmongFirst(int attempts, File marks) throws IOException {
        for (int attempt = 1; attempt <= attempts; attempt++) {
            if (mark(marks, attempt).createNewFile()) {
                while (mark(marks, attempt).exists()) {
                    Thread.interrupted();
                    LockSupport.parkNanos(50_000_000);
                }
                break;
            }
        }
        return true;
    }

    private static File mark(File marks, int attempt) {
        return new File(marks, "hang-" + attempt);
    }
}
