package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.plan.Fallback;
import io.evenjoin.spark.plan.JoinEligibility;
import io.evenjoin.spark.plan.JoinPolicy;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.HintInfo;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.JoinHint;
import org.apache.spark.sql.catalyst.plans.logical.NO_BROADCAST_AND_REPLICATION$;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.ui.SQLExecutionUIData;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.Option;

/** Which joins of plain SQL run on our operator, and what the user is told of the others. */
class StrategyTest {
    private static TestSessions sessions;
    private final SparkSession spark = sessions.newSession();

    @BeforeAll
    static void start(@TempDir Path folder) {
        sessions = new TestSessions(folder);
        sessions.newSession().table("r").write().bucketBy(3, "k").saveAsTable("bucketed");
        sessions.newSession().table("l").write().partitionBy("day").saveAsTable("unanalysed");
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | SELECT * FROM l FULL JOIN r USING (k)
            1 | SELECT * FROM l FULL JOIN range(3) ON k = id + 5
            1 | SELECT * FROM l JOIN bucketed ON a = b
            2 | SELECT * FROM l LEFT JOIN r ON l.k = r.k FULL JOIN r s ON a = s.b
            2 | SELECT * FROM (l JOIN r USING (k)) JOIN (SELECT b AS c FROM r) ON a = c ORDER BY a, b LIMIT 7
            1 | SELECT day, count(*) FROM l JOIN r USING (k) GROUP BY day
            1 | SELECT * FROM l JOIN (SELECT b % 1500 AS k, max(b) FROM r GROUP BY 1) USING (k)
            1 | SELECT * FROM (SELECT * FROM l DISTRIBUTE BY a) JOIN (SELECT * FROM r DISTRIBUTE BY k) USING (k)
            1 | SELECT * FROM l WHERE k IN (SELECT k FROM r)
            1 | SELECT * FROM l WHERE NOT EXISTS (SELECT 1 FROM r WHERE r.k = l.k AND b > a)
            1 | SELECT * FROM l JOIN r ON l.k = r.k AND a + b > (SELECT max(b) FROM r)
            1 | SELECT (SELECT count(*) FROM l JOIN r USING (k))
            1 | SELECT /*+ EVENJOIN */ * FROM l JOIN range(3) ON k = id
            1 | SELECT /*+ EVENJOIN(t) */ * FROM l JOIN range(3) s ON k = s.id JOIN range(3) t ON day = t.id
            1 | SELECT * FROM l WHERE k IN (SELECT /*+ EVENJOIN */ id FROM range(3))
            """)
    void equiJoinsCanBeOursWithAdaptiveExecutionOnOrOff(int joins, String query) {
        spark.conf().set(Setting.MODE.key(), query.contains("EVENJOIN") ? "auto" : "always");
        for (boolean adaptive : List.of(true, false)) {
            spark.conf().set("spark.sql.adaptive.enabled", adaptive);

            assertThat(Pattern.compile("EvenJoin ")
                            .matcher(explain(spark, query))
                            .results())
                    .hasSize(joins);
            assertThat(sorted(spark.sql(query))).isNotEmpty().isEqualTo(sessions.sparksRows(query));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            right side is small enough   | SELECT * FROM l JOIN range(3) ON k = id
            left side is small enough    | SELECT * FROM range(3) RIGHT JOIN l ON k = id
            nothing shows a skewed key   | SELECT * FROM l JOIN r ON a = b
            on (l.a = CAST(r.b AS DOUBLE | SELECT * FROM (SELECT double(a) a FROM l) l JOIN r ON a = b
            a limit above it             | SELECT * FROM l JOIN r USING (k) LIMIT 5
            the hint merge               | SELECT /*+ MERGE(l) */ * FROM l JOIN r USING (k)
            the hint no_evenjoin         | SELECT /*+ NO_EVENJOIN */ * FROM l JOIN r USING (k)
            no equality                  | SELECT * FROM l JOIN r ON a < b
            no such type of join         | SELECT k IN (SELECT k FROM r) OR a = 1 FROM l WHERE a IN (SELECT b FROM r) OR a = 1
            """)
    void explainSaysWhyAJoinFallsBack(String reason, String query) {
        assertThat(explain(spark, query)).doesNotContain("EvenJoin ").contains("falls back to Spark", reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Right(it feeds evenjoin's write | SELECT * FROM l JOIN r ON a = b
            Right(it feeds evenjoin's write | SELECT * FROM l JOIN bucketed USING (k)
            Right(it feeds evenjoin's write | SELECT * FROM l LEFT JOIN range(3) ON k = id
            Left(its right side is small    | SELECT * FROM l JOIN r USING (k) LEFT JOIN range(3) ON day = id
            Left(its right side is small    | SELECT * FROM l JOIN range(3) ON k = id
            Left(its sides have under 500   | SELECT * FROM range(3) FULL JOIN range(5) USING (id)
            Right(it feeds evenjoin's write | SELECT * FROM l JOIN bucketed ON a = bucketed.k
            """)
    void aJoinThatFeedsOurWriteIsOursIfItIsLargeOrSkewed(String decision, String query) {
        assertThat(underOurWrite(query)).startsWith(decision);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Right(it feeds evenjoin's write | SELECT * FROM l JOIN range(3) ON k = id
            Right(it feeds evenjoin's write | SELECT * FROM l ANTI JOIN range(3) ON k = id WHERE a > 5
            Left(its right side is small    | SELECT * FROM l JOIN range(3) ON k = id WHERE a > (SELECT min(b) FROM r)
            Left(its right side is small    | SELECT a, k, day, text FROM l JOIN range(3) ON k = id
            Left(its right side is small    | SELECT * FROM (SELECT DISTINCT * FROM l) JOIN range(3) ON a = id
            """)
    void soIsABroadcastJoinThatScansMuchParquet(String decision, String query, @TempDir Path folder)
            throws IOException {
        makeLeftLargeAndWide(folder);

        assertThat(underOurWrite(query)).startsWith(decision);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | SELECT * FROM l JOIN range(3) s(x) ON k = x
            false | SELECT * FROM l JOIN range(3) s(x) ON k = x JOIN range(5) t(y) ON a = y
            true  | SELECT * FROM l LEFT JOIN range(3) s(x) ON k = x LEFT JOIN range(5) t(y) ON a = y
            true  | SELECT /*+ EVENJOIN(s) */ * FROM l JOIN range(3) s(x) ON k = x JOIN range(5) t(y) ON a = y
            """)
    void aLongScanIsNoReasonUnderFurtherBroadcasts(boolean ours, String query, @TempDir Path folder)
            throws IOException {
        makeLeftLargeAndWide(folder);

        String plan = explain(spark, "INSERT INTO " + TestSessions.tableFor(spark, query) + " " + query);

        assertThat(plan.contains("EvenJoin ")).as(plan).isEqualTo(ours);
    }

    private void makeLeftLargeAndWide(Path folder) throws IOException {
        byte[] small = Files.readAllBytes(Path.of(URI.create(spark.table("l").inputFiles()[0])));
        // A hole before the footer makes the file large, and takes no disk.
        try (RandomAccessFile large = new RandomAccessFile(folder + "/large.parquet", "rw")) {
            large.write(small);
            large.seek(512 << 20);
            large.write(small);
        }
        spark.read()
                .schema(spark.table("l").schema().toDDL() + ", c INT, d INT, e INT, f INT, g INT, h INT, i INT, j INT")
                .parquet(folder.toString())
                .createOrReplaceTempView("l");
    }

    @Test
    void aSmallJoinThatFeedsOurWriteIsOursIfItIsSkewed() {
        spark.conf().set(Setting.MIN_JOIN_BYTES.key(), 1 << 20);

        assertThat(underOurWrite("SELECT * FROM l JOIN bucketed USING (k)")).startsWith("Right(a sample shows");
    }

    @Test
    void aTableWithoutStatisticsCountsWithItsFiles() {
        spark.conf().set(Setting.MIN_JOIN_BYTES.key(), 1 << 20);

        assertThat(underOurWrite("SELECT * FROM unanalysed FULL JOIN r ON a = b"))
                .startsWith("Left(its sides have under");
    }

    @Test
    void theSettingForcesItOnOrOffAndAHintOutranksIt() {
        spark.conf().set(Setting.MODE.key(), "always");
        assertThat(explain(spark, "SELECT * FROM l JOIN range(3) ON k = id")).contains("EvenJoin ");

        spark.conf().set(Setting.MODE.key(), "never");
        assertThat(explain(spark, "SELECT * FROM l JOIN r USING (k)")).contains("spark.evenjoin.mode is never");
        assertThat(spark.table("l")
                        .join(spark.table("r").hint("evenjoin"), "k")
                        .queryExecution()
                        .simpleString())
                .contains("EvenJoin ");

        spark.conf().set(Setting.MODE.key(), "on");
        assertThatThrownBy(() -> spark.sql("SELECT * FROM l JOIN r USING (k)").count())
                .hasMessageContaining("spark.evenjoin.mode is 'on'");
    }

    @Test
    void anObservedSideIsCountedOnce() throws InterruptedException {
        Observation seen = new Observation();
        Dataset<Row> joined =
                spark.table("l").observe(seen, functions.expr("count(*) AS n")).join(spark.table("r"), "k", "full");

        joined.collectAsList();

        assertThat(seen.getAsJava()).containsEntry("n", 2000L);
    }

    @Test
    void theJoinOfAMergeFallsBack() {
        Join join = (Join) spark.sql("SELECT * FROM l FULL JOIN r ON a = b")
                .queryExecution()
                .optimizedPlan();
        JoinHint ofMerge = new JoinHint(
                Option.apply(new HintInfo(Option.apply(NO_BROADCAST_AND_REPLICATION$.MODULE$))), Option.empty());
        Join merge = new Join(join.left(), join.right(), join.joinType(), join.condition(), ofMerge);

        assertThat(JoinEligibility.unsupported(join).isEmpty()).isTrue();
        assertThat(JoinPolicy.underSparksOperators(merge)
                        .swap()
                        .toOption()
                        .get()
                        .why())
                .contains("must stay in one task");
    }

    @Test
    void sidesWithoutPartitionsGiveNoRows() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.sql("CREATE TABLE nothing (k INT) USING parquet");

        assertThat(sorted(spark.sql("SELECT * FROM nothing a LEFT JOIN nothing b USING (k) JOIN nothing c USING (k)")))
                .isEmpty();
    }

    /** Spark's broadcast would leave the large side unread until an overwrite may have deleted it. */
    @Test
    void aJoinStaysOursIfASideProvesTinyAtRunTime() {
        String query = "SELECT * FROM l JOIN (SELECT DISTINCT * FROM r WHERE k = 0 AND b < 1200) USING (k)";
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", 2000);
        Dataset<Row> joined = spark.sql(query);

        assertThat(sorted(joined)).isEqualTo(sessions.sparksRows(query));
        assertThat(joined.queryExecution().simpleString())
                .containsSubsequence("Final Plan", "EvenJoin ", "Initial Plan", "EvenJoin ")
                .doesNotContain("BroadcastHashJoin");
    }

    @Test
    void aStreamFallsBack() throws Exception {
        spark.conf().set(Setting.MODE.key(), "always");
        Dataset<Row> left = spark.table("l");
        var stream = spark.readStream()
                .schema(left.schema())
                .parquet(left.inputFiles()[0].replaceAll("[^/]*$", ""))
                .join(spark.table("r"), "k")
                .writeStream()
                .format("memory")
                .queryName("streamed")
                .start();

        stream.processAllAvailable();
        stream.stop();

        assertThat(lastExecution().physicalPlanDescription()).contains("Join").doesNotContain("EvenJoin");
        assertThat(sorted(spark.table("streamed"))).isEqualTo(sessions.sparksRows("SELECT * FROM l JOIN r USING (k)"));
    }

    /** The profile sees every row. A sample takes a key of three rows a side for hot under a few seeds, such as 6991. */
    @Test
    void theSqlTabShowsWhatTheJoinDid() throws TimeoutException {
        spark.conf().set(Setting.SAMPLE_STRIDE.key(), 1);
        int rows = spark.sql("SELECT * FROM l FULL JOIN r USING (k)")
                .collectAsList()
                .size();

        assertThat(shownOnOurNode())
                .containsEntry("number of output rows", String.format(Locale.US, "%,d", rows))
                .containsEntry("keys hot in both", "1")
                .containsEntry("rows of keys hot in both", "20,000")
                .containsEntry("hot key 1, left rows", "200")
                .containsEntry("hot key 1, right rows", "100")
                .containsEntry("busiest worker's load, % of the average", "100")
                .containsKeys("rounds", "spill size");
    }

    @Test
    void theSqlTabShowsSanitizedKeysUnderAnyPlan(@TempDir Path folder) throws TimeoutException {
        String join = "SELECT /*+ EVENJOIN */ a, b FROM l JOIN r ON '<b>pin ' || l.k = '<b>pin ' || r.k";
        spark.conf().set("spark.sql.redaction.string.regex", "pin");
        spark.conf().set(Setting.SHOWN_KEYS.key(), 5);
        for (boolean adaptive : List.of(true, false)) {
            spark.conf().set("spark.sql.adaptive.enabled", adaptive);

            spark.sql(join).repartition(2).sort("a").collectAsList();
            assertThat(shownOnOurNode()).containsEntry("hot key 1 [?b?(redacted) 0], left rows", "200");

            spark.sql(join)
                    .write()
                    .parquet(folder.resolve("adaptive-" + adaptive).toString());
            assertThat(shownOnOurNode()).containsEntry("hot key 1 [?b?(redacted) 0], left rows", "200");
        }

        spark.conf().unset(Setting.SHOWN_KEYS.key());
        spark.sql(join).collectAsList();
        assertThat(shownOnOurNode().keySet()).isNotEmpty().noneMatch(label -> label.contains("["));
    }

    @Test
    void aJoinUnderARandomSplitFallsBack() {
        spark.conf().set(Setting.MODE.key(), "always");
        Dataset<Row> joined = spark.sql("SELECT * FROM l JOIN r USING (k)");
        Dataset<Row> half = joined.randomSplit(new double[] {1, 1})[0];

        QueryExecution split = half.select("a").queryExecution();
        assertThat(split.simpleString()).doesNotContain("EvenJoin ");
        assertThat(new FallbackReasons().generateExtendedInfo(split.executedPlan()))
                .contains("randomSplit");
        assertThat(half.join(spark.table("r"), "b").queryExecution().simpleString())
                .containsOnlyOnce("EvenJoin ");
        assertThat(joined.queryExecution().simpleString()).contains("EvenJoin ");
    }

    private String underOurWrite(String query) {
        Join join = (Join) spark.sql(query)
                .queryExecution()
                .optimizedPlan()
                .find(Join.class::isInstance)
                .get();
        return spark.withActive(
                () -> JoinPolicy.underOurWrite(join).left().map(Fallback::why).toString());
    }

    private Map<String, String> shownOnOurNode() throws TimeoutException {
        SQLExecutionUIData execution = lastExecution();
        var values = spark.sharedState().statusStore().executionMetrics(execution.executionId());
        Map<String, String> shown = new HashMap<>();
        Expressions.list(spark.sharedState()
                        .statusStore()
                        .planGraph(execution.executionId())
                        .allNodes())
                .stream()
                .filter(node -> node.name().equals("EvenJoin"))
                .flatMap(node -> Expressions.list(node.metrics()).stream())
                .forEach(metric -> shown.put(metric.name(), values.apply(metric.accumulatorId())));
        return shown;
    }

    private SQLExecutionUIData lastExecution() throws TimeoutException {
        spark.sparkContext().listenerBus().waitUntilEmpty();
        return spark.sharedState().statusStore().executionsList().last();
    }
}
