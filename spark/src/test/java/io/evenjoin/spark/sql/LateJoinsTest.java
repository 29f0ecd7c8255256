package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What {@link ComputedTwiceTest} shows for plain joins, for subqueries and as-of joins. The view {@code n} has other ids
 * each time that it is computed.
 */
class LateJoinsTest {
    private static final AtomicLong NEXT_ID = new AtomicLong();
    private static final String NEAREST = """
            (SELECT a, b, row_number() OVER (PARTITION BY a ORDER BY b DESC) place FROM l LEFT JOIN r ON l.k = r.k AND b <= a)""";

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void declareViews() {
        UDF1<Long, Long> nextId = any -> NEXT_ID.incrementAndGet();
        spark.udf().register("next_id", udf(nextId, LongType).asNondeterministic());
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.conf().set("spark.sql.join.asofJoin.enabled", true);
        spark.sql("SELECT a, k, next_id(a) id FROM l WHERE k IS NOT NULL").createOrReplaceTempView("n");
        spark.sql("SELECT * FROM r WHERE b > 9").createOrReplaceTempView("s");
    }

    /** Each query has at most one id for each {@code a} if {@code n} is computed once. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, id FROM n WHERE k IN (SELECT k FROM %s)",
                "SELECT a, id FROM n WHERE NOT EXISTS (SELECT * FROM %s t WHERE t.k = n.k)",
                "SELECT a, '%s' FROM l WHERE {NOT} EXISTS (SELECT * FROM n WHERE n.a = l.a AND id %% 7 < 3)",
                "SELECT 1, (SELECT max(id) FROM n JOIN %s USING (k) WHERE b > 99)",
                "SELECT a, id FROM n LEFT ASOF JOIN %s t MATCH_CONDITION (a >= b) ON n.k = t.k",
                "SELECT a, id FROM %s t ASOF JOIN n MATCH_CONDITION (b >= a) ON n.k = t.k"
            })
    @Timeout(300)
    void twoJoinsShareASide(String template) {
        spark.conf().set(Setting.MODE.key(), "always");
        for (boolean adaptive : List.of(true, false)) {
            spark.conf().set("spark.sql.adaptive.enabled", adaptive);

            assertThat(planThatComputesOnce(template)).contains("EvenJoin ");
        }
    }

    /** Spark has planned the subquery's scan, as it would a Python UDF, by the time that our rules see the main query. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoAScalarSubqueryAndItsMainQuery(boolean adaptive) {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        spark.conf().set("spark.sql.sources.useV1SourceList", "");
        spark.read()
                .parquet(spark.table("l").inputFiles())
                .selectExpr("k", "next_id(a) id")
                .createOrReplaceTempView("n");

        assertThat(spark.sql(
                                "SELECT max(id), (SELECT max(id) FROM n JOIN r USING (k)) FROM n JOIN (SELECT * FROM r WHERE b >= 0) USING (k)")
                        .collectAsList())
                .singleElement()
                .satisfies(row -> assertThat(row.get(0)).isEqualTo(row.get(1)));
    }

    /** The subquery is optimized first, when nothing says yet that its join must keep Spark's broadcast. */
    @Test
    void evenIfTheSubqueryAggregatesAndTheSideIsSmall() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", 1000);
        spark.sql("SELECT id + 400 k, next_id(id) id FROM range(20)").createOrReplaceTempView("n");

        Row both = spark.sql("SELECT max(id), (SELECT max(id) FROM n JOIN r USING (k)) FROM n JOIN s USING (k)")
                .head();

