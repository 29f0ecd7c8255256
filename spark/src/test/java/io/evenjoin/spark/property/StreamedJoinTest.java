package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.BlockId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join that streams one side past a table of the other gives DuckDB's result, and shuffles only its heavy keys. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StreamedJoinTest {
    private static final int CASES = 24;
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
                .config("spark.plugins", FaultInjector.class.getName())
                .config(Setting.MODE.key(), "always")
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.timeType.enabled", "true")
                .config("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void eitherSideOfAnyJoinCanBeBuiltWhileTasksFail() {
        AtomicInteger streamed = new AtomicInteger();

        Dice.check(CASES, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            for (JoinType type : JoinType.values()) {
                Trial trial =
                        Trial.of(spark, tables, type, dice).with(Setting.SHARED_TABLE, dice.pick("left", "right"));
                if (!dice.oneIn(4)) {
                    trial.with(Setting.TASK_MEMORY_BYTES, String.valueOf(64 << 20));
                }
                spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
                JoinReport report = trial.committed(JoinProgress.NONE);
                spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
                streamed.addAndGet(wasStreamed(report) ? 1 : 0);
            }
        });

        if (Dice.runsAllCases()) {
            assertThat(streamed).hasValueGreaterThan(CASES * JoinType.values().length / 3);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "right"})
    void uniqueKeysAreReadOnceAndNotShuffled(String built) {
        Tables tables = tables("id", "id + 3000");
        for (JoinType type : JoinType.values()) {
            JoinReport report = trial(tables, type, built).committed(JoinProgress.NONE);

            assertThat(report.stages())
                    .extracting(StageSpan::name)
                    .contains("build")
                    .doesNotContain("keys", "probe", "join 1");
            assertThat(report.shuffledBytes()).isZero();
            assertThat(report.counts().left()).isEqualTo(4000);
            assertThat(report.counts().right()).isEqualTo(4000);
            assertThat(report.workers().stream().mapToLong(WorkerLoad::rowsIn).sum())
                    .isEqualTo(8000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHotKeyIsStillTiledOrPacked(boolean packs) {
        Trial trial = trial(withAHotKey(), JoinType.FULL, "right").with(Setting.MIN_PACKED_PAIRS, "0");

        JoinReport report = packs ? trial.packed() : trial.committed(JoinProgress.NONE);

        assertThat(wasStreamed(report)).isTrue();
        assertThat(
                        packs
                                ? report.counts().packed().pairs().longValueExact()
                                : report.counts().hotInBoth())
                .isEqualTo(172 * 172);
    }

    @Test
    void aTableThatDoesNotFitIsShuffled() {
        JoinReport report = trial(tables("id", "id + 3000"), JoinType.FULL, "right")
                .with(Setting.TASK_MEMORY_BYTES, "50000")
                .committed(JoinProgress.NONE);

        assertThat(report.stages()).extracting(StageSpan::name).contains("build", "join 1");
        assertThat(wasStreamed(report)).isFalse();
    }

    @Test
    @Timeout(300)
    void theTableIsChargedToSparkUntilTheJoinEnds() throws InterruptedException {
        awaitNoCharges();
        AtomicLong charged = new AtomicLong();

        trial(tables("id", "id + 3000"), JoinType.LEFT, "right").committed((stage, fraction) -> {
            if (stage.equals("route 1")) {
                charged.set(charges().stream()
                        .mapToLong(SparkEnv.get().blockManager().memoryStore()::getSize)
                        .sum());
            }
        });

        assertThat(charged).hasValueGreaterThan(4000 * 30);
        awaitNoCharges();
    }

    /** It runs last, because a local Spark forgets its block manager after a fetch failure. */
    @Test
    @Order(Integer.MAX_VALUE)
    void mappersThatRunAgainRouteTheSameRowsAndWriteNone() {
        JoinReport report =
                trial(withAHotKey(), JoinType.FULL, "left").committed(FaultInjector.losingMapOutputBefore("join 1"));

        assertThat(wasStreamed(report)).isTrue();
        assertThat(report.stages())
                .filteredOn(span -> span.retries() > 0)
                .extracting(StageSpan::name)
                .contains("join 1");
    }

    static boolean wasStreamed(JoinReport report) {
        return report.keysFirst().form().endsWith(KeysFirstReport.TABLE);
    }

    private static void awaitNoCharges() throws InterruptedException {
        while (!charges().isEmpty()) {
            Thread.sleep(10);
        }
    }

    private static List<BlockId> charges() {
        return Expressions.list(SparkEnv.get().blockManager().getMatchingBlockIds(id -> id.isRDD()));
    }

    /** Of the key's 200 rows in each table, 28 get a null in its place. */
    private Tables withAHotKey() {
        return tables("if(id % 20 = 0, 0, id)", "if(id % 20 = 0, 0, id + 3000)");
    }

    private Tables tables(String leftKey, String rightKey) {
        return new Tables(
                        folder,
                        List.of(KeyType.TEXT),
                        Both.of(side -> new Tables.Recipe(4000, 2, side.of(leftKey, rightKey), "id", List.of(), 1)))
                .writtenBy(spark);
    }

    private static Trial trial(Tables tables, JoinType type, String built) {
        return Trial.of(spark, tables, new Query(type, "l_k0 = r_k0", "*"), SEVERAL_PARTS)
                .with(Setting.SHARED_TABLE, built);
    }
}
