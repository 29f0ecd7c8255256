package io.evenjoin.spark.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sum of doubles equals another use of itself, though each computation of its table gives the rows in another order. */
class ComparedSumsTest {
    private static final int GROUPS = 30;
    private static final List<String> FUNCTIONS = List.of(
            "sum(x)",
            "sum(float(x))",
            "sum(x) FILTER (WHERE y > 0)",
            "avg(x)",
            "avg(k)",
            "stddev(x)",
            "var_pop(x)",
            "skewness(x)",
            "kurtosis(x)",
            "covar_samp(x, y)",
            "corr(x, y)",
            "regr_slope(y, x)",
            "regr_intercept(y, x)");

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    /** The first four groups have only nulls, an infinity, both infinities, and a NaN. */
    @BeforeEach
    void declareRows() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set("spark.sql.exchange.reuse", false);
        spark.sql("""
                SELECT id %% %d k, cos(id) y, CASE WHEN id %% %1$d = 0 THEN NULL WHEN id < 3 THEN double('inf')
                  WHEN id = %1$d + 2 THEN double('-inf') WHEN id = 3 THEN double('NaN') ELSE tan(id) END x
                FROM (SELECT explode(array_sort(transform(sequence(0, 899), id -> (java_method('java.lang.Math', 'random'), id))).id) id
                      FROM range(1))""".formatted(GROUPS)).createOrReplaceTempView("drawn");
        spark.createDataFrame(spark.table("drawn").rdd(), spark.table("drawn").schema())
                .createOrReplaceTempView("t");
        spark.sql("SELECT k, sum(x) s, sum(y) other FROM t GROUP BY k").createOrReplaceTempView("sums");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.other FROM sums a JOIN sums b ON a.k = b.k AND a.s <=> b.s",
                "SELECT a.s FROM sums a JOIN sums b USING (k) WHERE a.other - b.other = 0",
                "SELECT s FROM sums WHERE other IN (SELECT other FROM sums)",
                "SELECT k, s FROM sums INTERSECT SELECT k, s FROM sums",
                "SELECT k, s FROM sums UNION SELECT k, s FROM sums JOIN range(99) ON k = id",
                "SELECT id FROM sums JOIN range(30) ON k = 7 + id DIV 30 WHERE s = (SELECT max(s) FROM sums WHERE k = 7)",
                "WITH c AS (SELECT k, sum(DISTINCT y) s FROM t GROUP BY k) SELECT k FROM c JOIN c d USING (k, s)"
            })
    void noGroupIsLost(String query) {
        assertThat(spark.sql(query).collectAsList()).hasSize(GROUPS);
    }

    /** Stock Spark loses such groups too. */
    @ParameterizedTest
    @KnownBug(value = "sums-computed-apart", symptom = "Expected size")
    @ValueSource(
            strings = {
                "SELECT DISTINCT k FROM (SELECT k, sum(y) OVER (PARTITION BY k) other FROM t) JOIN sums USING (k, other)",
                "WITH c AS (SELECT k, sum(y) s FROM t WHERE rand() < k + 1 GROUP BY k) SELECT k FROM c JOIN c d USING (k, s)",
                "SELECT f FROM (SELECT k, sum(y) s, first(y) f FROM t GROUP BY k) JOIN (SELECT k, sum(y) s FROM t GROUP BY k) USING (k, s)"
            })
    void norIfItsUsesAreSpeltApart(String query) {
        assertThat(spark.sql(query).collectAsList()).hasSize(GROUPS);
    }

    @Test
    void eachFunctionAgreesWithItselfAndNearlyWithSparks() {
        String all = IntStream.range(0, FUNCTIONS.size())
                .mapToObj(i -> FUNCTIONS.get(i) + " f" + i)
                .collect(joining(", ", "SELECT ", ", k FROM t GROUP BY k"));
        // Spark's covariance is infinite if an infinity is the last row, and NaN in any other order.
        List<Row> sparks = spark.sql(all.replace("FROM t", "FROM (SELECT * FROM t SORT BY x DESC)") + " ORDER BY k")
                .collectAsList();

        List<Row> both =
                spark.sql("(%s) INTERSECT (%1$s) ORDER BY k".formatted(all)).collectAsList();

        assertThat(both).hasSize(GROUPS);
        for (int group = 0; group < GROUPS; group++) {
            for (int i = 0; i < FUNCTIONS.size(); i++) {
                Double expected = sparks.get(group).getAs(i);
                var found = assertThat(both.get(group).<Double>getAs(i)).as("%s of group %d", FUNCTIONS.get(i), group);
                if (expected != null && Double.isFinite(expected)) {
                    found.isCloseTo(expected, withinPercentage(1e-8));
                } else {
                    found.isEqualTo(expected);
                }
            }
        }
    }

    @Test
    void aCovarianceWhoseLastRowIsInfiniteIsSparks() {
        SparkLine.assumeAtLeast("4.3", "An infinite covariance");
        String query = "SELECT covar_pop(if(id = 1, double('inf'), 1D), 2D - id) FROM range(0, 2, 1, 1)";

        assertThat(spark.sql(query + " INTERSECT " + query).head())
                .isEqualTo(spark.sql(query).head());
    }

    @Test
    void aSubquerysSumOverAJoinIsSplitOnlyIfItIsNotCompared() {
        String totals = "WITH c AS (SELECT day, stddev(a) e, sum(sin(a)) s FROM l JOIN r USING (k) GROUP BY day) ";
        String alone = totals + "SELECT (SELECT round(max(s), 3) FROM c)";

        assertThat(spark.sql(totals + "SELECT * FROM c WHERE s IN (SELECT s FROM c)")
                        .collectAsList())
                .hasSize(3);
        assertThat(spark.sql(totals + "SELECT * FROM c WHERE s = (SELECT max(s) FROM c)")
                        .collectAsList())
                .hasSize(1);
        assertThat(TestSessions.explain(spark, alone)).contains("EvenJoinAggregate");
        assertThat(TestSessions.sorted(spark.sql(alone))).isEqualTo(sessions.sparksRows(alone));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.other = b.other AND a.other <> k", "same(a.other, b.other)"})
    void noGroupIsLostBesideATestAgainstAnIntegerOrInsideAUdf(String condition) {
        spark.udf().register("same", (Double one, Double other) -> one.equals(other), DataTypes.BooleanType);

        assertThat(spark.sql("SELECT a.s FROM sums a JOIN sums b USING (k) WHERE " + condition)
                        .collectAsList())
                .hasSize(GROUPS);
    }

    /** The two uses are spelt apart, so Spark joins their rows, in one order. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            max_by(a, b)      | true
            first(text)       | true
            max_by(cos(a), b) | s <> e
            """)
    void theTopGroupOverAHotKeyIsFound(String beside, String condition) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        String query = """
                SELECT * FROM (SELECT day, %s e, sum(sin(a)) s FROM l JOIN r USING (k) GROUP BY day)
                WHERE s = (SELECT max(s) FROM (SELECT sum(sin(a)) s FROM l JOIN r USING (k) GROUP BY day)) AND %s""";

        assertThat(spark.sql(query.formatted(beside, condition)).collectAsList())
                .hasSize(1);
    }

    @Test
    void theAggregateIsSparksOwn() {
        String query = """
                WITH c AS (SELECT id % 7 k, sum(double(id)) s, first(id), last(id), size(collect_set(id)) FROM range(0, 300, 1, 2) GROUP BY k)
                SELECT c.* FROM c JOIN c d USING (k, s)""";

        assertThat(TestSessions.explain(spark, query)).contains("ComputedOnce", "partial_sum(", "partial_first(");
        assertThat(TestSessions.sorted(spark.sql(query))).hasSize(7).isEqualTo(sessions.sparksRows(query));
    }

    /** The first has values that lie far apart, and the second more groups than an object aggregate holds. */
    @ParameterizedTest
    @ValueSource(strings = {"0 k, if(id = 1, 1e-9, 5D) x", "id % 300 k, double(id % 7) x"})
    void functionsBesideASumGetTheirRowsInSparksOrder(String columns) {
        String query = """
                WITH c AS (SELECT k, sum(x) s, first(nullif(id, 0), true) f, last(if(id < 3, id, NULL), true) l, max_by(id, k) m
                           FROM (SELECT id, %s FROM range(0, 3000, 1, 1)) GROUP BY k)
                SELECT c.k, c.f, c.l, c.m FROM c JOIN c d ON c.k = d.k AND c.s >= d.s""".formatted(columns);

        assertThat(TestSessions.sorted(spark.sql(query))).isNotEmpty().isEqualTo(sessions.sparksRows(query));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k FROM a JOIN b USING (k, s) WHERE s <= (SELECT max(s) FROM a)",
                "SELECT k FROM a JOIN stored USING (k, s) WHERE s <= (SELECT max(s) FROM a)",
                "SELECT k FROM b WHERE s IN (SELECT s FROM a JOIN a again USING (k, s))",
                "SELECT k FROM stored WHERE s IN (SELECT s FROM a JOIN a again USING (k, s))",
                "SELECT k, s FROM a JOIN a again USING (k, s) UNION SELECT k, s FROM b"
            })
    void aSumStillEqualsAnotherOfTheSameValues(String query) {
        String totals = "SELECT k, sum(%s) s FROM %s GROUP BY k";
        for (String name : List.of("a", "b")) {
            spark.range(0, 300, 1, 1)
                    .selectExpr("id % 7 k", "id % 13 / 10D " + name)
                    .localCheckpoint()
                    .createOrReplaceTempView("of_" + name);
            spark.sql(totals.formatted(name, "of_" + name)).createOrReplaceTempView(name);
        }
        spark.table("b").localCheckpoint().createOrReplaceTempView("stored");

        assertThat(spark.sql(query).collectAsList()).hasSize(7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k FROM t JOIN range(9) ON k = id GROUP BY k HAVING sum(x) > sum(least(x, 8))",
                "SELECT a.s, b.s FROM sums a JOIN sums b USING (k) WHERE a.s > 0",
                "SELECT k FROM sums a JOIN sums b USING (k) WHERE a.s > b.other",
                "SELECT k FROM sums JOIN t USING (k) WHERE s > (SELECT sum(x) FROM t)"
            })
    void otherSumsAreNotComputedOnce(String query) {
        assertThat(TestSessions.explain(spark, query)).contains("sum(").doesNotContain("ComputedOnce");
    }
}
