package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A join that routes only the rows that may have a partner gives DuckDB's result, in both forms. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KeysFirstTest {
    private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

    private static final Map<Setting, Integer> SEVERAL_PARTS =
            Map.of(Setting.CORES, 3, Setting.BATCH_ROWS, 16, Setting.MIN_TASK_ROWS, 64);

    private static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[" + THREADS + ", 4]")
                .config("spark.log.level", "OFF")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {"filter", "bits"})
    void rowsWithoutAPartnerAreCountedAndNotShuffled(String form) {
        Tables tables = tables("id", "id + 3960");
        for (JoinType type : JoinType.values()) {
            JoinReport report = trial(tables, type, "l_k0 = r_k0", form).committed(JoinProgress.NONE);

            assertThat(report.keysFirst().form()).isEqualTo(form);
            assertThat(report.keysFirst().leftRows()).isBetween(3850L, 3960L);
            assertThat(report.counts().left()).isEqualTo(4000);
            assertThat(report.counts().right()).isEqualTo(4000);
            assertThat(report.stages())
                    .extracting(StageSpan::name)
                    .contains("keys", form.equals("bits") ? "partners" : "filter");
            assertThat(rowsFetched(report)).isBetween(40L, 300L);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"filter", "bits"})
    void aWindowRejectsTheRowsOfAKeyThatBothSidesHave(String form) {
        Tables tables = tables("if(id % 1000 = 500, 0, -id - 1)", "0");
        String on = "l_k0 = r_k0 AND l_id BETWEEN r_id AND r_id + 7";

        JoinReport report = trial(tables, JoinType.FULL, on, form).committed(JoinProgress.NONE);

        assertThat(rowsFetched(report)).isBetween(36L, 600L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"filter", "bits"})
    void anAggregatedJoinPadsFromASecondScan(String form) {
        Query totals = new Query(
                JoinType.FULL, "l_k0 = r_k0 GROUP BY ALL", "count(*) AS c0, count(l_id) AS c1, max(r_id) AS c2");
        Trial trial = Trial.of(spark, tables("id", "id + 3960"), totals, SEVERAL_PARTS)
                .with(Setting.KEYS_FIRST, form);

        assertThat(trial.isInOperator()).isTrue();
        trial.underSql();
    }

    /** Spark's own overwrite deletes its folder at that point, and the folder may be an input. */
    @ParameterizedTest
    @CsvSource({"filter, FULL", "bits, FULL", "filter, LEFT", "bits, ANTI"})
    void aLazyJoinNeedsNoFileOnceItHasReturnedItsRdd(String form, JoinType type) throws IOException {
        Tables tables = tables("id", "id + 3960");
        Trial trial = trial(tables, type, "l_k0 = r_k0", form);
        Dataset<Row> rows = trial.spark().sql(trial.query().sql()).localCheckpoint(false);

        for (Side side : Side.values()) {
            Files.move(Path.of(tables.path(side)), folder.resolve("aside-" + side));
        }
        rows.write().parquet(trial.out().toString());
        for (Side side : Side.values()) {
            Files.move(folder.resolve("aside-" + side), Path.of(tables.path(side)));
        }

        Reference.check(tables, trial.query(), List.of(trial.out().resolve("*.parquet")));
    }

    /** It runs last, because a local Spark forgets its block manager after a fetch failure. */
    @ParameterizedTest
    @CsvSource({"filter, filter", "filter, join 1", "bits, partners", "bits, route 1", "bits, join 1"})
    @Order(Integer.MAX_VALUE)
    void lostShufflesAreMadeAgainWithTheSameAnswers(String form, String stage) {
        Trial trial = trial(tables("id % 1500", "id + 1000"), JoinType.FULL, "l_k0 = r_k0", form);

        JoinReport report = trial.withProfile(truth -> truth, FaultInjector.losingMapOutputBefore(stage));

        assertThat(report.stages())
                .filteredOn(span -> span.retries() > 0)
                .extracting(StageSpan::name)
                .contains(stage);
    }

    private Tables tables(String leftKey, String rightKey) {
        return new Tables(
                        folder,
                        List.of(KeyType.TEXT),
                        Both.of(side -> new Tables.Recipe(4000, 2, side.of(leftKey, rightKey), "id", List.of(), 1)))
                .writtenBy(spark);
    }

    private static Trial trial(Tables tables, JoinType type, String on, String form) {
        Trial trial = Trial.of(spark, tables, new Query(type, on, "*"), SEVERAL_PARTS);
        trial.spark().conf().set(Setting.KEYS_FIRST.key(), form);
        return trial;
    }

    /** The load that is left after one scan of each side. */
    private static long rowsFetched(JoinReport report) {

        return report.workers().stream().mapToLong(WorkerLoad::rowsIn).sum() - 2 * 4000;
    }
}
