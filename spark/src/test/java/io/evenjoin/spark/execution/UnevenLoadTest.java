package io.evenjoin.spark.execution;

import static org.apache.commons.lang3.Validate.validState;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Manifest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToLongFunction;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Joins that could break the bound on the load on a calm cluster. They are planned for workers of one core, and a single task
 * that has over twice such a worker's average breaks the bound wherever it runs.
 */
@Timeout(300)
class UnevenLoadTest {
    private static final int WORKERS = 8;
    private static final Queue<TaskMetrics> TASKS = new ConcurrentLinkedQueue<>();

    private static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.log.level", "OFF")
                .config("spark.shuffle.compress", false)
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.CORES.key(), WORKERS)
                .config(Setting.MIN_JOIN_BYTES.key(), 1)
                .config(Setting.SEED.key(), 1)
                .getOrCreate();
        spark.sparkContext().addSparkListener(new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd event) {
                Optional.ofNullable(event.taskMetrics()).ifPresent(TASKS::add);
            }
        });
    }

    @AfterEach
    void restoreSettings() {
        spark.conf().unset("spark.sql.adaptive.enabled");
        spark.conf().unset(Setting.BATCH_ROWS.key());
        spark.conf().unset(Setting.WHOLE_CHUNKS.key());
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void theRowsThatALookupAddsCountAsLoad() {
        table("clicks", 1000, 2, "id k", "least(id, 1) campaign");
        table("impressions", 1000, 2, "id k");
        table("tags", 10_001, 1, "if(id = 0, 1, 0) campaign", "id tag");

        JoinReport report = write(
                "SELECT /*+ BROADCAST(tags) */ k, tag FROM clicks FULL JOIN impressions USING (k) LEFT JOIN tags USING (campaign)");

        validState(report.counts().result().longValueExact() == 10_999, "%s", report.counts());
        assertThat(report.workers().stream().mapToLong(WorkerLoad::rowsOut).sum())
                .isEqualTo(10_999);
    }

    @Test
    void aFilterAndALookupWithUniqueKeysAreCountedAtTheSink() {
        table("clicks", 1000, 2, "id k", "id % 10 campaign");
        table("impressions", 1000, 2, "id k");
        table("campaigns", 5, 1, "id campaign", "repeat('x', 1000) name");

        JoinReport report = write(
                "SELECT /*+ BROADCAST(campaigns) */ k, name FROM clicks FULL JOIN impressions USING (k) JOIN campaigns"
                        + " ON campaigns.campaign = nvl(clicks.campaign, 0)");

        assertThat(report.counts().projected()).as("it is still a lookup").isEqualTo(-500);
        assertThat(report.workers().get(0).rowsOut()).isEqualTo(500);
        assertThat(report.workers().get(0).bytesOut()).isBetween(500_000L, 550_000L);
    }

    @ParameterizedTest
    @CsvSource({"/*+ BROADCAST(tags) */, true", "/*+ BROADCAST(tags) */, false", "'', true", "'', false"})
    void theRowsOfALookupThatMultipliesAreSpread(String hint, boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);

        assertThatMultipliedRowsAreSpread(hint + " k, tag");
    }

    /** The write must number the rows as a query does, which has Spark's broadcast join. */
    @Test
    @KnownBug("R8")
    void theRowsOfALookupThatMultipliesAreSpreadUnderGeneratedIds() {
        assertThatMultipliedRowsAreSpread("k, tag, monotonically_increasing_id() id");
    }

    @Test
    @KnownBug("K74")
    void aComputedColumnThatIsWideForOneKeyIsSpread() {
        table("clicks", 1000, 2, "if(id < 16, 0, id) k");
        table("impressions", 1000, 2, "id k");

        write("SELECT k, if(k = 0, sequence(1, 100000 + k), NULL) wide FROM clicks FULL JOIN impressions USING (k)");

        long most = most(task -> task.outputMetrics().bytesWritten());
        long all = TASKS.stream()
                .mapToLong(task -> task.outputMetrics().bytesWritten())
                .sum();
        assertThat(most).isLessThanOrEqualTo(2 * all / WORKERS);
    }

    /** Four clicks of one key have 100,000 tags each. */
    private void assertThatMultipliedRowsAreSpread(String columns) {
        table("clicks", 1000, 2, "if(id < 4, 0, id) k", "if(id < 4, 0, 1) campaign");
        table("impressions", 1000, 2, "id k");
        table("tags", 100_001, 1, "if(id = 0, 1, 0) campaign", "id tag");

        JoinReport report = write(
                "SELECT " + columns + " FROM clicks FULL JOIN impressions USING (k) LEFT JOIN tags USING (campaign)");

        validState(report.workers().get(0).rowsOut() == 400_999, "%s", report.workers());
        assertThat(most(task -> task.outputMetrics().recordsWritten()))
                .isBetween(1L, 2 * report.workers().get(0).load() / WORKERS);
    }

    /** The documents lie evenly in 16 files. */
    @Test
    void aFewWideRowsAreScannedBySeveralTasks() {
        table("documents", 800, 16, "id k", "repeat(md5(string(id)), 600) text");
        table("narrow", 20_000, 2, "id k");

        JoinReport report = write("SELECT * FROM narrow FULL JOIN documents USING (k)");

        assertThatNoScanHasTooManyBytes(report);
    }

    /** DuckDB's footers do not have the size of the values, and the dictionary's mean length is small. */
    @Test
    void theRowsOfALongValueInADictionaryAreScannedBySeveralTasks() throws SQLException {
        duckDbTable(
                "agents",
                "SELECT k, if(k < 1000, repeat('Mozilla ', 3000), 'agent ' || k % 1000) agent FROM range(100000) t(k)",
                "ROW_GROUP_SIZE 10000, DICTIONARY_SIZE_LIMIT 2000");
        table("narrow", 20_000, 2, "id k");

        assertThatNoScanHasTooManyBytes(write("SELECT * FROM narrow FULL JOIN agents USING (k)"));
    }

    /** With small batches the driver measures less, and leaves this table to the workers. Only a filter keeps them from doing that in the stage of the profile. */
    @ParameterizedTest
    @CsvSource({
        "4096, true, false, auto",
        "4096, k >= 0, false, auto",
        "256, true, false, auto",
        "256, k >= 0, true, auto",
        "256, k >= 0, true, always"
    })
    void tasksShareALargePage(int batchRows, String filter, boolean hasStage, String wholeChunks) throws SQLException {
        spark.conf().set(Setting.BATCH_ROWS.key(), batchRows);
        spark.conf().set(Setting.WHOLE_CHUNKS.key(), wholeChunks);
        duckDbTable(
                "page",
                "SELECT k, if(k < 750, repeat(md5(k::TEXT), 1000), '') AS text FROM range(100000) t(k)",
                "DICTIONARY_SIZE_LIMIT 1");
        table("narrow", 20_000, 2, "id k");

        JoinReport report = write("SELECT * FROM narrow FULL JOIN (SELECT * FROM page WHERE " + filter + ") USING (k)");

        assertThatNoScanHasTooManyBytes(report);
        assertThat(report.counts().stored()).isEqualTo(100_000);
        assertThat(report.stages().stream().anyMatch(stage -> stage.name().equals("measure")))
                .isEqualTo(hasStage);
    }

    /** No statistics can show that the filter keeps only a sixteenth of the table, all in one place. */
    @Test
    void theRowsThatAFilterKeepsAreRoutedBySeveralTasksAndAllThatItSeesAreLoad() {
        table("days", 640_000, 1, "id k");
        table("narrow", 1000, 1, "id k");

        JoinReport report =
                write("SELECT * FROM (SELECT * FROM days WHERE k div 40000 = 5) FULL JOIN narrow USING (k)");

        assertThat(most(task -> task.shuffleWriteMetrics().recordsWritten())).isLessThanOrEqualTo(2 * 41_000 / WORKERS);
        assertThat(report.workers().get(0).rowsIn()).isEqualTo(641_000 + 41_000);
        assertThat(report.counts().stored()).isEqualTo(41_000);
    }

    @Test
    void aLargePartitionThatSparkComputesIsRoutedBySeveralTasksAndItsCopyingIsLoad() {
        table("narrow", 1000, 1, "id k");

        JoinReport report = write("SELECT * FROM (SELECT id k FROM range(0, 160000, 1, 1)) FULL JOIN narrow USING (k)");

        assertThat(most(task -> task.shuffleReadMetrics().recordsRead())).isLessThanOrEqualTo(2 * 161_000 / WORKERS);
        assertThat(report.workers().get(0).rowsIn()).isEqualTo(160_000 + 2 * 161_000);
        assertThat(report.largestScan().rows()).isEqualTo(160_000);
        assertThat(written().agg(functions.sum("k")).first().getLong(0)).isEqualTo(160_000L * 159_999 / 2);
    }

    @Test
    void aWriteAndAQueryNumberTheRowsOfDividedScansAlike() {
        table("days", 320_000, 1, "id k");
        String query = """
                SELECT k, monotonically_increasing_id() n FROM (SELECT * FROM days WHERE k div 20000 = 5)
                FULL JOIN (SELECT id * 2 k FROM range(0, 60000, 1, 1)) USING (k)""";

        write(query);

        assertThat(new HashSet<>(written().collectAsList())
                        .equals(new HashSet<>(spark.sql(query).collectAsList())))
                .isTrue();
    }

    @Test
    @KnownBug("R9")
    void aGzipFileIsScannedBySeveralTasks() {
        JoinReport report = writeJoinOfGzipFile();

        assertThat(most(task -> task.inputMetrics().recordsRead()))
                .isLessThanOrEqualTo(2 * report.workers().get(0).load() / WORKERS);
    }

    @Test
    void theReportHasTheScanOfAGzipFile() {
        assertThat(writeJoinOfGzipFile().largestScan().rows()).isEqualTo(20_000);
    }

    /** Of 128 equal keys, one passes the condition with all its pairs, and the others with none. */
    @Test
    void aJoinThatFeedsSparkSpreadsTheOutputOfOneKey() {
        long rows = 128 * 600;
        table("l", rows, 4, "id % 128 k", "if(id % 128 = 0, -1, id) t");
        table("r", rows, 4, "id % 128 k", "id u");
        Dataset<Row> joined = spark.sql("SELECT /*+ EVENJOIN */ t, u FROM l JOIN r ON l.k = r.k AND (t ^ u) < 0");

        LongSummaryStatistics byTask = joined
                .queryExecution()
                .toRdd()
                .toJavaRDD()
                .mapPartitions(output -> {
                    long count = 0;
                    for (; output.hasNext(); output.next()) {
                        count++;
                    }
                    return List.of(count).iterator();
                })
                .collect()
                .stream()
                .mapToLong(Long::longValue)
                .summaryStatistics();

        validState(joined.queryExecution().executedPlan().toString().contains("EvenJoin"));
        validState(byTask.getSum() == 600 * 600, "%s", byTask);
        long scannedAndReceived = 2 * 2 * rows;
        assertThat(byTask.getMax()).isLessThanOrEqualTo(2 * (scannedAndReceived + byTask.getSum()) / WORKERS);
    }

    private JoinReport writeJoinOfGzipFile() {
        String path = folder.resolve("csv").toString();
        spark.range(0, 20_000, 1, 1).write().option("compression", "gzip").csv(path);
        spark.read().schema("k BIGINT").csv(path).createOrReplaceTempView("csv");
        table("narrow", 1000, 1, "id k");
        return write("SELECT * FROM csv FULL JOIN narrow USING (k)");
    }

    private static void assertThatNoScanHasTooManyBytes(JoinReport report) {
        assertThat((double) most(task -> task.shuffleWriteMetrics().bytesWritten()))
                .isLessThanOrEqualTo(2 * report.workers().get(0).loadBytes() / WORKERS);
    }

    private void duckDbTable(String name, String query, String options) throws SQLException {
        String path = folder.resolve(name + ".parquet").toString();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (" + query + ") TO '" + path + "' (" + options + ")");
        }
        spark.read().parquet(path).createOrReplaceTempView(name);
    }

    private Dataset<Row> written() {
        return spark.read().parquet(folder.resolve("out").toString());
    }

    private void table(String name, long rows, int files, String... columns) {
        String path = folder.resolve(name).toString();
        spark.range(0, rows, 1, files).selectExpr(columns).write().parquet(path);
        spark.read().parquet(path).createOrReplaceTempView(name);
    }

    /** The greatest value among the tasks of the last write. */
    private static long most(ToLongFunction<TaskMetrics> metric) {
        awaitListeners();
        return TASKS.stream().mapToLong(metric).max().orElseThrow();
    }

    private static void awaitListeners() {
        Failable.run(() -> spark.sparkContext().listenerBus().waitUntilEmpty(60_000));
    }

    private JoinReport write(String query) {
        String out = folder.resolve("out").toString();
        awaitListeners();
        TASKS.clear();
        spark.sql(query).write().parquet(out);
        return Manifest.read(new Configuration(), new org.apache.hadoop.fs.Path(out))
                .report();
    }
}
