package io.evenjoin.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.operator.ForcedJoin;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.settings.Setting;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The operator under plain SQL, against Spark's own joins. */
class OperatorTest {
    private static final String TABLE = """
            CREATE TEMP VIEW %s AS SELECT id, id %% 50 AS v, array(id, NULL) AS nested, repeat('x', int(id %% 20)) AS text,
              CASE WHEN id %% 10 = 0 THEN 'both' WHEN id %% 10 = 1 THEN NULL WHEN id %% 10 < %d THEN '%s'
                   WHEN id = 9 THEN '%s' ELSE string(id * %d %% 700) END AS k
            FROM range(0, 1000, 1, 3)""";

    private static final CountDownLatch BEGUN = new CountDownLatch(1);
    private static final CountDownLatch ENDED = new CountDownLatch(1);

    private static SparkSession spark;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.ui.enabled", "false")
                .config(Setting.MODE.key(), "always")
                .config("spark.sql.shuffle.partitions", "2")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .getOrCreate();
        spark.sparkContext().setLogLevel("WARN");
        Map.of(
                        Setting.BATCH_ROWS, 16,
                        Setting.MIN_TASK_ROWS, 8,
                        Setting.MAX_FAN_OUT, 2,
                        Setting.SAMPLE_STRIDE, 64,
                        Setting.TASK_MEMORY_BYTES, 6000)
                .forEach((setting, value) -> spark.conf().set(setting.key(), (long) value));
        spark.sql(TABLE.formatted("l", 5, "left", "right", 3));
        spark.sql(TABLE.formatted("r", 4, "right", "left", 7));
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    /** Under ANSI all of these can throw, and still no pair is tested one by one. */
    @ParameterizedTest
    @CsvSource({
        "l.id BETWEEN r.id AND r.id + 5, 2",
        "timestamp_micros(l.id) BETWEEN timestamp_micros(r.id) AND timestamp_micros(r.id) + INTERVAL 1 SECOND, 2",
        "l.v > 1 AND int(l.text) < r.v, 1",
        "int(l.text) > 0, 0"
    })
    void aConditionThatCanThrowKeepsItsBand(String condition, int bounds) {
        Dataset<Row> joined = spark.sql("SELECT * FROM l FULL JOIN r ON l.k = r.k AND " + condition);
        Operands operands = ForcedJoin.of(joined.queryExecution()).operator().operands();
        assertThat(operands.band().bounds()).hasSize(bounds);
        assertThat(operands.residual()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "INNER, l.k = r.k",
        "FULL, l.k = r.k",
        "FULL, l.k <=> r.k AND l.v < r.v - 30",
        "LEFT, l.k = r.k AND l.v > 10 AND l.v <> r.v",
        "RIGHT, l.k = r.k AND double(l.v) = r.v",
        "FULL, l.k = r.k AND l.id BETWEEN r.id AND r.id + 25",
        "FULL, l.k = r.k AND r.v > l.v - 1 AND r.v <= l.v",
        "FULL, l.k = r.k AND l.id + 15 > r.id AND l.id < r.id + r.v AND l.text <> r.text",
        "RIGHT, l.k = r.k AND float(20 - l.v) >= double(r.id)",
        "ANTI, l.k = r.k AND l.id > r.id AND l.id < r.id + 5",
        "SEMI, l.k = r.k",
        "SEMI, l.k = r.k AND l.v > r.v + 20",
        "ANTI, l.k = r.k",
        "ANTI, l.k = r.k AND l.v > r.v + 20"
    })
    void givesSparksRows(String type, String on) {
        Dataset<Row> ours = spark.sql("SELECT * FROM l " + type + " JOIN r ON " + on);
        // A condition that hides its equality leaves the join to Spark.
        Dataset<Row> theirs = spark.sql("SELECT * FROM l " + type + " JOIN r ON int(" + on + ") + 1 = 2");

        assertThat(ours.queryExecution().executedPlan().toString()).contains("EvenJoin");
        assertThat(theirs.queryExecution().executedPlan().toString()).doesNotContain("EvenJoin");
        assertThat(sorted(ours)).isNotEmpty().isEqualTo(sorted(theirs));
    }

    /** Each task has billions of rows to give. */
    @Test
    void aCancelledQueryGivesItsCoresBack() throws InterruptedException {
        SparkSession session = spark.newSession();
        session.conf().set(Setting.MODE.key(), "always");
        Dataset<Row> giant = session.sql("SELECT * FROM range(999999) a JOIN range(999999) b ON a.id % 2 = b.id % 2");

        Future<Void> job = giant.queryExecution().toRdd().toJavaRDD().foreachPartitionAsync(rows -> {
            BEGUN.countDown();
            try {
                rows.forEachRemaining(row -> {});
            } finally {
                ENDED.countDown();
            }
        });
        assertThat(BEGUN.await(1, TimeUnit.MINUTES)).isTrue();
        job.cancel(false);

        assertThat(ENDED.await(10, TimeUnit.SECONDS)).isTrue();
    }

    private static List<String> sorted(Dataset<Row> rows) {
        return rows.collectAsList().stream().map(Row::toString).sorted().toList();
    }
}
