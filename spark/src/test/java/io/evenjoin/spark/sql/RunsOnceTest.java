package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.Callers;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each side is computed once and each join runs once, whatever consumes it. A UDF counts its calls. */
class RunsOnceTest {
    private static final int TABLE_ROWS = 2000;
    private static final String COUNTED_SIDE = "(SELECT counted(a) a, k FROM l) l FULL JOIN r USING (k)";
    private static final AtomicLong CALLS = new AtomicLong();
    private static final AtomicLong SAMPLED = new AtomicLong();
    private static TestSessions sessions;

    @TempDir
    static Path folder;

    private SparkSession spark;

    @BeforeAll
    static void start() {
        sessions = new TestSessions(folder);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @BeforeEach
    void newSession() {
        spark = sessions.newSession();
        spark.conf().set(Setting.MODE.key(), "always");
        spark.udf().register("counted", udf((Long value) -> counted(value), LongType));
        CALLS.set(0);
        SAMPLED.set(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"*", "k, sum(a), count(*)"})
    void aSideIsComputedOnceForRowsAndForAReport(String columns) {
        String query = "SELECT " + columns + " FROM " + COUNTED_SIDE + (columns.equals("*") ? "" : " GROUP BY k");

        assertThat(sorted(spark.sql(query))).isEqualTo(sessions.sparksRows(query.replace("counted", "")));
        assertThat(CALLS).hasValue(TABLE_ROWS);
    }

    @Test
    void aSideIsComputedOnceForOurWrite() {
        spark.sql("SELECT * FROM " + COUNTED_SIDE)
                .write()
                .parquet(folder.resolve("out").toString());

        assertThat(folder.resolve("out/_manifest.json")).exists();
        assertThat(CALLS).hasValue(TABLE_ROWS);
    }

    /** No unit comes near a budget as large as this, so none needs an estimate. */
    @Test
    void eachJoinOfAChainTriesEachPairOnce() {
        spark.conf().set(Setting.MIN_TASK_ROWS.key(), 100_000_000);

        long rows = runChain();

        assertThat(CALLS.get() + SAMPLED.get()).isEqualTo(rows);
    }

    /** With tasks as tiny as the session's, the samples are nearly as large as the tiles. */
    @Test
    void aChainWhoseKeysAreCutMakesOneEstimateBesides() {
        long rows = runChain();

        assertThat(CALLS).hasValue(rows);
        assertThat(SAMPLED).hasValueBetween(1, rows);
    }

    @Test
    void theBudgetsTryFewPairsBesides() {
        spark.conf().unset(Setting.MIN_TASK_ROWS.key());

        long rows = spark.sql("SELECT * FROM l JOIN r ON l.k = r.k AND counted(a + b) >= 0")
                .collectAsList()
                .size();

        assertThat(CALLS).hasValue(rows);
        assertThat(SAMPLED).hasValueBetween(1, rows / 10);
    }

    @ParameterizedTest
    @CsvSource({"a, true", "array(a), false"})
    void theOutputIsColumnarUnlessItIsNested(String value, boolean columnar) {
        String query = """
                SELECT * FROM (
                    SELECT k, %s v, text, binary(text), a > 9, tinyint(day), smallint(a), float(a / 3), a / 7D, date_from_unix_date(a),
                        cast(nullif(a, 10) / 3 AS DECIMAL(9, 2)), cast(-a / 3 AS DECIMAL(30, 20)) FROM l)
                FULL JOIN r USING (k)""".formatted(value);
        Dataset<Row> joined = spark.sql(query);

        assertThat(joined.collectAsList().stream().map(Row::json).sorted().toList())
                .isEqualTo(spark.sql(query.replaceFirst("SELECT", "SELECT /*+ MERGE(r) */")).collectAsList().stream()
                        .map(Row::json)
                        .sorted()
                        .toList());
        assertThat(Pattern.compile("ColumnarToRow\\s+\\+- EvenJoin")
                        .matcher(joined.queryExecution().toString())
                        .find())
                .isEqualTo(columnar);
    }

    /** With two of its rows in each file, the key is too rare for any one task to notice. */
    @Test
    void aLargeProductOfARareKeyIsSpreadOverTasks() {
        spark.conf().set(Setting.SAMPLE_STRIDE.key(), 8);
        spark.range(0, 20_000, 1, 100).selectExpr("if(id % 100 = 0, -1, id) k").createOrReplaceTempView("t");

        List<Integer> rowsByTask = spark.sql("SELECT * FROM t JOIN t other USING (k)")
                .javaRDD()
                .glom()
                .map(List::size)
                .collect();

        assertThat(rowsByTask.stream().mapToInt(rows -> rows).sum()).isEqualTo(200 * 200 + 19_800);
        assertThat(rowsByTask).allMatch(rows -> rows < 200 * 200 / 2);
    }

    /** Without a condition, not even the tiles of a split key must run ahead to find their padding. */
    @ParameterizedTest
    @ValueSource(strings = {"FULL", "SEMI", "ANTI"})
    void noRowIsJoinedBeforeTheResultIsRead(String how) throws TimeoutException {
        Dataset<Row> joined = spark.sql("SELECT * FROM l " + how + " JOIN r USING (k)");
        spark.conf().set(Setting.MIN_TASK_ROWS.key(), 64);

        assertThat(rowsFetchedAhead(joined)).as("the samples, and no rows").isLessThan(100);
    }

    @Test
    void bucketsOfRareKeysNeedNoDryRunUnderACondition() throws TimeoutException {
        spark.conf().unset(Setting.MIN_TASK_ROWS.key());

        assertThat(rowsFetchedAhead(spark.sql("SELECT * FROM l FULL JOIN r ON a = b AND l.k + r.k > 500")))
                .as("the samples, and no rows")
                .isLessThan(100);
    }

    private long rowsFetchedAhead(Dataset<Row> joined) throws TimeoutException {
        AtomicLong rowsFetched = new AtomicLong();
        SparkListener listener = new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd task) {
                rowsFetched.addAndGet(task.taskMetrics().shuffleReadMetrics().recordsRead());
            }
        };
        spark.sparkContext().listenerBus().waitUntilEmpty();
        spark.sparkContext().addSparkListener(listener);

        joined.queryExecution().toRdd();

        spark.sparkContext().listenerBus().waitUntilEmpty();
        spark.sparkContext().removeSparkListener(listener);
        return rowsFetched.get();
    }

    private long runChain() {
        String query = """
                SELECT l.a, r.b, again.b FROM l JOIN r ON l.k = r.k AND counted(a + r.b) >= 0
                LEFT JOIN r again ON again.b = r.b""";
        assertThat(explain(spark, query).split("EvenJoin ")).hasSize(3);
        List<String> rows = sorted(spark.sql(query));
        assertThat(rows).isEqualTo(sessions.sparksRows(query.replace("counted", "")));
        return rows.size();
    }

    private static Long counted(Long value) {
        (Callers.estimateOutput() ? SAMPLED : CALLS).incrementAndGet();
        return value;
    }
}
