package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.when;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.evenjoin.spark.operator.ForcedJoin;
import io.evenjoin.spark.plan.Demand;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Our optimizer rules see every query of a session. They do bounded work, and ask nothing of its sources. */
class OptimizerRulesTest {
    private static TestSessions sessions;
    private final SparkSession spark = sessions.newSession();

    @TempDir
    Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    /** With its steps inlined, the column would have 2^40 nodes. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT * FROM l | SELECT sum(a) FROM recoded",
                "SELECT * FROM l | SELECT row_number() OVER (PARTITION BY a ORDER BY k) FROM recoded",
                "SELECT * FROM l JOIN r USING (k) | SELECT a, count(*) FROM recoded GROUP BY a",
                "SELECT * FROM l | SELECT sum(a) FROM recoded JOIN r USING (k)",
                "SELECT * FROM l | SELECT count(*) FROM recoded FULL JOIN r ON a = b",
                "SELECT * FROM l JOIN r ON l.k = r.k AND b < a | SELECT a, max(b) FROM recoded GROUP BY a"
            })
    @Timeout(value = 120, threadMode = SEPARATE_THREAD)
    void aColumnMayBeRecodedManyTimes(String source, String query) {
        // These two rules of Spark's inline a join's key themselves.
        spark.conf().set("spark.sql.optimizer.dynamicPartitionPruning.enabled", false);
        spark.conf().set("spark.sql.optimizer.runtime.bloomFilter.enabled", false);
        Dataset<Row> steps = spark.sql(source);
        for (int old = 0; old < 40; old++) {
            steps = steps.withColumn("a", when(col("a").equalTo(old), 99).otherwise(col("a")));
        }
        steps.createOrReplaceTempView("recoded");
        List<String> rows = sorted(spark.sql(query));
        spark.sql(source)
                .withColumn("a", when(col("a").lt(40), 99).otherwise(col("a")))
                .createOrReplaceTempView("recoded");
        spark.conf().set(Setting.MODE.key(), "never");

        assertThat(rows).isEqualTo(sorted(spark.sql(query)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"auto", "always", "never"})
    void noScanIsBuiltBeforeItsFiltersArePushedDown(String mode) {
        spark.conf().set(Setting.MODE.key(), mode);
        spark.conf().set("spark.sql.adaptive.enabled", false);
        spark.read().format(FilteredSource.class.getName()).load().createOrReplaceTempView("events");
        String join = "FROM events e JOIN l ON e.k = l.a JOIN r ON e.k = r.b WHERE e.day = 1";
        String out = folder.resolve("out").toString();

        spark.sql("SELECT a, b " + join).write().parquet(out);

        assertThat(spark.read().parquet(out).count()).isEqualTo(FilteredSource.ROWS);
        assertThat(spark.sql("SELECT count(*) " + join).first().getLong(0)).isEqualTo(FilteredSource.ROWS);
    }

    @ParameterizedTest
    @CsvSource({"'', false", "/*+ EVENJOIN */, true"})
    void underTheModeNeverOnlyAHintMakesThemTagAPlan(String hint, boolean isTagged) {
        spark.conf().set(Setting.MODE.key(), "never");
        LogicalPlan limit = spark.sql("SELECT %s * FROM l JOIN r ON a = b LIMIT 5".formatted(hint))
                .queryExecution()
                .optimizedPlan();
        LogicalPlan join = limit.find(Join.class::isInstance).get();
        assertThat(Demand.FirstRows().isOn(join)).isEqualTo(isTagged);
    }

    /** Spark copies a cached relation without its tags. */
    @Test
    void aRandomSplitOfCachedTablesStaysSparks() {
        spark.conf().set(Setting.MODE.key(), "always");
        Dataset<Row> left = spark.table("l").cache();
        Dataset<Row> right = spark.table("r").cache();
        try {
            Dataset<Row> part = left.join(right, "k", "full").randomSplit(new double[] {1, 1}, 1)[0];
            assertThat(part.queryExecution().executedPlan().toString()).doesNotContain("EvenJoin FULL");
        } finally {
            spark.catalog().clearCache();
        }
    }

    /** Spark does not copy the plan of a subquery, so its tables are the nodes that later queries read. */
    @Test
    void aRandomSplitInASubqueryLeavesLaterJoinsAlone() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.table("l").randomSplit(new double[] {1, 1}, 1)[0].createOrReplaceTempView("part");
        spark.sql("SELECT * FROM r WHERE k IN (SELECT k FROM part)").collectAsList();

        Dataset<Row> later = spark.sql("SELECT * FROM l FULL JOIN r ON l.k = r.k");

        assertThat(later.queryExecution().executedPlan().toString()).contains("EvenJoin FULL");
    }

    @Test
    void aForcedJoinUnderAFilterThatIsNeverTrueHasNoRows() {
        Dataset<Row> none = spark.sql("SELECT a, b FROM l JOIN r ON a = b WHERE 1 = 2");
        assertThat(ForcedJoin.of(none.queryExecution()).plan().execute().count())
                .isZero();
    }
}
