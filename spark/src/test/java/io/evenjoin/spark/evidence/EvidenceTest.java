package io.evenjoin.spark.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.plan.JoinPolicy;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.execution.ui.SparkListenerSQLAdaptiveExecutionUpdate;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which joins the mode auto takes, with its default thresholds, and that it leaves the plan of any other as it is. */
class EvidenceTest {
    private static final AtomicInteger UDF_CALLS = new AtomicInteger();

    @TempDir
    static Path folder;

    private static SparkSession context;
    private static volatile CountDownLatch broadcast;

    private final SparkSession stock = withTables(SparkLine.create(builder()));
    private final SparkSession spark = withTables(SparkLine.create(builder().withExtensions(new EvenJoinExtensions())));

    /**
     * In {@code t}, {@code hot} has one value on the last 20,000 rows, and {@code warm} on 6,000 scattered rows. {@code many} has
     * 3,000 values on 100 scattered rows each, and {@code few} is sorted, with 3 rows for each value.
     */
    @BeforeAll
    static void start() {
        context = builder()
                .master("local[4]")
                .config("spark.default.parallelism", 200)
                .getOrCreate();
        context.range(0, 300_000, 1, 3)
                .selectExpr(
                        "id",
                        "IF(id >= 280000, -1, id) AS hot",
                        "string(IF(id % 50 = 0, -1, id)) AS warm",
                        "id % 3000 AS many",
                        "id div 3 AS few",
                        "int(id div 100000) AS day")
                .write()
                .partitionBy("day")
                .parquet(folder.resolve("t").toString());
    }

