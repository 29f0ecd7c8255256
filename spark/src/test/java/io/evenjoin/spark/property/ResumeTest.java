package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.UnfinishedWrite;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A join that runs in waves, or finishes the work of an earlier run, gives DuckDB's result. */
class ResumeTest {
    private static final int CASES = 24;
    private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());
    private static final Map<Setting, Integer> SIZES =
            Map.of(Setting.CORES, 3, Setting.BATCH_ROWS, 64, Setting.MIN_TASK_ROWS, 64);
    private static final Query WINDOW =
            new Query(JoinType.FULL, "l_k0 = r_k0 AND r_time BETWEEN l_time AND l_time + INTERVAL 30 DAY", "*");
    private static final JoinProgress NEVER_STARTS_OVER =
            (stage, fraction) -> assertThat(stage).doesNotStartWith("start over");

    private static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[" + THREADS + ", 4]")
                .config("spark.log.level", "OFF")
                .config("spark.plugins", FaultInjector.class.getName())
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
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
    void anyPartOfTheRecordAndAnyOtherSizesGiveTheTrueResult() {
        AtomicInteger inPart = new AtomicInteger();
        Dice.check(CASES, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            Trial trial = Trial.of(spark, tables, dice.pick(JoinType.values()), dice)
                    .with(Setting.RESUME, "always")
                    .with(Setting.WAVES, dice.pick("1", "1", "3"));
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
            stopAt(trial, "commit", ErrorCode.INTERRUPTED);
            new UnfinishedWrite(trial.out()).keep(dice.pick(0.2, 0.5, 0.8, 1.0));
            if (dice.oneIn(2)) {
                Trial.tinySizes(dice).forEach((setting, value) -> trial.with(setting, value.toString()));
            }
            trial.with(Setting.WAVES, dice.pick("1", "1", "2"));

            JoinReport report = trial.committed(JoinProgress.NONE);

            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
            assertThat(new UnfinishedWrite(trial.out()).hasLeftovers()).isFalse();
            inPart.addAndGet(written(report) > 0 && written(report) < 1 ? 1 : 0);
        });
        if (Dice.runsAllCases()) {
            assertThat(inPart).hasValueGreaterThan(CASES / 8);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "KEYS_FIRST, never",
        "KEYS_FIRST, filter",
        "KEYS_FIRST, bits",
        "SHARED_TABLE, left",
        "SHARED_TABLE, right"
    })
    void aRerunOnOtherCoresWritesOnlyTheRest(Setting path, String value) {
        Trial trial = trial("*").with(path, value);
        stopAt(trial, "commit: staged", ErrorCode.WORKERS_BUSY);
        new UnfinishedWrite(trial.out()).keep(0.85);

        JoinReport report = trial.with(Setting.CORES, "2").committed(NEVER_STARTS_OVER);

        assertThat(written(report)).isStrictlyBetween(0.0, 0.6);
        assertThat(report.counts().left()).isEqualTo(4000);
    }

    @ParameterizedTest
    @CsvSource({"KEYS_FIRST, filter, 3", "KEYS_FIRST, filter, 5", "SHARED_TABLE, left, 3", "SHARED_TABLE, left, 5"})
    void finishedSplitsCountIfTheRerunHasTheSame(Setting path, String value, int cores) {
        Trial trial = trial("*").with(path, value);
        stopAt(trial, "join 1", ErrorCode.INTERRUPTED);
        assertThat(new UnfinishedWrite(trial.out()).keep(0.5)).isGreaterThan(1);

        JoinReport report = trial.with(Setting.CORES, "" + cores).committed(JoinProgress.NONE);

        assertThat(written(report) < 1).isEqualTo(cores == 3);
    }

    @ParameterizedTest
    @CsvSource({"KEYS_FIRST, never", "KEYS_FIRST, filter", "KEYS_FIRST, bits"})
    void aJoinInAWindowThatDiesAtNineTenthsWritesAtMostAQuarterAgain(Setting path, String value) throws IOException {
        Trial trial = trial(tables(0).writtenBy(spark), WINDOW).with(path, value);
        stopAt(trial, "commit", ErrorCode.INTERRUPTED);
        double rows = (double) Reference.rows(trial.tables(), WINDOW);
        new UnfinishedWrite(trial.out()).keepRows(0.9 * rows);

        assertThat(written(trial.committed(NEVER_STARTS_OVER))).isBetween(0.1, 0.25);
    }

    @Test
    void aStreamedJoinRecordsAllButItsTablesRowsWithoutAPartner() {
        Trial trial = trial(tables(0).writtenBy(spark), WINDOW).with(Setting.SHARED_TABLE, "right");
        stopAt(trial, "commit", ErrorCode.INTERRUPTED);

        JoinReport report = trial.committed(NEVER_STARTS_OVER);

        assertThat(report.counts().resumed())
                .isEqualTo(spark.read()
                        .parquet(trial.out().toString())
                        .where("l_id IS NOT NULL")
                        .count());
    }

    @ParameterizedTest
    @CsvSource({"WAVES, 2", "KEYS_FIRST, filter", "KEYS_FIRST, bits", "SHARED_TABLE, right"})
    void anErrorOfTheConditionInFinishedRowsFailsTheRerun(Setting path, String value) {
        Query failing = new Query(JoinType.FULL, "l_k0 = r_k0 AND r_id < l_id + l_id DIV (l_id - 3005)", "*");
        Trial trial = trial(tables(0).writtenBy(spark), failing).with(path, value);
        trial.spark().conf().set("spark.sql.ansi.enabled", true);
        UnfinishedWrite write = new UnfinishedWrite(trial.out());
        JoinProgress stop = failingAt(path == Setting.SHARED_TABLE ? "pad table" : "join 1", ErrorCode.INTERRUPTED);
        double lastWave = path == Setting.WAVES ? 0.5 : 0;
        assertThatThrownBy(() -> trial.committed((stage, done) -> stop.update(done > lastWave ? stage : "", done)))
                .hasMessageContaining("stopped by the test");
        assertThat(write.keep(1)).isPositive();

        assertThatThrownBy(() -> trial.committed(NEVER_STARTS_OVER)).hasMessageContaining("Division by zero");

        assertThat(trial.out()).doesNotExist();
        assertThat(write.hasLeftovers()).isFalse();
    }

    @Test
    void aChangedInputIsNotMixedWithTheOldOne() {
        stopAt(trial("*"), "commit", ErrorCode.INTERRUPTED);
        assertThat(new UnfinishedWrite(folder.resolve("FULL")).hasLeftovers()).isTrue();
        for (Side side : Side.values()) {
            FileUtil.fullyDelete(Path.of(tables(0).path(side)).toFile());
        }
        Trial changed = trial(tables(1).writtenBy(spark), "*");

        assertThat(written(changed.committed(NEVER_STARTS_OVER))).isOne();
        assertThat(new UnfinishedWrite(changed.out()).hasLeftovers()).isFalse();
    }

    @Test
    void anotherProjectionStartsOver() {
        Tables tables = tables(0).writtenBy(spark);
        stopAt(trial(tables, "l_id AS c0"), "commit", ErrorCode.INTERRUPTED);

        assertThat(written(trial(tables, "r_id AS c0").committed(NEVER_STARTS_OVER)))
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM (SELECT * FROM l WHERE rand() < 0.5) FULL JOIN r ON l_k0 = r_k0",
                "SELECT * FROM (SELECT * FROM l LIMIT 3000) FULL JOIN r ON l_k0 = r_k0",
                "SELECT * FROM (SELECT *, now() AS at FROM l) FULL JOIN r ON l_k0 = r_k0",
                "SELECT l_id, monotonically_increasing_id() AS n FROM l FULL JOIN r ON l_k0 = r_k0",
                "SELECT l_id, uuid() AS n FROM l FULL JOIN r ON l_k0 = r_k0"
            })
    void whatCannotBeRepeatedLeavesNothingToResume(String sql) {
        Trial trial = trial("*");
        WriteRequest request = new WriteRequest(trial.out().toString(), false, "l", "r", Map.of());

        assertThatThrownBy(() ->
                        CommittedJoin.run(trial.spark().sql(sql), request, failingAt("commit", ErrorCode.INTERRUPTED)))
                .hasMessageContaining("stopped by the test");

        assertThat(new UnfinishedWrite(trial.out()).hasLeftovers()).isFalse();
    }

    @Test
    void aFailureThatWouldComeAgainLeavesNothing() {
        Trial trial = trial("*");
        stopAt(trial, "commit", ErrorCode.RESULT_TOO_LARGE);

        assertThat(new UnfinishedWrite(trial.out()).hasLeftovers()).isFalse();
    }

    @Test
    void aPartitionedStatementTakesOverParkedRows() {
        Trial trial = trial("*").with(Setting.KEYS_FIRST, "filter");
        UnfinishedWrite write = new UnfinishedWrite(trial.out());
        while (write.obstructing(() -> catchThrowable(() -> trial.regrouped("l_id % 3"))) == null) {
            FileUtil.fullyDelete(trial.out().toFile());
        }
        assertThat(write.keep(0.7)).isGreaterThan(1);

        assertThat(trial.regrouped("l_id % 3")).isEqualTo(4);

        assertThat(written(Manifest.read(
                                new Configuration(),
                                new org.apache.hadoop.fs.Path(trial.out().toUri()))
                        .report()))
                .isStrictlyBetween(0.0, 1.0);
    }

    @Test
    void aShuffleOfThreeTimesTheDiskTakesWavesAndOneOfAHundredTimesIsRefused() {
        Tables tables = tables(0).writtenBy(spark);
        Trial whole = trial(tables, "*");
        long bytes = whole.committed(JoinProgress.NONE).shuffledBytes();
        FileUtil.fullyDelete(whole.out().toFile());
        Trial trial = trial(tables, "*").with(Setting.WAVES, "auto");
        List<String> stages = new ArrayList<>();

        assertThatThrownBy(() -> trial.with(Setting.LOCAL_DISK_BYTES, "" + bytes / 100)
                        .committed((stage, fraction) -> stages.add(stage)))
                .hasMessageContainingAll("SHUFFLE_TOO_LARGE", "kB", "Even in 64 waves it needs about");
        JoinReport report = trial.with(Setting.LOCAL_DISK_BYTES, "" + bytes / 3).committed(NEVER_STARTS_OVER);

        assertThat(stages).doesNotContain("route 1");
        assertThat(report.stages())
                .extracting(StageSpan::name)
                .filteredOn("route 1"::equals)
                .hasSizeBetween(3, 6);
    }

    /** Four fifths of one side have one key, or a null. The disk has room for a quarter of the shuffle. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FULL  | LEFT  | 0    | true                                                    | off
            FULL  | RIGHT | 0    | true                                                    | always
            FULL  | LEFT  | NULL | l_v < r_v                                               | off
            LEFT  | LEFT  | 0    | r_time BETWEEN l_time AND l_time + INTERVAL 2 MINUTE    | off
            INNER | RIGHT | 0    | l_v < r_v                                               | always
            ANTI  | LEFT  | 0    | l_v < r_v                                               | off
            SEMI  | LEFT  | 0    | true                                                    | off
            """)
    void aKeyThatIsLargerThanTheDiskIsDividedAmongWaves(
            JoinType type, Side large, String key, String condition, String twoPasses) {
        Trial trial = onAQuarterOfTheDisk(
                        trial(skewed(large, key), new Query(type, "l_k0 = r_k0 AND " + condition, "*")))
                .with(Setting.HOST_SHUFFLE, twoPasses);

        assertThat(waves(trial.committed(NEVER_STARTS_OVER))).isBetween(4L, 20L);
    }

    /** Whether a right row is padded would depend on all the waves. */
    @Test
    void aKeyIsNotDividedIfItsPartnersMayBePadded() {
        Trial trial = onAQuarterOfTheDisk(
                trial(skewed(Side.LEFT, "0"), new Query(JoinType.FULL, "l_k0 = r_k0 AND l_v < r_v", "*")));

        assertThatThrownBy(() -> trial.committed(NEVER_STARTS_OVER))
                .hasMessageContaining("The rows of one key need about");
    }

    @Test
    void aKeyOfWhichSomeWavesHaveRunIsJoinedAgainWhole() {
        Trial trial = onAQuarterOfTheDisk(trial(skewed(Side.LEFT, "0"), new Query(JoinType.FULL, "l_k0 = r_k0", "*")));
        assertThatThrownBy(() -> trial.committed((stage, fraction) -> {
                    if (fraction > 0.7) {
                        failingAt(stage, ErrorCode.INTERRUPTED).update(stage, fraction);
                    }
                }))
                .hasMessageContaining("stopped by the test");

        assertThat(written(trial.committed(NEVER_STARTS_OVER))).isStrictlyBetween(0.5, 1.0);
    }

    @Test
    void aShuffleIsCompressedBeforeItGetsWaves() {
        Tables tables = new Tables(
                        folder,
                        List.of(KeyType.TEXT),
                        Both.of(side -> new Tables.Recipe(100, 2, "id", "id", List.of(Payload.FAT), 1)))
                .writtenBy(spark);
        Trial trial = onAQuarterOfTheDisk(trial(tables, "*"));

        assertThat(waves(trial.with(Setting.SHUFFLE_COMPRESSION, "auto").committed(NEVER_STARTS_OVER)))
                .isOne();
    }

    private Tables skewed(Side large, String key) {
        String many = "if(id % 5 > 0, " + key + ", id)";
        return new Tables(
                        folder,
                        List.of(KeyType.TEXT),
                        Both.of(side -> side == large
                                ? new Tables.Recipe(8000, 2, many, "id", List.of(), 1)
                                : new Tables.Recipe(600, 2, "if(id < 3, 0, id * 5)", "id", List.of(), 1)))
                .writtenBy(spark);
    }

    private static Trial onAQuarterOfTheDisk(Trial trial) {
        long bytes = trial.with(Setting.WAVES, "1")
                .with(Setting.HOST_SHUFFLE, "off")
                .committed(JoinProgress.NONE)
                .shuffledBytes();
        FileUtil.fullyDelete(trial.out().toFile());
        return trial.with(Setting.WAVES, "auto").with(Setting.LOCAL_DISK_BYTES, "" + bytes / 4);
    }

    private static long waves(JoinReport report) {
        return report.stages().stream()
                .map(StageSpan::name)
                .filter("route 1"::equals)
                .count();
    }

    /** The disk has room for the result and three quarters of the shuffle. */
    @Test
    @KnownBug("K50")
    void theWavesLeaveRoomForTheResult() throws Exception {
        Trial trial = trial("*").with(Setting.WAVES, "auto");
        // The future wraps the failure of any check of the rows, which must not pass for this bug.
        var write = new FutureTask<>(() -> {
            long shuffled = trial.committed(JoinProgress.NONE).shuffledBytes();
            long result = FileUtil.getDU(trial.out().toFile());
            FileUtil.fullyDelete(trial.out().toFile());
            return trial.with(Setting.LOCAL_DISK_BYTES, "" + (result + shuffled * 3 / 4))
                    .committed(NEVER_STARTS_OVER);
        });
        write.run();
        JoinReport report = write.get();

        assertThat(report.stages())
                .extracting(StageSpan::name)
                .filteredOn("route 1"::equals)
                .hasSizeGreaterThan(1);
    }

    private Trial trial(String columns) {
        return trial(tables(0).writtenBy(spark), columns);
    }

    private static Trial trial(Tables tables, String columns) {
        return trial(tables, new Query(JoinType.FULL, "l_k0 = r_k0", columns));
    }

    private static Trial trial(Tables tables, Query query) {
        return Trial.of(spark, tables, query, SIZES)
                .with(Setting.SEED, "0")
                .with(Setting.CLAIM_UNITS, "true")
                .with(Setting.KEYS_FIRST, "never")
                .with(Setting.SHARED_TABLE, "never")
                .with(Setting.SHUFFLE_COMPRESSION, "none")
                .with(Setting.RESUME, "always");
    }

    /** They have a hot key, null keys, and half of their other rows have a partner. */
    private Tables tables(int shift) {
        String left = "CASE id % 10 WHEN 0 THEN 0 WHEN 1 THEN NULL ELSE id END";
        String right = "if(id % 2000 = 0, 0, id + " + (2000 + shift) + ")";
        return new Tables(
                folder,
                List.of(KeyType.TEXT),
                Both.of(side -> new Tables.Recipe(4000, 2, side.of(left, right), "id", List.of(), 1)));
    }

    private static void stopAt(Trial trial, String stage, ErrorCode code) {
        assertThatThrownBy(() -> trial.committed(failingAt(stage, code))).hasMessageContaining("stopped by the test");
        assertThat(trial.out()).doesNotExist();
    }

    private static JoinProgress failingAt(String name, ErrorCode code) {
        return (stage, fraction) -> {
            if (stage.equals(name)) {
                throw new EvenJoinException(code, "It was stopped by the test.", "Run it again.");
            }
        };
    }

    /** The part of the result that this run's workers have written. */
    private static double written(JoinReport report) {
        return (double) report.workers().stream().mapToLong(WorkerLoad::rowsOut).sum()
                / (double) report.counts().stored();
    }
}
