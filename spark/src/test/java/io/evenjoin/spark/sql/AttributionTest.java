package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * As-of joins, windows and counts finish on one key with 90 billion pairs, in every spelling. Testing those pairs would take hours, so
 * the time limit tells whether a spelling was understood. Click i comes 3 seconds after impression i, and they are 10 seconds apart.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class AttributionTest {
    private static final long ROWS = 300_000;
    private static final String BEFORE = "clicks c LEFT JOIN impressions i ON c.k = i.k AND i.ts <= c.ts";
    private static final String ROW_NUMBER =
            "SELECT a, b FROM (SELECT a, b, row_number() OVER (PARTITION BY %s ORDER BY i.ts DESC, b) AS n FROM "
                    + BEFORE + ") WHERE n = 1";

    @TempDir
    private static Path folder;

    private static TestSessions sessions;

    @BeforeAll
    static void start() {
        sessions = new TestSessions(folder);
        write("clicks", "id AS a", "id * 10 + 3", "IF(id = 77777, 277778, id) AS twin");
        write("impressions", "id AS b", "id * 10", "5 AS life");
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c.t - i.t BETWEEN 0 AND 5",
                "abs(i.ts - c.ts) < INTERVAL 5 SECONDS",
                "c.t >= i.t AND c.t - i.t <= i.life",
                "(unix_timestamp(c.ts) - unix_timestamp(i.ts)) / 60 BETWEEN 0 AND 0.1",
                "abs(CAST(c.ts AS DOUBLE) - CAST(i.ts AS DOUBLE)) <= 4",
                "datediff(c.day, i.day) = 3",
                "timestampdiff(SECOND, i.ts, c.ts) BETWEEN 1 AND 4",
                "(c.t BETWEEN i.t AND i.t + 1 OR i.t - c.t BETWEEN -4 AND -2)",
                "(c.t BETWEEN i.t AND i.t + 5 OR i.t IS NULL OR c.t IS NULL)",
                "a BETWEEN b - 1000000 AND b + 1000000 AND c.t BETWEEN i.t AND i.t + 5"
            })
    void aWindowIsABandInAnySpelling(String window) {
        for (String zone : window.contains("i.ts") ? List.of("UTC", "America/Los_Angeles") : List.of("UTC")) {
            SparkSession spark = session();
            spark.conf().set("spark.sql.session.timeZone", zone);
            assertEachClickHasItsImpression(
                    spark.sql("SELECT a, b FROM clicks c JOIN impressions i ON c.k = i.k AND " + window), ROWS);
        }
    }

    static Stream<String> asOfJoins() {
        return Stream.of(
                ROW_NUMBER.formatted("a"),
                ROW_NUMBER.formatted("CAST(a AS STRING)"),
                "SELECT a, max_by(b, i.ts) AS b FROM " + BEFORE + " GROUP BY a",
                "SELECT a, max(i.t) div 10 AS b FROM impressions i JOIN clicks c ON c.k = i.k AND c.t > i.t GROUP BY c.k, a",
                "SELECT a, min_by(b, c.ts - i.ts) AS b FROM " + BEFORE
                        + " AND c.ts - i.ts < INTERVAL 7 DAYS GROUP BY a",
                "SELECT a, max_by(b, i.t) AS b FROM " + BEFORE.replace("ts", "t")
                        + " AND c.t - i.t < 604800 GROUP BY a");
    }

    @ParameterizedTest
    @MethodSource("asOfJoins")
    void anAsOfJoinIsFoundInAnySpelling(String query) {
        SparkSession spark = session();
        assertThat(explain(spark, query)).contains("as of ");
        assertEachClickHasItsImpression(spark.sql(query), ROWS);
        assertEachClickHasItsImpression(writtenByUs(spark.sql(query)), ROWS);
    }

    /** No sample finds the one repeated id. */
    @ParameterizedTest
    @ValueSource(strings = {"twin", "CAST(twin AS STRING)", "IF(twin = 277778, NULL, twin)"})
    void ourWriteKeepsOneOfTwoClicksWithTheSameId(String id) {
        Dataset<Row> written = writtenByUs(session().sql(ROW_NUMBER.formatted(id)));
        assertEachClickHasItsImpression(written, ROWS - 1);
        assertThat(sorted(written.where("a IN (77777, 277778)"))).containsExactly("[277778,277778]");
    }

    /** Each click's partner is the last impression with its own remainder, which lies up to 50,000 rows back. */
    @Test
    void fewClicksFindTheirPartnersFarBackUnderAFurtherTest() throws IOException {
        String query = """
            SELECT a, max_by(b, i.t) AS b FROM (SELECT * FROM clicks WHERE a % 30000 = 7) c
            LEFT JOIN impressions i ON c.k = i.k AND i.t <= c.t AND (a + b) % 50000 = 14 GROUP BY a""";
        List<String> expected = LongStream.iterate(7, a -> a < ROWS, a -> a + 30_000)
                .mapToObj(a -> "[%d,%d]".formatted(a, a - (2 * a - 14) % 50_000))
                .map(row -> row.replaceFirst("-\\d+", "null"))
                .toList();
        SparkSession spark = session();
        assertThat(sorted(spark.sql(query))).containsExactlyInAnyOrderElementsOf(expected);
        Dataset<Row> written = writtenByUs(spark.sql(query));
        assertThat(sorted(written)).containsExactlyInAnyOrderElementsOf(expected);
        Path manifest = Path.of(URI.create(written.inputFiles()[0])).resolveSibling("_manifest.json");
        assertThat(Files.readString(manifest)).containsPattern("\"rounds\" ?: ?[23]");
    }

    @Test
    void sparksOwnAsOfJoinIsOurs() {
        SparkLine.assumeAtLeast("4.3", "ASOF JOIN");
        SparkSession spark = session();
        spark.conf().set("spark.sql.join.asofJoin.enabled", "true");
        for (String on : List.of(" ON c.k = i.k", "")) {
            String query = "SELECT a, b FROM clicks c LEFT ASOF JOIN impressions i MATCH_CONDITION (c.ts >= i.ts)" + on;
            assertEachClickHasItsImpression(spark.sql(query), ROWS);
            assertEachClickHasItsImpression(writtenByUs(spark.sql(query)), ROWS);
        }
    }

    @Test
    void mergeAsOfIsOursAndKeepsItsFiltersPushedDown() throws ReflectiveOperationException {
        SparkLine.assumeAtLeast("4.3", "An as-of join that reaches the planner");
        SparkSession spark = session();
        Dataset<Row> merged =
                mergeAsOf(spark.table("clicks"), spark.table("impressions"), "ts", "INTERVAL 1 HOUR", "backward");
        assertEachClickHasItsImpression(writtenByUs(merged.select("a", "b")), ROWS);
        Dataset<Row> some = merged.where("a < 1000").select("a", "b");
        assertThat(some.queryExecution().executedPlan().toString()).contains("as of ", "LessThan(a,1000)");
        assertEachClickHasItsImpression(some, 1000);
    }

    @ParameterizedTest
    @CsvSource({
        "backward, UTC, true, ts, true",
        "forward, UTC, true, t, true",
        "nearest, UTC, true, t, false",
        "backward, America/Los_Angeles, true, ts, false",
        "backward, UTC, false, t, false"
    })
    void mergeAsOfStaysSparksWhereItsDistanceMayDisagree(
            String direction, String zone, String ansi, String time, boolean ours) throws ReflectiveOperationException {
        SparkLine.assumeAtLeast("4.3", "An as-of join that reaches the planner");
        List<Dataset<Row>> results = new ArrayList<>();
        for (String mode : List.of("auto", "never")) {
            SparkSession spark = session();
            spark.conf().set(Setting.MODE.key(), mode);
            spark.conf().set("spark.sql.session.timeZone", zone);
            spark.conf().set("spark.sql.ansi.enabled", ansi);
            Dataset<Row> merged = mergeAsOf(
                            spark.table("clicks").where("a < 50"),
                            spark.table("impressions").where("b < 40"),
                            time,
                            null,
                            direction)
                    .select("a", "b");
            assertThat(merged.queryExecution().executedPlan().toString().contains("as of "))
                    .isEqualTo(ours && mode.equals("auto"));
            results.add(merged);
        }
        assertThat(sorted(results.get(0))).hasSize(50).isEqualTo(sorted(results.get(1)));
    }

    /** We cannot know in time that the join will be Spark's, so its own as-of operator must be able to run it. */
    @ParameterizedTest
    @ValueSource(strings = {"backward", "forward"})
    void mergeAsOfUnderARandomSplitFallsBack(String direction) throws ReflectiveOperationException {
        SparkLine.assumeAtLeast("4.3", "An as-of join that reaches the planner");
        SparkSession spark = session();
        Dataset<Row> merged = mergeAsOf(
                spark.table("clicks").where("a < 50"),
                spark.table("impressions").where("b < 60"),
                "ts",
                "INTERVAL 1 MINUTE",
                direction);
        Dataset<Row> all = merged.selectExpr("a", direction.equals("forward") ? "b - 1 AS b" : "b")
                .randomSplit(new double[] {1})[0];
        assertThat(all.queryExecution().executedPlan().toString()).doesNotContain("EvenJoin");
        assertEachClickHasItsImpression(all, 50);
    }

    @Test
    void countsAndSumsUnderAnInequalityMakeNoPairs() {
        Row totals = session()
                .sql("SELECT count(*), sum(b), sum(a), max(i.t) FROM " + BEFORE + " GROUP BY c.k")
                .first();
        long n = ROWS;
        assertThat(List.of(totals.get(0), totals.get(1), totals.get(2), totals.get(3)))
                .containsExactly(n * (n + 1) / 2, (n - 1) * n * (n + 1) / 6, (n - 1) * n * (n + 1) / 3, (n - 1) * 10);
    }

    @Test
    void thePlanSaysWhenEveryPairIsTested() {
        String query = "SELECT a, b FROM clicks c JOIN impressions i ON c.k = i.k AND ";
        assertThat(explain(session(), query + "(a + b) % 1000 = 0"))
                .contains("testing every pair of equal keys (about 90,000,000,000)");
        assertThat(explain(session(), query + "abs(a - b) < 5"))
                .contains("EvenJoin")
                .doesNotContain("every pair");
    }

    /** Calls what pandas' {@code merge_asof} calls, which is private in Scala. */
    @SuppressWarnings("unchecked")
    private static Dataset<Row> mergeAsOf(
            Dataset<Row> left, Dataset<Row> right, String time, String tolerance, String direction)
            throws ReflectiveOperationException {
        Method joinAsOf = Stream.of(left.getClass().getMethods())
                .filter(method -> method.getName().equals("joinAsOf") && method.getParameterTypes()[3] == Column.class)
                .findFirst()
                .orElseThrow();
        return (Dataset<Row>) joinAsOf.invoke(
                left,
                right,
                left.col(time),
                right.col(time),
                left.col("k").equalTo(right.col("k")),
                "leftouter",
                tolerance == null ? null : expr(tolerance),
                true,
                direction);
    }

    private static void assertEachClickHasItsImpression(Dataset<Row> pairs, long clicks) {
        Row counts = pairs.selectExpr("count(*)", "count_if(a = b)").first();
        assertThat(List.of(counts.getLong(0), counts.getLong(1))).containsOnly(clicks);
    }

    private static Dataset<Row> writtenByUs(Dataset<Row> rows) {
        Path out = folder.resolve(UUID.randomUUID().toString());
        rows.write().parquet(out.toString());
        assertThat(out.resolve("_manifest.json")).exists();
        return rows.sparkSession().read().parquet(out.toString());
    }

    private static void write(String table, String id, String time, String more) {
        sessions.newSession()
                .range(0, ROWS, 1, 3)
                .selectExpr(id, "1 AS k", time + " AS t", more)
                .selectExpr("*", "timestamp_seconds(t) AS ts", "date_from_unix_date(CAST(t AS INT)) AS day")
                .write()
                .parquet(folder.resolve(table).toString());
    }

    private static SparkSession session() {
        SparkSession spark = sessions.newSession();
        SparkSession.setActiveSession(spark);
        spark.conf().set("spark.sql.session.timeZone", "UTC");
        spark.conf().unset(Setting.MIN_TASK_ROWS.key());
        for (String table : List.of("clicks", "impressions")) {
            spark.read().parquet(folder.resolve(table).toString()).createOrReplaceTempView(table);
        }
        return spark;
    }
}
