package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.lang3.Validate;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All uses of an operator that depends on the order of its rows get one result. Each scan of t has another order. */
class ComputedOnceTest {
    private static final int GROUPS = 30;
    private static final String FIRST = "SELECT k, first(x) d, max(y) e FROM t GROUP BY k";

    /** Only one use reads e, so Spark computes them apart. */
    private static final String BOTH_USES = "SELECT a.e FROM picked a JOIN picked b USING (k, d)";

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void declareRows() {
        spark.conf().set(Setting.MODE.key(), "always");
        Dataset<Row> drawn = spark.sql("""
                SELECT id %% %d k, tan(id) x, cos(id) y
                FROM (SELECT explode(array_sort(transform(sequence(0, 899), id -> (java_method('java.lang.Math', 'random'), id))).id) id
                      FROM range(1))""".formatted(GROUPS));
        spark.createDataFrame(drawn.rdd(), drawn.schema()).createOrReplaceTempView("t");
        spark.sql(FIRST).createOrReplaceTempView("picked");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                FIRST,
                "SELECT k, collect_list(x) d, max(y) e FROM t GROUP BY k",
                "SELECT k, x d, y e FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY k) n FROM t) WHERE n = 1",
                "SELECT k, x d, y e FROM t ORDER BY k % 2 LIMIT 30",
                "SELECT k, first(d) d, max(e) e FROM (SELECT k, lag(x, 1, 0) OVER (ORDER BY k) d, y e FROM t) GROUP BY k",
                "WITH c AS (SELECT * FROM t) SELECT k, first(x) d, max(y) e FROM c GROUP BY k"
            })
    void aJoinOfTwoUsesLosesNoRow(String picked) {
        spark.sql("CREATE OR REPLACE TEMP VIEW picked AS " + picked);

        assertThat(spark.sql(BOTH_USES).collectAsList()).hasSize(GROUPS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                BOTH_USES,
                "SELECT e FROM picked WHERE d IN (SELECT d FROM picked)",
                "SELECT e FROM picked WHERE k < 0 OR d IN (SELECT d FROM picked WHERE d IN (SELECT d FROM picked WHERE k < 99))",
                "SELECT e FROM picked a WHERE EXISTS (SELECT 1 FROM picked b WHERE a.d = b.d)",
                "SELECT e FROM picked a WHERE 1 = (SELECT count(*) FROM picked b WHERE a.d = b.d) AND k IN (SELECT id FROM range(99))",
                "SELECT e FROM picked JOIN range(30) ON k = 7 + id DIV 30 WHERE d = (SELECT max(d) FROM picked WHERE k = 7)",
                "SELECT e FROM picked JOIN (SELECT d FROM picked WHERE k < 9 UNION ALL SELECT d FROM picked WHERE k >= 9) USING (d)",
                "SELECT k, d FROM picked WHERE e < 2 INTERSECT SELECT k, d FROM picked",
                "SELECT a.e FROM again a JOIN again b USING (k, d) JOIN picked USING (k, d)"
            })
    void whereverTheUsesAre(String query) {
        String tables = "WITH picked AS (%s), again AS (SELECT k, last(d) d, min(e) e FROM picked GROUP BY k) "
                .formatted(FIRST);

        for (boolean adaptive : List.of(true, false)) {
            spark.conf().set("spark.sql.adaptive.enabled", adaptive);
            assertThat(spark.sql(tables + query).collectAsList()).hasSize(GROUPS);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "spark.sql.exchange.reuse, false",
        "spark.sql.adaptive.localShuffleReader.enabled, false",
        "spark.evenjoin.mode, auto"
    })
    void underAnySetting(String setting, String value) {
        spark.conf().set(setting, value);

        assertThat(spark.sql(BOTH_USES).collectAsList()).hasSize(GROUPS);
    }

    @Test
    void aWriteOfTwoUsesOfADataFrameStaysOurs(@TempDir Path folder) {
        Dataset<Row> unique = spark.table("t").dropDuplicates("k");
        Path out = folder.resolve("out");

        unique.join(unique.select("x"), "x").write().parquet(out.toString());

        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(spark.read().parquet(out.toString()).count()).isEqualTo(GROUPS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", ""})
    void twoListingsOfOneFolderAreTwoTables(String firstVersionSources, @TempDir Path folder) {
        spark.conf().set("spark.sql.sources.useV1SourceList", firstVersionSources);
        spark.range(5).selectExpr("id", "id v").write().mode("append").parquet(folder.toString());
        Dataset<Row> before = spark.read().parquet(folder.toString()).dropDuplicates("id");
        spark.range(5, 8).selectExpr("id", "id v").write().mode("append").parquet(folder.toString());
        Dataset<Row> after = spark.read().parquet(folder.toString()).dropDuplicates("id");

        assertThat(after.join(before, "id", "anti").collectAsList()).hasSize(3);
    }

    @Test
    @KnownBug("K10")
    void twoSpellingsAgreeToo() {
        String query = "SELECT e FROM picked JOIN (SELECT k, first(x) d FROM t GROUP BY k) USING (k, d)";

        assertThat(spark.sql(query).collectAsList()).hasSize(GROUPS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x.earlier, y.page FROM b x JOIN b y USING (id, n)",
                "SELECT x.page, y.earlier FROM b x JOIN b y USING (k, id, n) WHERE k < 99",
                "SELECT x.cost, y.page FROM a x LEFT JOIN a y ON x.id = y.id AND x.n = y.n AND y.n < 99 WHERE y.page < 2"
            })
    void aCastThatOneUseComputesForAllRowsKeepsNoWindowsApart(String query) {
        spark.conf().set("spark.sql.ansi.enabled", true);
        Dataset<Row> clicks = spark.sql("SELECT k, string(x) id, string(k) day, x cost, y page FROM t");
        spark.createDataFrame(clicks.rdd(), clicks.schema().asNullable()).createOrReplaceTempView("clicks");
        String tables = """
                WITH a AS (SELECT *, row_number() OVER (PARTITION BY k ORDER BY int(day)) n FROM clicks),
                  b AS (SELECT *, lag(cost) OVER (PARTITION BY k ORDER BY id) earlier FROM a)
                """;

        assertThat(spark.sql(tables + query).collectAsList().size()).isEqualTo(900);
    }

    @Test
    @KnownBug(value = "computed-once", symptom = "900")
    void norOneThatTheyComputeForDifferentRows() {
        spark.conf().set("spark.sql.ansi.enabled", true);
        String query = """
                WITH a AS (SELECT *, row_number() OVER (PARTITION BY k ORDER BY %s) n FROM t)
                SELECT l.y FROM a l JOIN a r USING (x, n) WHERE l.k < 99 AND r.k > -1""";
        Validate.validState(spark.sql(query.formatted("k")).collectAsList().size() == 900);

        assertThat(spark.sql(query.formatted("int(string(k))")).collectAsList().size())
                .isEqualTo(900);
    }

    @Test
    void aComparedSumBesideItKeepsSparksDigits() {
        spark.sql("SELECT 0 k, sum(x) d, first(x) e FROM VALUES 1e30, 1D, -1e30 v(x)")
                .createOrReplaceTempView("picked");
        String query = BOTH_USES.replace("a.e", "d, a.e");

        assertThat(spark.sql(query).collectAsList()).hasToString("[[0.0,1.0E30]]");
        assertThat(explain(spark, query)).contains("ComputedOnce");
    }

    @Test
    @KnownBug(value = "mixed types", symptom = "column: [y], physicalType: BINARY")
    void aColumnOfAnotherTypeFailsNothingWhereNoUseReadsIt(@TempDir Path folder) {
        spark.sql("SELECT 1 k, 2 x, 'text' y").write().parquet(folder + "/day=1");
        spark.sql("SELECT 1 k, 2 x, 3 y").write().parquet(folder + "/day=2");
        spark.read()
                .schema("k int, x int, y int, day int")
                .parquet(folder.toString())
                .createOrReplaceTempView("t");

        Dataset<Row> query = spark.sql("""
                WITH c AS (SELECT day, k, first(x) d, max(y) e FROM t GROUP BY day, k)
                SELECT a.e FROM c a JOIN c b USING (k, d) WHERE a.day = 2""");

        assertThatCode(() -> assertThat(query.collectAsList()).hasToString("[[3], [3]]"))
                .doesNotThrowAnyException();
    }

    @Test
    @KnownBug(value = "computed-once", symptom = "CAST_INVALID_INPUT")
    void norDoesABadValueInAPartitionThatAJoinPrunes(@TempDir Path folder) {
        spark.conf().set(Setting.MODE.key(), "auto");
        spark.conf().set("spark.sql.ansi.enabled", true);
        spark.sql("SELECT id, if(id % 2 = 0, '1', 'n/a') day, int(id % 2) + 1 region FROM range(0, 2000, 1, 1)")
                .write()
                .partitionBy("region")
                .parquet(folder + "/clicks");
        spark.sql("SELECT * FROM VALUES (1, 'ok'), (2, 'test') v(region, name)")
                .coalesce(1)
                .write()
                .parquet(folder + "/regions");

        String query = """
                WITH w AS (SELECT *, row_number() OVER (PARTITION BY region ORDER BY int(day)) n FROM parquet.`%1$s/clicks`),
                  g AS (SELECT w.* FROM w JOIN parquet.`%1$s/regions` USING (region) WHERE name = 'ok')
                SELECT count(a.n), sum(a.n) FROM g a JOIN g b ON a.region = b.region AND b.n = 1""".formatted(folder);
        Validate.validState(sessions.sparksRows(query).size() == 1);

        assertThatCode(() -> assertThat(spark.sql(query).collectAsList()).hasToString("[[1000,500500]]"))
                .doesNotThrowAnyException();
    }

    @Test
    void aComparedSumIsComputedOnceToo() {
        spark.sql("SELECT k, sum(x) d, max(y) e FROM t GROUP BY k").createOrReplaceTempView("picked");

        assertThat(spark.sql(BOTH_USES + " WHERE a.d <> a.e").collectAsList()).hasSize(GROUPS);
        assertThat(explain(spark, BOTH_USES)).contains("ComputedOnce");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", ""})
    void onlyWhatSomeUseNeedsIsReadAndOnlyOnce(String firstVersionSources, @TempDir Path folder) {
        String table = folder.resolve("table").toString();
        spark.table("t").selectExpr("*", "1 unread").write().parquet(table);
        spark.conf().set("spark.sql.sources.useV1SourceList", firstVersionSources);
        spark.read().parquet(table).createOrReplaceTempView("t");
        Dataset<Row> query = spark.sql("""
                WITH c AS (SELECT k, first(x) d, max(y) e, max(unread) FROM t GROUP BY k)
                SELECT e, (SELECT max(d) FROM c WHERE k = 2) FROM c JOIN range(9) ON k = id WHERE k = 1""");

        assertThat(query.collectAsList()).hasSize(1);
        assertThat(query.queryExecution().executedPlan().toString())
                .contains("ComputedOnce", "ReusedExchange", "Or(EqualTo(k,")
                .doesNotContain("unread");
    }

    @ParameterizedTest
    @ValueSource(strings = {"""
                WITH c AS (SELECT k, a, row_number() OVER (PARTITION BY k ORDER BY a DESC) n FROM l)
                SELECT * FROM (SELECT k, collect_list(n) FROM c GROUP BY k) JOIN c USING (k) WHERE n = 1""", """
                WITH b AS (SELECT *, row_number() OVER (PARTITION BY k ORDER BY a) n FROM (SELECT *, 6 / day q FROM l)),
                c AS (SELECT *, lag(a) OVER (PARTITION BY day ORDER BY a) unread FROM b)
                SELECT count(*) FROM c x JOIN c y USING (a) WHERE x.n > 0 AND y.n > 0""", """
                WITH c AS (SELECT *, row_number() OVER (PARTITION BY day ORDER BY a) n FROM (SELECT *, 6 / day q FROM l))
                SELECT count(x.n), max(y.q + y.n) FROM c x LEFT JOIN c y ON x.a = y.a AND y.day > 0""", """
                WITH c AS (SELECT *, row_number() OVER (PARTITION BY day ORDER BY 6 / day, a) n FROM l WHERE a IS NOT NULL)
                SELECT count(x.n), max(y.n) FROM c x LEFT JOIN c y ON x.a = y.a AND y.day > 0 AND y.n = 1 WHERE x.day > 0""", """
                WITH c AS (SELECT day, first(a) f, 6 / min(day) q, min(day) m FROM l GROUP BY day)
                SELECT x.q, y.f FROM c x JOIN c y USING (day) WHERE x.m <> 0""", """
                WITH c AS (SELECT day, max_by(array(7)[day], a) f FROM l GROUP BY day)
                SELECT x.f, y.day FROM c x JOIN c y ON x.day <= y.day WHERE x.day = 0""", """
                WITH c AS (SELECT day, first(a) f FROM l GROUP BY day)
                SELECT day, (SELECT count(*) FROM c WHERE day > 0) FROM c JOIN c y USING (day)""", """
                WITH drawn AS (SELECT * FROM l WHERE rand() < day + 1), c AS (SELECT day, max_by(a, a) f FROM drawn GROUP BY day)
                SELECT k FROM drawn JOIN c USING (day) WHERE day = 1 AND a <= (SELECT min(f) FROM c WHERE day = 2)""", """
                WITH c AS (SELECT max_by(a, a) f FROM l)
                SELECT b, (SELECT f FROM c WHERE f > 9 * b), g FROM r JOIN c ON b < f, LATERAL (SELECT count(*) g FROM c WHERE f = b)""", """
                WITH c AS (SELECT day, max_by(a, a) f FROM l GROUP BY day)
                SELECT b, (SELECT count(f) FROM c WHERE day = b), (SELECT max(f) FROM c WHERE day = b + 1) FROM r"""})
    void theRowsAreSparks(String query) {
        spark.conf().set("spark.sql.ansi.enabled", true);

        assertThat(sorted(spark.sql(query))).isNotEmpty().isEqualTo(sessions.sparksRows(query));
    }

    /** Without an order, an object aggregate keeps 128 groups, and then moves the first row of the next to its end. */
    @ParameterizedTest
    @ValueSource(strings = {"""
                c AS (SELECT *, row_number() OVER (PARTITION BY k ORDER BY cost) n FROM (SELECT * FROM clicks DISTRIBUTE BY k SORT BY k, id))
                SELECT path FROM (SELECT k, collect_list(id) path FROM c GROUP BY k) JOIN c USING (k) WHERE n = 1""", """
                c AS (SELECT *, row_number() OVER (PARTITION BY k ORDER BY cost) n FROM steps)
                SELECT path FROM (SELECT k, collect_list(id) path FROM c WHERE step < 4 GROUP BY k) JOIN c USING (k) WHERE n = 1""", """
                b AS (SELECT *, row_number() OVER (PARTITION BY k ORDER BY cost) n FROM (SELECT * FROM clicks DISTRIBUTE BY k SORT BY k, id)),
                c AS (SELECT *, lead(cost) OVER (PARTITION BY k ORDER BY cost) unread FROM b)
                SELECT path FROM (SELECT k, collect_list(id) path FROM c GROUP BY k) JOIN c USING (k) WHERE n = 1""", """
                c AS (SELECT k, max(step) last FROM steps GROUP BY k)
                SELECT /*+ BROADCAST(c) */ collect_list(id) path FROM steps JOIN c USING (k) WHERE step < last GROUP BY k""", """
                c AS (SELECT * FROM clicks ORDER BY k, id LIMIT 2500)
                SELECT path FROM (SELECT k, collect_list(id) path FROM c GROUP BY k) JOIN (SELECT k, max(cost) FROM c GROUP BY k) USING (k)"""})
    void eachUseKeepsTheOrderThatItHasInSpark(String rest, @TempDir Path folder) {
        spark.sql("SELECT id % 600 k, id, hash(id) cost FROM range(0, 3000, 1, 2)")
                .write()
                .parquet(folder + "/clicks");
        spark.read().parquet(folder + "/clicks").createOrReplaceTempView("clicks");
        spark.conf().set(Setting.MODE.key(), "auto");
        spark.conf().set("spark.sql.execution.replaceHashWithSortAgg", true);

        List<Row> paths = spark.sql("""
                WITH steps AS (SELECT *, row_number() OVER (PARTITION BY k ORDER BY id) step FROM clicks),
                """ + rest).collectAsList();

        assertThat(paths).hasSizeGreaterThan(400);
        assertThat(paths).allSatisfy(path -> assertThat(path.<Long>getList(0)).isSorted());
    }

    /** Whether or not a use reads the window, all get the same rows from under it. */
    @ParameterizedTest
    @ValueSource(strings = {"", "AND b.n > 0", "AND a.n = b.n"})
    void whatIsUnderAWindowIsComputedOnce(String reading) {
        String query = """
                WITH c AS (SELECT *, row_number() OVER (ORDER BY k % 2) n FROM picked)
                SELECT a.e FROM c a JOIN c b ON a.k = b.k AND a.d = b.d\s""" + reading;

        assertThat(spark.sql(query).collectAsList()).hasSize(GROUPS);
        assertThat(explain(spark, query).split("ComputedOnce")).hasSize(3);
    }

    @Test
    void anyFilterThatAllUsesHaveReachesTheTable() {
        String query = """
                WITH c AS (SELECT day, first(a) f FROM l GROUP BY day), odd AS (SELECT * FROM c WHERE day % 2 = 1)
                SELECT * FROM odd JOIN odd again USING (day, f)""";

        assertThat(explain(spark, query)).contains("ComputedOnce").containsPattern("DataFilters: .* % 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE picked", BOTH_USES})
    void aCacheIsStillFound(String cached) {
        Dataset<Row> cache = spark.sql(cached).cache();
        try {
            assertThat(explain(spark, BOTH_USES)).contains("InMemoryTableScan");
            assertThat(spark.sql(BOTH_USES).collectAsList()).hasSize(GROUPS);
        } finally {
            cache.unpersist();
        }
    }
}
