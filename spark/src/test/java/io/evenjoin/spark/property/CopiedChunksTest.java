package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The inputs have Snappy and the writer's own pages zstd, so the codec of a chunk shows whether it was copied. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CopiedChunksTest {
    private static final int CASES = 10;
    private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

    private static SparkSession spark;

    @TempDir
    Path folder;

    private int results;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[" + THREADS + ", 4]")
                .config("spark.log.level", "OFF")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config("spark.plugins", FaultInjector.class.getName())
                .config(Setting.MODE.key(), "always")
                .config(Setting.COPY_CHUNKS.key(), "always")
                .config(Setting.PAGE_INDEXES.key(), "true")
                .config(Setting.SHARED_TABLE.key(), "right")
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.shuffle.partitions", "2")
                .config("spark.sql.timeType.enabled", "true")
                .config("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void anyJoinGivesDuckDbsRowsWhileTasksFail() {
        AtomicInteger copied = new AtomicInteger();

        Dice.check(CASES, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            for (JoinType type : JoinType.values()) {
                Trial trial = Trial.of(spark, tables, type, dice)
                        .with(Setting.SHARED_TABLE, (type == JoinType.RIGHT) == dice.oneIn(5) ? "right" : "left")
                        .with(Setting.TASK_MEMORY_BYTES, String.valueOf(64 << 20));
                spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
                trial.committed(JoinProgress.NONE);
                spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
                copied.addAndGet(copiedRows(trial.out()).isEmpty() ? 0 : 1);
            }
        });

        if (Dice.runsAllCases()) {
            assertThat(copied).hasValueGreaterThan(CASES / 3);
        }
    }

    @Test
    void duplicatesNullKeysConditionsAndNestedColumnsKeepAFullJoinCopying() {
        SparkSession session = logAndClicks(3000, 1);
        String query = "SELECT * FROM (SELECT *, id + 1 AS next FROM l) FULL JOIN r USING (k)";
        String conditional =
                "SELECT l.*, click FROM r RIGHT JOIN l ON l.k + 0L = r.k AND click < id AND text NOT LIKE '%a'";

        assertThat(copiedRows(written(session, query, Map.of())))
                .containsOnlyKeys("k", "id", "text", "time", "money", "s, a", "list, list, element")
                .allSatisfy((column, rows) -> assertThat(rows).isEqualTo(3000));
        session.conf().set(Setting.SHARED_TABLE.key(), "left");
        assertThat(copiedRows(written(session, conditional, Map.of()))).containsEntry("text", 3000L);
    }

    @Test
    void aNamedCodecAndTheResultsKindOfTimestampAreObeyed() {
        SparkSession session = logAndClicks(300, 1);
        session.conf().set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS");
        String query = "SELECT * FROM l LEFT JOIN r USING (k)";

        assertThat(copiedRows(written(session, query, Map.of())))
                .containsKey("text")
                .doesNotContainKey("time");
        assertThat(copiedRows(written(session, query, Map.of("compression", "zstd"))))
                .isEmpty();
    }

    @Test
    void byChoiceOnlyLargeRowGroupsWhoseRowsAreAllKeptAreCopied() {
        SparkSession session = logAndClicks(3000, 20);
        session.conf().set(Setting.COPY_CHUNKS.key(), "auto");

        assertThat(copiedRows(written(session, "SELECT * FROM l LEFT JOIN r USING (k)", Map.of())))
                .containsEntry("text", 3000L);
        assertThat(copiedRows(written(session, "SELECT id, click FROM l LEFT JOIN r USING (k)", Map.of())))
                .isEmpty();
        assertThat(copiedRows(written(session, "SELECT l.* FROM l JOIN l AS m USING (id)", Map.of())))
                .containsEntry("text", 3000L);
        String dropsSome = "SELECT l.* FROM l JOIN l AS m ON l.id = m.id AND hash(l.text, m.money) % 50 <> 0";
        assertThat(copiedRows(written(session, dropsSome, Map.of()))).isEmpty();
    }

    @Test
    void anyJoinThatReadsItsKeysFirstGivesDuckDbsRowsWhileTasksFail() {
        Dice.check(CASES / 2, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            for (JoinType type : List.of(JoinType.FULL, dice.pick(JoinType.values()))) {
                Trial trial = Trial.of(spark, tables, type, dice)
                        .with(Setting.SHARED_TABLE, "never")
                        .with(Setting.KEYS_FIRST, dice.pick("filter", "bits"))
                        .with(Setting.TASK_MEMORY_BYTES, String.valueOf(64 << 20));
                spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
                trial.committed(JoinProgress.NONE);
                spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
            }
        });
    }

    @Test
    void paddedRowsOfEitherSideAndFilteredRowsGoStraightToTheResult() {
        SparkSession session = logAndClicks(3000, 1);
        String filtered = "(SELECT *, id + 1 AS next FROM l WHERE id % 7 > 1)";

        assertThat(copiedRows(written(
                        session,
                        "SELECT * FROM (SELECT * FROM l WHERE id % 5000 >= 0) LEFT JOIN r USING (k)",
                        Map.of())))
                .containsEntry("text", 3000L);
        written(session, "SELECT * FROM " + filtered + " FULL JOIN r USING (k)", Map.of());
        session.conf().set(Setting.SHARED_TABLE.key(), "never");
        session.conf().set(Setting.KEYS_FIRST.key(), "bits");
        written(session, "SELECT * FROM " + filtered + " FULL JOIN r USING (k)", Map.of());
        written(session, "SELECT * FROM r FULL JOIN " + filtered + " USING (k)", Map.of());
        // With some seeds the filter takes a row for one that may have a partner, and its chunks are then thinned.
        session.conf().set(Setting.SEED.key(), 1);
        assertThat(copiedRows(written(
                        session, "SELECT * FROM (SELECT -1 - k AS k, click FROM r) FULL JOIN l USING (k)", Map.of())))
                .containsEntry("k", 3000L);
    }

    /** It runs last, because a local Spark forgets its block manager after a fetch failure. */
    @Test
    @Order(Integer.MAX_VALUE)
    void mappersThatRunAgainRouteTheSameRows() {
        Tables tables = new Tables(
                        folder,
                        List.of(KeyType.TEXT),
                        Both.of(side -> new Tables.Recipe(4000, 4, "if(id < 200, 0, id)", "id", List.of(), 1)))
                .writtenBy(spark);
        Trial trial = Trial.of(
                        spark,
                        tables,
                        new Query(JoinType.FULL, "l_k0 = r_k0", "*"),
                        Map.of(Setting.CORES, 1, Setting.BATCH_ROWS, 16))
                .with(Setting.SHARED_TABLE, "right");

        JoinReport report = trial.committed(FaultInjector.losingMapOutputBefore("join 1"));

        assertThat(copiedRows(trial.out())).containsEntry("l_k0", 3000L);
        assertThat(report.stages())
                .filteredOn(span -> span.retries() > 0)
                .extracting(StageSpan::name)
                .contains("join 1");
    }

    /** One row in twenty has a null key, and one in ten has two partners. */
    private SparkSession logAndClicks(int rows, int hashesInText) {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.parquet.outputTimestampType", "INT96");
        session.conf().set(Setting.CORES.key(), 1);
        // One task, so that the only row group is not cut.
        session.conf().set(Setting.MIN_TASK_ROWS.key(), 1 << 20);
        session.range(0, rows, 1, 1)
                .selectExpr(
                        "nullif(id, -1) AS id",
                        "int(if(id % 20 = 1, NULL, id)) AS k",
                        "nullif(array_join(transform(sequence(1, %d), n -> md5(concat(id, '-', n))), ''), '') AS text"
                                .formatted(hashesInText),
                        "if(id % 3 = 0, NULL, timestamp_seconds(id)) AS time",
                        "CAST(nullif(id, 7) - 100 AS DECIMAL(30, 2)) AS money",
                        "if(id % 5 = 0, NULL, named_struct('a', nullif(id % 4, 0))) AS s",
                        "if(id % 7 = 0, NULL, array_repeat(nullif(id % 2, 0), int(id % 3))) AS list")
                .write()
                .parquet(folder.resolve("l/day=1").toString());
        session.range(0, rows / 4, 1, 2)
                .selectExpr("int(id div 2 * 10) AS k", "id * 4 + id % 2 * 500 AS click")
                .write()
                .parquet(folder.resolve("r").toString());
        List.of("l", "r")
                .forEach(name ->
                        session.read().parquet(folder.resolve(name).toString()).createOrReplaceTempView(name));
        return session;
    }

    /** Checks the result against Spark's own join. */
    private Path written(SparkSession session, String query, Map<String, String> options) {
        Path out = folder.resolve("out" + results++);
        session.conf().set(Setting.MODE.key(), "always");
        session.sql(query).write().options(options).parquet(out.toString());
        session.conf().set(Setting.MODE.key(), "never");
        assertThat(lines(session.read().parquet(out.toString()))).isEqualTo(lines(session.sql(query)));
        return out;
    }

    private static List<String> lines(Dataset<Row> rows) {
        return rows.toJSON().collectAsList().stream().sorted().toList();
    }

    /** By column. */
    private static Map<String, Long> copiedRows(Path result) {
        Map<String, Long> rows = new TreeMap<>();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement();
                ResultSet found = statement.executeQuery(
                        "SELECT path_in_schema, sum(row_group_num_rows)::BIGINT FROM parquet_metadata('" + result
                                + "/*.parquet') WHERE compression = 'SNAPPY' GROUP BY 1")) {
            while (found.next()) {
                rows.put(found.getString(1), found.getLong(2));
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
        return rows;
    }
}
