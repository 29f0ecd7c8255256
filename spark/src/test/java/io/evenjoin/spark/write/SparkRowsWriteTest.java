package io.evenjoin.spark.write;

import static org.apache.commons.lang3.Validate.validState;
import static org.apache.spark.sql.types.DataTypes.DoubleType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.size.Refusal;
import io.evenjoin.core.size.ResultLimit;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.execution.SparkRowsProducer;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.plan.WithoutOurJoins;
import io.evenjoin.spark.report.ReportPage;
import io.evenjoin.spark.rerun.NewPlan;
import io.evenjoin.spark.rerun.RecordWrittenShuffles;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.size.BoundedRows;
import io.evenjoin.spark.size.FreeSpaceCheck;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.SparkPlan;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Our join fails on a value, so Spark's join computes the rows that our writer and commit take. */
class SparkRowsWriteTest {
    private static final String JOIN =
            "SELECT %s FROM (%s) l JOIN range(120) r ON l.k = r.id AND only_in_spark(l.k + r.id) >= 0";
    private static final String OUR_JOIN = "FROM range(0, 600, 1, 6) l(n) JOIN range(120) ON pmod(n, 120) = id";
    private static final AtomicBoolean HAS_FAILED = new AtomicBoolean();
    private static final AtomicBoolean LOSES = new AtomicBoolean();
    private static final Set<Long> FIRST_TASKS = ConcurrentHashMap.newKeySet();
    private static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.log.level", "OFF")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config("spark.sql.shuffle.partitions", 6)
                .config(Setting.MODE.key(), "always")
                .config("spark.sql.adaptive.coalescePartitions.enabled", false)
                .config(Setting.WHOLE_STATEMENTS.key(), true)
                .config(Setting.BATCH_ROWS.key(), 64)
                .getOrCreate();
        spark.udf()
                .register(
                        "salt",
                        (UDF1<Long, Long>) any -> ThreadLocalRandom.current().nextLong(1000),
                        LongType);
        spark.udf().register("drift", (UDF1<Long, Double>) k -> LOSES.get() ? k : Math.nextUp((double) k), DoubleType);
        spark.udf().register("only_in_spark", (UDF1<Long, Long>) SparkRowsWriteTest::onlyInSpark, LongType);
        spark.udf().register("losing", (UDF1<Long, Long>) SparkRowsWriteTest::losing, LongType);
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 100})
    void writesEveryValue(int partitions) {
        String columns =
                "k, nullif(n %% 7, 0) a, concat('t', n) b, array(n, NULL) c, named_struct('x', n / 2) d, int(k %% %d) p"
                        .formatted(Math.max(1, partitions));
        String left = "SELECT id % 120 k, id n FROM range(0, 3000, 1, 2)";

        Dataset<Row> read =
                written(JOIN.formatted(columns, left), partitions == 0 ? new String[0] : new String[] {"p"});

        assertThat(read.orderBy("b").collectAsList())
                .isEqualTo(spark.sql("SELECT %s FROM (%s) ORDER BY b".formatted(columns, left))
                        .collectAsList());
    }

    /** Whatever the salts are, each key has five rows. With checksums, Spark 4.1 notices the loss itself. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsOneComputationAfterALoss(boolean checksums) {
        useSparksChecksums(checksums);
        String salted =
                "SELECT k, count(*) OVER (PARTITION BY salt) m FROM (SELECT id % 120 k, salt(id) salt FROM range(0, 600, 1, 6))";
        LOSES.set(true);

        Dataset<Row> read = written(JOIN.formatted("k, losing(m) m", salted));

        assertThat(LOSES).as("the loss is yet to come").isFalse();
        assertThat(read.groupBy("k").count().collectAsList()).hasSize(120).allMatch(key -> key.getLong(1) == 5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPARTITION(6, k)", "REPARTITION(6)", "REPARTITION_BY_RANGE(6, n)", "REPARTITION(6, r)"})
    void keepsFinishedTasksIfTheLostRowsComeOutTheSame(String hint) {
        assertEachRowOnceAfterALoss("SELECT /*+ %s */ * FROM (%s)".formatted(hint, numbered("rand(7) r")));

        assertThat(FIRST_TASKS).hasSize(1);
    }

    /** The first differs as a sum of doubles does, in the last bit. In the second only the partitions differ. */
    @ParameterizedTest
    @CsvSource({"drift(n) r, r", "0D r, salt(n)"})
    void writesAgainIfTheLostRowsGoElsewhere(String column, String key) {
        assertEachRowOnceAfterALoss("SELECT * FROM (%s) DISTRIBUTE BY %s".formatted(numbered(column), key));

        assertThat(FIRST_TASKS).hasSize(2);
    }

    @Test
    void aWindowOverOurJoinKeepsItsFinishedTasks() {
        Dataset<Row> read = afterALoss("SELECT losing(count(*) OVER (PARTITION BY n % 50)) m " + OUR_JOIN);

        assertThat(read.collectAsList()).hasSize(600).allMatch(row -> row.getLong(0) == 12);
        assertThat(FIRST_TASKS).hasSize(1);
    }

    /** The filter passes 300 rows at first, so adaptive execution drops the limit. After the loss it passes all 600. */
    @Test
    void aPlanThatWasAdaptedToLostRowsIsMadeAnew() {
        String growing =
                "SELECT n " + OUR_JOIN + " WHERE n < 300 OR drift(n + id) > n + id + rand() * 0 DISTRIBUTE BY n";

        assertThat(afterALoss("SELECT n FROM (%s) WHERE losing(n) > -1 - rand() LIMIT 400".formatted(growing))
                        .count())
                .isEqualTo(400);
    }

    @Test
    void sparksJoinCanTakeOverWithACollatedColumn() {
        String left = "SELECT id k, cast(id AS string) COLLATE UTF8_LCASE c FROM range(100)";
        SparkLine.assumeAtLeast("4.0", "Collations");

        assertThat(written(JOIN.formatted("/*+ EVENJOIN(r) */ c", left) + " LIMIT 20")
                        .count())
                .isEqualTo(20);
    }

    @Test
    void refusesOneRowOverTheLimit() {
        assertThatThrownBy(() -> writeAtMost(999)).hasMessageContainingAll("[RESULT_TOO_LARGE]", "999 rows");
        assertThat(folder).isEmptyDirectory();

        assertThat(writeAtMost(1000).manifest().rows()).isEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource({"900, RESULT_TOO_LARGE", "10, DISK_FULL"})
    void isBlamedForAFullDiskOnlyIfItHasFilledIt(long writtenBytes, ErrorCode expected) {
        BoundedRows rows = new BoundedRows(
                spark.sparkContext(),
                rowsOf(spark.range(10).toDF()),
                ResultLimit.ofFreeSpace(1000),
                new FreeSpaceCheck(wanted -> wanted == 0 ? 1000 : 0, () -> writtenBytes));
        SinkFactory<String> full = (attempt, memoryBytes) -> {
            throw new UncheckedIOException(new IOException("No space left on device"));
        };

        assertThatThrownBy(() -> rows.run(full, JoinProgress.NONE))
                .satisfies(failure -> assertThat(JobFailures.of(failure).code()).isEqualTo(expected));
    }

    @Test
    void itsReportClaimsNoMeasurement() throws IOException {
        assertThat(new ReportPage("out", writeAtMost(1000).manifest(), false).html())
                .contains("1,000 rows", "Spark computed them")
                .doesNotContain("busiest worker", "left rows");
    }

    @Test
    @KnownBug("load-after-a-takeover")
    void theLoadOfSparksJoinIsReported() {
        String out = folder.resolve("out").toString();
        HAS_FAILED.set(false);

        spark.sql(JOIN.formatted("k", "SELECT id % 120 k FROM range(600)"))
                .write()
                .parquet(out);

        Manifest manifest = Manifest.read(new Configuration(), new org.apache.hadoop.fs.Path(out));
        validState(HAS_FAILED.get() && manifest.rows().intValueExact() == 600);
        assertThat(manifest.report().workers()).anyMatch(worker -> worker.rowsIn() > 0);
    }

    static SparkRowsProducer rowsOf(Dataset<Row> query) {
        return new SparkRowsProducer(
                query.schema(), () -> query.queryExecution().toRdd(), () -> {});
    }

    private Dataset<Row> afterALoss(String query) {
        useSparksChecksums(false);
        LOSES.set(true);
        HAS_FAILED.set(true);
        FIRST_TASKS.clear();
        Path out = folder.resolve("out");

        spark.sql(query).write().parquet(out.toString());

        assertThat(LOSES).as("the loss is yet to come").isFalse();
        assertThat(out.resolve("_manifest.json")).exists();
        return spark.read().parquet(out.toString());
    }

    private static String numbered(String column) {
        return JOIN.formatted("k, n, " + column, "SELECT id % 120 k, id n FROM range(0, 600, 1, 6)");
    }

    private void assertEachRowOnceAfterALoss(String shuffled) {
        useSparksChecksums(false);
        LOSES.set(true);
        FIRST_TASKS.clear();
        Dataset<Row> query = spark.sql("SELECT losing(n) n, k, r FROM (%s)".formatted(shuffled));
        LogicalPlan plan = query.queryExecution().optimizedPlan();
        RecordWrittenShuffles.in(plan);
        SparkPlan rows =
                WithoutOurJoins.apply(() -> NewPlan.of(query.queryExecution().sparkSession(), plan));
        HAS_FAILED.set(true);

        commit(new SparkRowsProducer(query.schema(), rows::execute, () -> {}), SizeLimit.FREE_SPACE);

        assertThat(LOSES).as("the loss is yet to come").isFalse();
        assertThat(spark.read().parquet(folder.resolve("out").toString()).collectAsList())
                .map(row -> row.getLong(0))
                .hasSize(600)
                .doesNotHaveDuplicates();
    }

    private static void useSparksChecksums(boolean checksums) {
        spark.conf().set("spark.sql.shuffle.orderIndependentChecksum.enabled", checksums);
        spark.conf().set("spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch", checksums);
    }

    private Committed writeAtMost(long rows) {
        return commit(rowsOf(plainJoin()), new SizeLimit(Optional.of(rows), Refusal.UNQUOTED));
    }

    private static Dataset<Row> plainJoin() {
        return spark.sql(
                "SELECT /*+ NO_EVENJOIN */ * FROM range(0, 1000, 1, 2) l(a) JOIN range(0, 1000, 1, 2) r(b) ON a = b");
    }

    private Committed commit(SparkRowsProducer rows, SizeLimit limit) {
        WriteRequest request =
                new WriteRequest(folder.resolve("out").toString(), false, "", "", Map.of(), limit, Partitioning.NONE);
        return CommittedJoin.of(plainJoin(), CommittedJoin.folder(spark, request), request)
                .runFrom(rows, JoinProgress.NONE);
    }

    private Dataset<Row> written(String query, String... partitionColumns) {
        Path out = folder.resolve("out");
        HAS_FAILED.set(false);
        spark.sql(query).write().partitionBy(partitionColumns).parquet(out.toString());
        assertThat(HAS_FAILED).isTrue();
        assertThat(out.resolve("_manifest.json")).exists();
        return spark.read().parquet(out.toString());
    }

    private static Long onlyInSpark(Long value) {
        if (StackWalker.getInstance()
                .walk(calls -> calls.anyMatch(call -> call.getClassName().startsWith("io.evenjoin.core.join")))) {
            HAS_FAILED.set(true);
            throw new ArithmeticException("a bad value");
        }
        return value;
    }

    /** Loses all map output in the third task. One core runs the tasks in order, so two have written their files. */
    private static Long losing(Long value) {
        if (TaskContext.getPartitionId() == 0) {
            FIRST_TASKS.add(TaskContext.get().taskAttemptId());
        }
        if (TaskContext.getPartitionId() == 2 && HAS_FAILED.get() && LOSES.getAndSet(false)) {
            MapOutputTrackerMaster tracker =
                    (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
            tracker.removeOutputsOnExecutor(SparkEnv.get().executorId());
        }
        return value;
    }
}