        assertThat(both.get(0)).isEqualTo(both.get(1));
    }

    @Test
    void orIfTheMainQueryAggregatesToo() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", 1000);
        spark.conf().set("spark.sql.sources.useV1SourceList", "");
        spark.range(400, 420, 1, 1)
                .toDF("k")
                .write()
                .parquet(folder.resolve("few").toString());
        spark.read()
                .parquet(folder.resolve("few").toString())
                .selectExpr("k", "next_id(k) id")
                .createOrReplaceTempView("n");

        List<Row> both = spark.sql(
                        "SELECT max(id) FROM n JOIN s USING (k) UNION ALL SELECT (SELECT max(id) FROM n JOIN r USING (k))")
                .collectAsList();

        assertThat(both.get(0)).isEqualTo(both.get(1));
    }

    @Test
    void anAsOfJoinWithoutAKeyLeavesASharedSideToSpark() {
        spark.conf().set(Setting.MODE.key(), "always");

        assertThat(planThatComputesOnce("SELECT a, id FROM n LEFT ASOF JOIN %s MATCH_CONDITION (a >= b)"))
                .doesNotContain("EvenJoin ");
    }

    /** No join has skew or a large product, so only its size makes it ours. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, rand(42) FROM l WHERE a IN (SELECT b FROM s)",
                "SELECT a, rand(42) FROM l WHERE NOT EXISTS (SELECT * FROM r WHERE b = a * 2)",
                "SELECT a, b, rand(42) FROM l LEFT ASOF JOIN r MATCH_CONDITION (l.k >= r.k) ON a = b",
                "SELECT a, b, rand(42) FROM " + NEAREST + " WHERE place = 1",
                "SELECT a, b FROM " + NEAREST + " WHERE place = 1 AND rand(42) < 0.5"
            })
    void aWriteAndAnotherQueryAgreeOnASeededRand(String query) {
        assertWritesWhatItReads(query);

        assertThat(folder.resolve("out/_manifest.json")).exists();
    }

    @Test
    void evenIfSparkMovesTheJoinBelowAUnion() {
        assertWritesWhatItReads(
                "SELECT a, rand(42) FROM (SELECT a FROM l UNION ALL SELECT -b FROM s) SEMI JOIN r ON abs(a) = b");
    }

    /** Spark 3.5 runs each insert as a statement of its own, and so has another answer than Spark 4. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO %1$s SELECT a WHERE a IN (SELECT b FROM r) INSERT INTO %2$s SELECT a WHERE a IN (SELECT b FROM s)",
                "ASOF JOIN r MATCH_CONDITION (a >= k) ON a = b INSERT INTO %1$s SELECT a INSERT INTO %2$s SELECT a"
            })
    void aStatementWithSeveralWritesReadsWhatSparksWould(String rest) {
        assumeSyntax(rest);

        assertThat(logAfter(rest, "always")).isEqualTo(logAfter(rest, "never"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE a IN (SELECT b FROM r)", "ASOF JOIN r MATCH_CONDITION (a >= b) ON l.k = r.k"})
    void saveAsTableKeepsTheOldTableIfItFails(String join) {
        assumeSyntax(join);
        spark.table("l").write().mode("overwrite").saveAsTable("saved");
        Dataset<Row> failing = spark.sql("SELECT a DIV (a - 1000) q FROM l " + join);

        assertThatThrownBy(() -> failing.write().mode("overwrite").saveAsTable("saved"))
                .hasMessageContaining("DIVIDE_BY_ZERO");

        assertThat(spark.table("saved").count()).isEqualTo(2000);
    }

    private String planThatComputesOnce(String template) {
        assumeSyntax(template);
        String query = template.replace("{NOT}", "").formatted("r") + " UNION ALL "
                + template.replace("{NOT}", "NOT").formatted("s");

        assertThat(spark.sql(query).collectAsList().stream().distinct().map(row -> row.get(0)))
                .isNotEmpty()
                .doesNotHaveDuplicates();
        return explain(spark, "FORMATTED " + query);
    }

    private void assertWritesWhatItReads(String query) {
        assumeSyntax(query);
        String out = folder.resolve("out").toString();

        spark.sql(query).write().parquet(out);

        assertThat(sorted(spark.read().parquet(out)).equals(sorted(spark.sql(query))))
                .as("the write and the query have the same rows")
                .isTrue();
    }

    private long logAfter(String inserts, String mode) {
        spark.conf().set(Setting.MODE.key(), mode);
        String name = mode + "_" + inserts.length();
        spark.sql("CREATE TABLE t_%s USING parquet AS SELECT a FROM l".formatted(name));
        spark.sql("CREATE TABLE log_%s (a BIGINT) USING parquet".formatted(name));
        spark.sql(("FROM %1$s " + inserts).formatted("t_" + name, "log_" + name));
        return spark.table("log_" + name).count();
    }

    private static void assumeSyntax(String sql) {
        if (sql.contains("ASOF")) {
            SparkLine.assumeAtLeast("4.3", "ASOF JOIN");
        }
    }
}
