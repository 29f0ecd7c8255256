package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.parquet.ParquetLayouts;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** On random tables and queries, through Spark and the real writer, the result is DuckDB's. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class JoinPropertyTest {
    /**
     * The order of the tests that delete map output. After a fetch failure a local Spark forgets its block manager for good,
     * and from then on loses every task result over 1 MB.
     */
    private static final int LAST = Integer.MAX_VALUE;

    /** Each is a pair of tables under all six types of join. */
    private static final int CASES = 48;

    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    static final Map<Setting, Integer> SIZES_TO_BROADCAST =
            Map.of(Setting.CORES, 2, Setting.BATCH_ROWS, 16, Setting.MIN_TASK_ROWS, 64);

    private static SparkSession spark;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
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
    void anyProfileAndAnyTaskRunningTwiceGiveTheTrueResult() {
        Coverage coverage = new Coverage();

        Dice.check(CASES, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            coverage.add(tables);
            for (JoinType type : JoinType.values()) {
                run(Trial.of(spark, tables, type, dice), dice, coverage);
            }
        });

        if (Dice.runsAllCases()) {
            assertThat(coverage.missing()).as("never tried").isEmpty();
            assertThat(FaultInjector.TASKS_FAILED).hasPositiveValue();
        }
    }

    @Test
    void aPackedResultReadsAsTheTrueOne() {
        AtomicInteger withChunks = new AtomicInteger();

        Dice.check(CASES, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            Trial trial = Trial.of(
                    spark, tables, dice.pick(JoinType.INNER, JoinType.FULL, dice.pick(JoinType.values())), dice);
            trial.spark().conf().set(Setting.MIN_PACKED_PAIRS.key(), dice.pick(0L, 100L));
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
            withChunks.addAndGet(Long.signum(trial.packed().counts().packed().stored()));
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
        });

        if (Dice.runsAllCases()) {
            assertThat(withChunks).hasValueGreaterThan(CASES / 8);
        }
    }

    @Test
    void aRegroupedResultHasTheTrueRowsInEachFolder() {
        int cases = CASES / 2;
        AtomicInteger regrouped = new AtomicInteger();

        Dice.check(cases, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            JoinType type = dice.pick(JoinType.FULL, JoinType.LEFT, dice.pick(JoinType.values()));
            Query query = new Query(type, Query.of(type, tables, dice).on(), "*");
            Trial trial = Trial.of(spark, tables, query, Trial.tinySizes(dice))
                    .with(Setting.HOST_SHUFFLE, dice.pick("off", "auto", "always"))
                    .with(Setting.WHOLE_CHUNKS, dice.seed() % 2 == 0 ? "always" : "auto");
            String ofLeft = dice.pick("l_v % 5", "get(array('', 'a/b', 'x=y %'), int(l_id % 4))");
            String value = type.emitsPairs() ? dice.pick(ofLeft, "r_v % 3", "(l_v + r_v) % 4") : ofLeft;
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(2) ? "yes" : null);
            int folders = trial.regrouped(value);
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);

            if (Files.exists(trial.out().resolve(Manifest.FILE_NAME))) {
                // A null and an empty text share a folder, and each gets a file in it.
                assertThat(Manifest.read(
                                        new Configuration(),
                                        new org.apache.hadoop.fs.Path(
                                                trial.out().toUri()))
                                .files())
                        .hasSizeBetween(folders, folders + 1);
                regrouped.addAndGet(folders > 1 ? 1 : 0);
            }
        });

        if (Dice.runsAllCases()) {
            assertThat(regrouped).hasValueGreaterThan(cases / 2);
        }
    }

    @Test
    void aJoinWithASmallTableGivesTheTrueResult() {
        int cases = CASES / 2;
        AtomicInteger broadcasts = new AtomicInteger();

        Dice.check(cases, THREADS, dice -> {
            Side small = dice.pick(Side.values());
            Tables tables = Tables.withSmallSide(folder.resolve("case" + dice.seed()), small, dice)
                    .writtenBy(spark);
            for (JoinType type : JoinType.values()) {
                Trial trial = Trial.of(spark, tables, Query.of(type, tables, dice), SIZES_TO_BROADCAST)
                        .with(Setting.SHARED_TABLE, small.of("left", "right"));
                spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
                trial.spark().conf().set(Setting.MIN_PACKED_PAIRS.key(), 0L);
                JoinReport report = dice.oneIn(4) ? trial.packed() : trial.committed(JoinProgress.NONE);
                broadcasts.addAndGet(StreamedJoinTest.wasStreamed(report) ? 1 : 0);
                spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
            }
        });

        if (Dice.runsAllCases()) {
            assertThat(broadcasts).hasValueGreaterThan(cases * JoinType.values().length / 3);
        }
    }

    @Test
    void aLimitRefusesJustTheResultsThatAreOverIt() {
        Dice.check(CASES / 2, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
            Trial.of(spark, tables, dice.pick(JoinType.values()), dice).atItsLimit();
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
        });
    }

    @Test
    void shortTasksGiveTheTrueResult() {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        Query query = new Query(JoinType.FULL, "l_k0 = r_k0 AND l_v + r_v = 190", "*");
        Map<Setting, Integer> sizes = Map.of(Setting.CORES, 2, Setting.MIN_TASK_ROWS, 16, Setting.MAX_TASK_ROWS, 50);

        JoinReport report = Trial.of(spark, tables, query, sizes).withProfile(truth -> truth, JoinProgress.NONE);

        assertThat(report.stages())
                .filteredOn(stage -> stage.name().startsWith("join"))
                .anyMatch(stage -> stage.tasks() > 16);
    }

    @Test
    void aPartialAggregateGivesTheTrueResult() {
        int cases = CASES / 2;
        AtomicInteger aggregated = new AtomicInteger();

        Dice.check(cases, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            JoinType type = dice.pick(JoinType.INNER, JoinType.LEFT, JoinType.RIGHT, JoinType.FULL);
            Trial trial = Trial.of(spark, tables, Query.report(type, tables, dice), Trial.tinySizes(dice));
            trial.spark().conf().set("spark.sql.shuffle.partitions", 2);
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
            trial.underSql();
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
            aggregated.addAndGet(trial.isInOperator() ? 1 : 0);
        });

        if (Dice.runsAllCases()) {
            assertThat(aggregated).hasValueGreaterThan(cases * 3 / 4);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"FULL", "ANTI"})
    @Order(LAST)
    void lostMapOutputIsMadeAgainInEveryRound(JoinType type) {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        Query query = new Query(type, "l_k0 = r_k0 AND l_v + r_v = 190", "*");
        Trial trial = Trial.of(
                        spark,
                        tables,
                        query,
                        Map.of(Setting.CORES, 4, Setting.MIN_TASK_ROWS, 16, Setting.MAX_FAN_OUT, 2))
                .with(Setting.HOST_SHUFFLE, "off");

        JoinReport report = trial.withProfile(
                truth -> Profile.EMPTY, FaultInjector.losingMapOutputBefore("(join|pad) .*|route [^1]"));

        assertThat(report.stages())
                .filteredOn(stage -> stage.retries() > 0)
                .extracting(StageSpan::name)
                .contains("join 1", "route 2", "route 3", "pad " + report.rounds());
    }

    /** The first run of a mapper of round 2 reads a bucket's copy of its deferred rows. Its reruns have lost that copy. */
    @ParameterizedTest
    @CsvSource({"FULL, auto, route [^12]", "ANTI, always, route [^012]", "FULL, always, route [^0]"})
    @Order(LAST)
    void lostCopiesOfDeferredRowsAreMadeAgain(JoinType type, String hostShuffle, String routings) {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        Query query = new Query(type, "l_k0 = r_k0 AND l_v + r_v = 190", "*");
        Trial trial = Trial.of(
                        spark,
                        tables,
                        query,
                        Map.of(Setting.CORES, 4, Setting.MIN_TASK_ROWS, 16, Setting.MAX_FAN_OUT, 2))
                .with(Setting.HOST_SHUFFLE, hostShuffle);

        JoinReport report =
                trial.withProfile(truth -> Profile.EMPTY, FaultInjector.losingAllBefore("(join|pad) .*|" + routings));

        assertThat(report.stages())
                .filteredOn(stage -> stage.name().matches(routings))
                .isNotEmpty()
                .allMatch(stage -> stage.retries() > 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"FULL", "ANTI"})
    @Order(LAST)
    void lostMapOutputAndCopiesAreMadeAgainInEveryRound(JoinType type) {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        Query query = new Query(type, "l_k0 = r_k0 AND l_v + r_v = 190", "*");
        Map<Setting, Integer> sizes = Map.of(Setting.CORES, 4, Setting.MIN_TASK_ROWS, 16, Setting.MAX_FAN_OUT, 2);
        Trial trial = Trial.of(spark, tables, query, sizes).with(Setting.HOST_SHUFFLE, "auto");

        JoinReport report =
                trial.withProfile(truth -> Profile.EMPTY, FaultInjector.losingAllBefore("(join|pad) .*|route [^1]"));

        assertThat(report.stages())
                .filteredOn(stage -> stage.retries() > 0)
                .extracting(StageSpan::name)
                .contains("join 1", "route 2", "route 3", "pad " + report.rounds());
    }

    @Test
    @Order(LAST)
    void aDeferredKeyIsRoutedAgainWithoutItsBucket() {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        Query query = new Query(JoinType.INNER, "l_k0 = r_k0 AND l_v + r_v = 190", "*");
        Trial trial = Trial.of(spark, tables, query, Map.of(Setting.CORES, 4, Setting.MIN_TASK_ROWS, 16))
                .with(Setting.HOST_SHUFFLE, "auto");

        JoinReport report = trial.withProfile(truth -> Profile.EMPTY, FaultInjector.losingMapOutputBefore("route 2"));

        assertThat(report.rounds()).isGreaterThan(1);
        assertThat(report.stages()).allMatch(stage -> stage.retries() == 0);
    }

    /** The key is random, or only a hot key's payload is, or a cold key's after a shuffle; either way the two runs must not be mixed. */
    @ParameterizedTest
    @CsvSource({"chance() % 50, id, ALL", "id % 2, chance(), ALL", "id, chance(), DISTINCT"})
    @Order(LAST)
    void anInputThatCannotBeRepeatedIsDetected(String key, String payload, String quantifier) {
        SparkSession session = spark.newSession();
        session.conf().set(Setting.MIN_TASK_ROWS.key(), 16);
        session.udf()
                .register(
                        "chance",
                        functions
                                .udf(() -> new Random().nextLong(), DataTypes.LongType)
                                .asNondeterministic());
        PlannedJoin join = PlannedJoin.of(session.sql("""
                SELECT * FROM (SELECT %s AS k, %s AS v FROM (SELECT %s id %% 500 id FROM range(0, 500, 1, 2))) l
                FULL JOIN range(50) r ON l.k = r.id""".formatted(key, payload, quantifier)));
        ResultLayout layout = ParquetLayouts.of(join.schema(), join.columns());
        SinkFactory<ArrayList<DataFile>> nowhere = (attempt, memoryBytes) ->
                new ResultWriter(layout, () -> new NewFile(attempt, OutputStream.nullOutputStream()));

        assertThatThrownBy(() -> join.run(nowhere, FaultInjector.losingMapOutputBefore("join 1")))
                .satisfies(
                        failure -> assertThat(EvenJoinException.within(failure).map(EvenJoinException::code))
                                .contains(ErrorCode.NOT_REPEATABLE));
    }

    private static void run(Trial trial, Dice dice, Coverage coverage) {
        spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
        dice.<Runnable>pick(
                        () -> coverage.add(trial.committed(JoinProgress.NONE)),
                        () -> coverage.add(trial.committed(JoinProgress.NONE)),
                        () -> coverage.addUnprofiled(trial.withProfile(truth -> Profile.EMPTY, JoinProgress.NONE)),
                        () -> coverage.add(trial.withProfile(truth -> lieAbout(truth, dice), JoinProgress.NONE)),
                        () -> {
                            trial.underSql();
                            coverage.addUnderSql(trial);
                        })
                .run();
        spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
    }

    /** Forgets keys, invents keys, swaps their sides, and gets their counts far wrong. */
    private static Profile lieAbout(Profile truth, Dice dice) {
        List<KeyCount> keys = truth.keys().stream()
                .map(key -> new KeyCount(
                        dice.oneIn(3) ? dice.number() : key.hash(),
                        dice.pick(0L, key.rightRows(), 30 * key.leftRows()),
                        dice.pick(0L, key.leftRows(), 30 * key.rightRows())))
                .toList();
        return new Profile(truth.rows().map(rows -> dice.pick(0L, rows, 9 * rows)), truth.unseenRows(), keys);
    }
}