    @AfterAll
    static void stop() {
        context.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM t a JOIN t b USING (hot)",
                "FROM t a FULL JOIN t b USING (warm)",
                "SELECT * FROM t a JOIN t b ON a.HOT + 1 = b.hot + 1 WHERE a.day = 2 AND b.id % 2 = 0",
                "FROM t a ANTI JOIN t b ON a.hot = b.hot AND a.id < b.id",
                "FROM range(20000) a JOIN range(20000) b ON a.id div 20000 = b.id div 20000",
                "FROM (SELECT DISTINCT * FROM t) JOIN t USING (hot)",
                "FROM (SELECT hot FROM t JOIN range(3000) r ON many = r.id) JOIN t USING (hot)",
                "FROM (SELECT a.hot, b.few FROM t a LEFT JOIN t b ON a.id = b.id AND b.day = 0) JOIN t USING (hot)",
                "FROM (SELECT id, max_by(hot, few) hot FROM t GROUP BY id) JOIN t USING (hot)",
                "FROM (SELECT id, first(hot) hot FROM t GROUP BY id) JOIN t USING (hot)",
                "FROM (SELECT *, lag(id) OVER (PARTITION BY many ORDER BY id) FROM t) JOIN t USING (hot)",
                "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY few) n FROM t) JOIN t USING (hot) WHERE n = 1"
            })
    void aSampleShowsAKeyWithALargeProductEvenIfSparkWouldBroadcast(String query) {
        assertThat(plan(spark, query)).containsPattern("EvenJoin .* because a sample shows a key with about");
    }

    @Test
    void theEstimateIsClose() {
        assertThat(plan(spark, "FROM t a JOIN t b USING (hot)")).contains("about 20,000 x 20,000 rows");
        String halves = "SELECT hot FROM t WHERE id % 2 = 0 UNION ALL SELECT hot FROM t WHERE id % 2 = 1";
        assertThat(plan(spark, "FROM (%s) JOIN t USING (hot)".formatted(halves)))
                .contains("about 20,000 x 20,000 rows");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM t a JOIN t b USING (id)",
                "FROM t a JOIN t b USING (many)",
                "FROM t a JOIN t b ON a.hot = b.id",
                "FROM t a SEMI JOIN t b USING (hot)",
                "SELECT * FROM t a JOIN t b USING (hot) WHERE a.day < 2",
                "SELECT * FROM t a JOIN t b USING (hot) WHERE a.id % 1000 = 0",
                "FROM t a JOIN t b USING (hot) LIMIT 20",
                "FROM (SELECT hot FROM t JOIN range(3000) r ON many = r.id AND r.id % 999 = 1) JOIN t USING (hot)",
                "FROM (SELECT hot, max(id) FROM t GROUP BY hot) JOIN t USING (hot)",
                "FROM (SELECT DISTINCT hot, id % 7 FROM t) JOIN t USING (hot)",
                "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY hot ORDER BY id) n FROM t) JOIN t USING (hot) WHERE n = 1",
                "SELECT a.day, sum(b.id) FROM t a JOIN t b USING (few) GROUP BY ALL",
                "SELECT c.day, sum(a.id) FROM t a JOIN t b USING (id) JOIN t c ON a.many = c.id GROUP BY ALL"
            })
    void withoutEvidenceThePlanIsSparks(String query) {
        for (String broadcastBytes : List.of("-1", "10MB")) {
            Stream.of(stock, spark)
                    .forEach(session -> session.conf().set("spark.sql.autoBroadcastJoinThreshold", broadcastBytes));
            assertThat(plan(spark, query)).isEqualTo(plan(stock, query));
        }
    }

    /** The key 0 has 10,000 groups. The sample meets each of them one to seven times. */
    @ParameterizedTest
    @ValueSource(ints = {150, 500, 1000})
    void aSampleCountsTheGroupsOfAnAggregatedSide(int rowsInThousand) {
        String side =
                "(SELECT IF(id %% 1000 < %d, 0, id) k, pmod(xxhash64(id), 10000) g, count(*) FROM range(10000000) GROUP BY 1, 2)"
                        .formatted(rowsInThousand);

        assertThat(plan(spark, "SELECT * FROM %1$s JOIN %1$s USING (k)".formatted(side)))
                .containsPattern("a key with about (9,\\d00|1[01],000) x (9,\\d00|1[01],000) rows");
    }

    @Test
    void whatNeedsOnlyTheFirstRowsIsSparksAndLeavesNoTraceOnTheTable() {
        String join = "SELECT a.id FROM t a LEFT JOIN t b ON a.hot = b.hot AND a.id ^ b.id = 1";
        Dataset<Long> ids = spark.sql(join).as(Encoders.LONG());
        List<Dataset<?>> limited = List.of(
                ids.limit(21),
                ids.coalesce(2).limit(21),
                ids.map((MapFunction<Long, Long>) id -> id + 1, Encoders.LONG()).limit(21),
                ids.mapPartitions((MapPartitionsFunction<Long, Long>) each -> each, Encoders.LONG())
                        .limit(21),
                ids.filter((FilterFunction<Long>) id -> id > 0).limit(21),
                spark.sql("SELECT EXISTS (" + join + ")"),
                spark.sql("SELECT (SELECT b.id FROM t a JOIN t b ON a.hot = b.hot AND a.id < b.id LIMIT 1)"));

        for (Dataset<?> rows : limited) {
            assertThat(rows.queryExecution().executedPlan().toString())
                    .contains("Join")
                    .doesNotContain("EvenJoin ");
            assertThat(plan(spark, join)).contains("EvenJoin ");
        }
    }

    @ParameterizedTest
    @CsvSource({"-1, 16, true", "-1, 8, false", "10MB, 16, false"})
    void existsUnderAGeneralConditionIsOursOnlyIfManyCoresReplaceOneTask(
            String broadcastBytes, int cores, boolean isOurs) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", broadcastBytes);
        spark.conf().set(Setting.CORES.key(), cores);

        assertThat(plan(
                                spark,
                                "SELECT * FROM t a WHERE EXISTS (SELECT * FROM t b WHERE a.hot = b.hot AND a.id ^ b.id = 1)")
                        .contains("EvenJoin "))
                .isEqualTo(isOurs);
    }

    @Test
    void aLargeProductOfManyKeysIsAggregatedWithoutItsPairs() {
        Dataset<Row> report = spark.sql("SELECT count(*) FROM t a JOIN t b USING (many)");
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);

        assertThat(report.collectAsList().get(0).getLong(0)).isEqualTo(3000L * 100 * 100);
        assertThat(report.queryExecution().simpleString()).contains("EvenJoinAggregate", "pairs from 600,000 rows");
    }

    /** The join has 30 million pairs, of 3,000 keys. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | pairs from 600,000 rows | SELECT * FROM pairs
            2 | nothing shows           | SELECT * FROM pairs
            1 | pairs from 600,000 rows | SELECT x, bit_xor(y) FROM pairs GROUP BY x
            1 | partitioned by the key  | SELECT k, x, bit_xor(y) FROM pairs GROUP BY k, x
            1 | partitioned by the key  | SELECT *, rank() OVER (PARTITION BY k ORDER BY x) FROM pairs
            1 | partitioned by the key  | SELECT * FROM pairs DISTRIBUTE BY k
            1 | partitioned by the key  | SELECT * FROM pairs JOIN t ON k = id
            1 | partitioned by the key  | SELECT * FROM pairs WHERE EXISTS (SELECT * FROM t WHERE k = id AND x < few + y)
            1 | partitioned by the key  | SELECT k, bit_xor(y) FROM pairs JOIN range(9) ON x = id GROUP BY k
            1 | pairs from 600,000 rows | SELECT * FROM pairs JOIN t ON k = id AND x = few
            1 | pairs from 600,000 rows | SELECT * FROM pairs JOIN range(9) ON k = id
            """)
    void aProductOfManyKeysIsOursIfEachCoreHasMuchOfItAndNoShuffleIsAdded(int cores, String reason, String query) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", 1000);
        spark.conf().set(Setting.CORES.key(), cores);
        spark.sql("CREATE TEMP VIEW pairs AS SELECT b.many k, a.id x, b.id y FROM t a JOIN t b USING (many)");
        Join product = (Join) spark.sql(query)
                .queryExecution()
                .optimizedPlan()
                .find(plan -> plan instanceof Join join
                        && join.condition().get().sql().matches(".*many.*many.*"))
                .get();
        SparkSession.setActiveSession(spark);

        assertThat(JoinPolicy.underSparksOperators(product).toString())
                .startsWith(reason.contains("pairs") ? "Right" : "Left")
                .contains(reason);
    }

    @Test
    void aProductOfManyKeysUnderAnInequalityGivesSparksRows() {
        String query =
                "SELECT count(*), bit_xor(xxhash64(a.id, b.id)) FROM t a LEFT JOIN t b ON a.many = b.many AND a.id < b.few";
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.conf().set(Setting.CORES.key(), 1);
        Dataset<Row> report = spark.sql(query);

        assertThat(report.collectAsList()).isEqualTo(stock.sql(query).collectAsList());
        assertThat(report.queryExecution().simpleString())
                .containsSubsequence("Final Plan", "EvenJoin LEFT", "pairs from 600,000 rows", "Initial Plan");
    }

    @Test
    void aLargeJoinThatFeedsOurWriteNeedsNoEvidence() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        for (boolean isLarge : List.of(true, false)) {
            spark.conf().set(Setting.MIN_JOIN_BYTES.key(), isLarge ? 1 << 20 : 1 << 30);
            Path out = folder.resolve("large-" + isLarge);

            spark.sql("SELECT a.id FROM t a JOIN t b USING (id)").write().parquet(out.toString());

            assertThat(Files.exists(out.resolve("_manifest.json"))).isEqualTo(isLarge);
        }
    }

    /** No sample can follow a side through a generator. The counts are 6,000 x 6,000 and 294,000 x 1, with or without equal ids. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            count(*) + min(a.id) + min(b.id) | 36294000 | EvenJoinAggregate
            count_if(a.id <> b.id)           | 35994000 | EvenJoin INNER
            """)
    void sparksShuffleShowsAProductThatNoSampleCan(String value, long expected, String operator) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        Dataset<Row> report = spark.sql(
                "SELECT " + value + " FROM (SELECT explode(array(id)) id, warm FROM t) a JOIN t b USING (warm)");

        assertThat(report.collectAsList().get(0).getLong(0)).isEqualTo(expected);
        assertThat(report.queryExecution().simpleString())
                .containsSubsequence(
                        "Final Plan", operator, "because Spark's shuffle shows", "MapOutputs", "Initial Plan");
    }

    /** The right side is known to be small only once it is aggregated. The left one waits for Spark to broadcast that. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            count(*) + min(a.id) + min(b.id) | JOIN      | true         | 900270000 | EvenJoinAggregate
            count(*)                         | SEMI JOIN | a.id < b.id  | 29999     | EvenJoin SEMI
            """)
    void aProductIsTakenEvenAfterSparkHasBroadcastASideFromItsShuffle(
            String value, String join, String condition, long expected, String operator) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.conf().set("spark.sql.adaptive.autoBroadcastJoinThreshold", "50MB");
        broadcast = new CountDownLatch(1);
        SparkListener listener = new SparkListener() {
            @Override
            public void onOtherEvent(SparkListenerEvent event) {
                if (event instanceof SparkListenerSQLAdaptiveExecutionUpdate update
                        && update.physicalPlanDescription().contains("BroadcastQueryStage")) {
                    broadcast.countDown();
                }
            }
        };
        UDF1<Long, Long> late = id -> {
            assertThat(broadcast.await(5, TimeUnit.MINUTES)).isTrue();
            return id % 10 == 0 ? -1 : id;
        };
        spark.udf().register("late", late, DataTypes.LongType);
        spark.sparkContext().addSparkListener(listener);
        Dataset<Row> report = spark.sql("""
                SELECT %s FROM range(0, 300000, 1, 1) a
                %s (SELECT id, max(IF(id %% 10 = 0, -1, id)) k FROM t GROUP BY id) b ON late(a.id) = k AND %s""".formatted(value, join, condition));

        assertThat(report.collectAsList().get(0).getLong(0)).isEqualTo(expected);
        assertThat(report.queryExecution().simpleString())
                .containsSubsequence("Final Plan", operator, "because Spark's shuffle shows", "Initial Plan");
        spark.sparkContext().removeSparkListener(listener);
    }

    @Test
    void whatMustStaySparksIsNotTakenAfterTheShuffleEither() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.conf().set(Setting.MIN_PAIRS.key(), 1000);
        Dataset<Row> joined =
                spark.sql("SELECT a.id FROM t a JOIN range(1000) b ON IF(a.id < 250000, 0, a.id % 1000) = b.id");
        Dataset<Row> all = joined.select("id");

        for (Dataset<Row> rows : List.of(all, joined.randomSplit(new double[] {1, 99})[0], joined.limit(5))) {
            rows.collectAsList();
            assertThat(rows.queryExecution().simpleString().contains("EvenJoin "))
                    .isEqualTo(rows == all);
        }
    }

    /** The key has 100,000 x 100 rows, of which the 100 do not show among their partition's 6,000. A sample would have shown them. */
    @ParameterizedTest
    @CsvSource({
        "a.id BETWEEN b.id AND b.id + 1, true, true",
        "a.id ^ b.id < 2, true, false",
        "a.id BETWEEN b.id AND b.id + 1, false, false"
    })
    void aHotKeyUnderABandIsTakenIfItsPartnersCannotBeCounted(String condition, boolean copied, boolean isOurs) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        // Its generated code would make so large a full join ours in any case.
        spark.conf().set("spark.sql.codegen.join.fullOuterSortMergeJoin.enabled", false);
        Dataset<Row> source = spark.sql("SELECT id, IF(id < 100, 0, id) AS k FROM t");
        (copied ? source.localCheckpoint() : source).createOrReplaceTempView("source");
        Dataset<Row> report = spark.sql(
                "SELECT count_if(a.id = b.id) FROM t a FULL JOIN source b ON IF(a.id < 100000, 0, a.id) = b.k AND "
                        + condition);

        assertThat(report.collectAsList().get(0).getLong(0)).isEqualTo(200_100);
        assertThat(report.queryExecution().simpleString().contains("EvenJoin ")).isEqualTo(isOurs);
    }

    /** Two million rows of one key, or none. */
    @ParameterizedTest
    @CsvSource({"2000000, true", "0, false"})
    void sparksShuffleShowsAKeyThatIsHotInOneSide(int hotRows, boolean isOurs) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        Dataset<Row> report = spark.sql("""
                SELECT count_if(a.id >= b.id) FROM range(0, 2300000, 1, 4) a
                LEFT JOIN t b ON IF(a.id < %d, 0, a.id %% 300000) = b.id""".formatted(hotRows));

        assertThat(report.collectAsList().get(0).getLong(0)).isEqualTo(2_300_000);
        assertThat(report.queryExecution().simpleString().contains("EvenJoin ")).isEqualTo(isOurs);
    }

    /** The files are spoilt behind Spark's back, with the same size and time, so only a remembered sample can show the key. */
    @Test
    void aSampleIsRememberedUntilItsTableChanges() throws IOException {
        Path table = folder.resolve("changing");
        String query = "SELECT * FROM parquet.`%1$s` a JOIN parquet.`%1$s` b USING (hot)".formatted(table);
        spark.table("t").select("id", "hot").coalesce(1).write().parquet(table.toString());
        Dataset<Row> later = spark.sql(query);
        assertThat(plan(spark, query)).contains("EvenJoin ");

        try (Stream<Path> files = Files.list(table)) {
            for (Path file :
                    files.filter(file -> file.toString().endsWith(".parquet")).toList()) {
                FileTime time = Files.getLastModifiedTime(file);
                Files.write(file, new byte[(int) Files.size(file)]);
                Files.setLastModifiedTime(file, time);
            }
        }
        assertThat(later.queryExecution().simpleString()).contains("EvenJoin ");

        spark.range(300_000)
                .selectExpr("id", "id AS hot")
                .write()
                .mode("overwrite")
                .parquet(table.toString());
        assertThat(plan(spark, query)).doesNotContain("EvenJoin ");
    }

    @Test
    void samplingRunsNoJobAndNoUdfAndRaisesNoError() {
        UDF1<Long, Long> counted = value -> value + UDF_CALLS.incrementAndGet();
        spark.udf().register("counted", counted, DataTypes.LongType);
        spark.sparkContext().setJobGroup("planning", "", false);

        assertThat(plan(spark, "FROM t a JOIN t b ON a.hot * 2 = b.hot * 2")).contains("EvenJoin ");
        assertThat(plan(spark, "FROM t a JOIN t b ON counted(a.hot) = b.hot")).doesNotContain("EvenJoin ");
        assertThat(plan(spark, "FROM t a JOIN t b ON 1 div (a.hot + 1) = b.hot"))
                .doesNotContain("EvenJoin ");

        spark.sparkContext().clearJobGroup();
        assertThat(UDF_CALLS).hasValue(0);
        assertThat(spark.sparkContext().statusTracker().getJobIdsForGroup("planning"))
                .isEmpty();
    }

    @Test
    void theDefaultParallelismIsNotTakenForTheCores() {
        spark.conf().set(Setting.MODE.key(), "always");

        assertThat(spark.sql("SELECT * FROM t a JOIN t b USING (id)").rdd().getNumPartitions())
                .isLessThan(40);
    }

    /** The operators, without the numbers that differ between two plans of one query. */
    private static String plan(SparkSession session, String query) {
        return session.sql(query.replaceFirst("^FROM", "SELECT * FROM"))
                .queryExecution()
                .executedPlan()
                .toString()
                .replaceAll("(#|plan_id=)\\d+", "");
    }

    private static SparkSession withTables(SparkSession session) {
        session.read().parquet(folder.resolve("t").toString()).createOrReplaceTempView("t");
        // Spark shortens a scan's description to a length that the numbers count towards.
        session.conf().set("spark.sql.maxMetadataStringLength", 1000);
        session.conf().set("spark.sql.shuffle.partitions", 50);
        return session;
    }

    private static SparkSession.Builder builder() {
        return SparkSession.builder().config("spark.log.level", "OFF");
    }
}
