package io.evenjoin.spark.tableformat;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.property.Dice;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.suites.Suites;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.util.QueryExecutionListener;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A MERGE whose join is ours leaves the rows that Spark's own leaves, and fails where that does: on a row that matches twice. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MergeContract {
    private static final int CASES = 12;

    /** Half of the rows have the key 0. Each has its own {@code n}, which a hash scatters. */
    private static final String ROWS =
            "SELECT id, IF(id %% 2 = 0, 0, nullif(id + %d, 333)) AS k, id * 7919 %% %d AS n, '%s' AS v, map('id', id) AS m"
                    + " FROM range(0, %2$d, 1, 2)";

    private static final String UPSERT = " WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED THEN INSERT *";

    private static final Pattern MATCHED_TWICE =
            Pattern.compile("MERGE_CARDINALITY_VIOLATION|MULTIPLE_SOURCE_ROW_MATCHING");

    private final AtomicLong hotKeys = new AtomicLong();
    private final Queue<String> plans = new ConcurrentLinkedQueue<>();
    Lake lake;

    abstract Format format();

    /** The table properties of each way in which the format can apply a MERGE. */
    abstract List<String> ways();

    /** Checks what only this format has, after a large MERGE. */
    void checkLargeMerge(Lake.Table table) throws IOException {}

    @BeforeAll
    void start(@TempDir Path folder) {
        lake = new Lake(
                format(),
                folder.toString(),
                Map.of("spark.sql.autoBroadcastJoinThreshold", "-1", "spark.sql.shuffle.partitions", "8"));
    }

    @AfterAll
    void stop() {
        lake.close();
    }

    @Test
    void randomMergesAgreeWithStockSpark() {
        Dice.check(CASES, 2, dice -> {
            SparkSession session = newSession(dice.oneIn(3) ? "auto" : "always");
            session.conf().set(Setting.MIN_PAIRS.key(), 0);
            session.conf().set(Setting.CORES.key(), dice.pick(2, 4, 16));
            session.conf().set("spark.sql.adaptive.enabled", !dice.oneIn(3));
            String clauses = Stream.of(
                            dice.pick("", "", " WHEN MATCHED AND s.id % 3 = 0 THEN DELETE"),
                            dice.pick(
                                    " WHEN MATCHED THEN UPDATE SET *",
                                    " WHEN MATCHED AND t.id > 9 THEN UPDATE SET v = concat(t.v, s.id)",
                                    " WHEN MATCHED THEN DELETE"),
                            dice.pick("", " WHEN NOT MATCHED THEN INSERT *"),
                            dice.pick("", "", " WHEN NOT MATCHED BY SOURCE AND t.id % 5 = 0 THEN DELETE"))
                    .collect(Collectors.joining());
            String condition = dice.pick(
                    "t.n BETWEEN s.n - 0.4 AND s.n + 0.4",
                    "t.n ^ s.n = 6",
                    "s.id < 2",
                    "t.id = 4 AND s.n % 100 = 0",
                    "t.n BETWEEN s.n - 2 AND s.n + 2",
                    "true");
            String way = ways().get((int) Math.floorMod(dice.seed(), (long) ways().size()));
            merge(session, table("random" + dice.seed(), way, 400), dice.pick(200, 600), condition, clauses);
        });
        assertThat(hotKeys.get()).isPositive();
    }

    /** The two source rows are the first and the last of the hot key, so they are in different tiles. */
    @Test
    void aRowThatMatchesOnceInEachOfTwoTilesIsAnError() {
        for (String way : ways()) {
            Lake.Table table = table("twice" + ways().indexOf(way), way, 2000);
            SparkSession session = newSession("always");
            session.conf().set(Setting.CORES.key(), 64);

            assertThat(merge(session, table, 2000, "t.id + s.id * (1998 - s.id) = 4", UPSERT))
                    .isPresent();
        }
    }

    /** 8,000 x 8,000 rows of one key, at the default thresholds. */
    @Test
    void autoTakesTheSkewedJoin() {
        for (String way : ways()) {
            long before = hotKeys.get();
            Lake.Table table = table("skewed" + ways().indexOf(way), way, 16_000);

            assertThat(merge(newSession("auto"), table, 16_000, "t.n ^ s.n = 6", UPSERT))
                    .isEmpty();
            assertThat(hotKeys.get()).isGreaterThan(before);
        }
    }

    @Test
    void allLargeJoinsAreOursWithoutAnySkew() throws IOException, TimeoutException {
        String rest =
                " t USING (SELECT a + 500 id, l.k, b n, text v, map('id', a) m FROM l LEFT JOIN r ON a = b) s ON t.id = %s"
                        + UPSERT;
        for (String way : ways()) {
            Lake.Table table = table("even" + ways().indexOf(way), way, 1000);
            SparkSession session = newSession("auto");
            session.sparkContext().listenerBus().waitUntilEmpty();
            plans.clear();

            session.sql("MERGE INTO " + table.name + rest.formatted("s.id"));

            session.sparkContext().listenerBus().waitUntilEmpty();
            assertThat(String.join("", plans))
                    .contains("its statement is a MERGE")
                    .doesNotContain("SortMergeJoin [id#", "SortMergeJoin [a#");
            lake.stock.sql("MERGE INTO " + table.twin + rest.formatted("s.id"));
            checkLargeMerge(table);
            assertThat(errorOf(session, "MERGE INTO " + table.name + rest.formatted("s.id DIV 2")))
                    .isPresent();
            table.assertSameAsTwin();
        }
    }

    private Lake.Table table(String name, String properties, int rows) {
        return lake.table(name)
                .prepare("CREATE TABLE $t $using TBLPROPERTIES (%s) AS %s"
                        .formatted(properties, ROWS.formatted(0, rows, "old")));
    }

    /** Returns the error that both gave, if any. */
    private Optional<String> merge(SparkSession session, Lake.Table table, int rows, String condition, String clauses) {
        String rest =
                " t USING (%s) s ON t.k = s.k AND %s%s".formatted(ROWS.formatted(50, rows, "new"), condition, clauses);
        Optional<String> error = errorOf(session, "MERGE INTO " + table.name + rest);
        Failable.<TimeoutException>run(
                () -> session.sparkContext().listenerBus().waitUntilEmpty());

        assertThat(error).as(rest).isEqualTo(errorOf(lake.stock, "MERGE INTO " + table.twin + rest));
        table.assertSameAsTwin();
        return error;
    }

    private static Optional<String> errorOf(SparkSession session, String statement) {
        try {
            session.sql(statement);
            return Optional.empty();
        } catch (Exception failure) {
            Matcher name = MATCHED_TWICE.matcher(ExceptionUtils.getStackTrace(failure));
            if (!name.find()) {
                throw new AssertionError(statement, failure);
            }
            return Optional.of(name.group());
        }
    }

    private SparkSession newSession(String mode) {
        SparkSession session = lake.newSession();
        session.conf().set(Setting.MODE.key(), mode);
        session.listenerManager().register(new QueryExecutionListener() {
            @Override
            public void onSuccess(String action, QueryExecution query, long nanos) {
                plans.add(query.executedPlan().toString());
                hotKeys.addAndGet(Suites.total("keysHotInBoth", query.executedPlan()));
            }

            @Override
            public void onFailure(String action, QueryExecution query, Exception failure) {}
        });
        return session;
    }
}
