package io.evenjoin.spark.property;

import static io.evenjoin.spark.LostOutputs.OLD_PROTOCOL;
import static io.evenjoin.spark.LostOutputs.loseEveryOtherMapOutput;
import static org.apache.commons.lang3.Validate.validState;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.shuffle.Mapper;
import io.evenjoin.spark.Callers;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.MapOutputs;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Half of all map output is lost once, as with an executor, under a side that is shuffled by a random salt. Whatever the
 * salts are, each key has five rows. One core runs the tasks in order, so the loss finds some finished and others not.
 */
class LostShuffleTest {
    private static final int KEYS = 120;
    private static final Set<Long> STRUCK_ATTEMPTS = ConcurrentHashMap.newKeySet();
    private static final String JOIN = """
            (SELECT k, count(*) n, max(m) m FROM (
               SELECT at('shuffle', k) k, count(*) OVER (PARTITION BY salt) m
               FROM (SELECT id %% %d k, salt(id) salt FROM range(0, %d, 1, 6)))
             GROUP BY k) l
            JOIN range(0, %d, 1, 2) r ON at('key', l.k) = r.id AND at('join', l.m + r.id) >= 0""".formatted(KEYS, 5 * KEYS, KEYS);
    private static final String SALTED = """
            SELECT k, at('window', m) m FROM (
              SELECT k, count(*) OVER (PARTITION BY salt) m
              FROM (SELECT id %% %d k, salt(id) salt FROM range(0, %d, 1, 6)))""".formatted(KEYS, 5 * KEYS);
    private static final String OVER_BROADCAST = """
            SELECT k, m FROM (SELECT /*+ BROADCAST(s) */ k, m FROM range(120) a JOIN (%s) s ON a.id = k)
            FULL JOIN range(120) r ON k = r.id""".formatted(SALTED);
    private static final String OVER_CACHE = "SELECT k, m FROM cached FULL JOIN range(120) r ON k = r.id";
    private static final String PLAIN_JOIN = "SELECT i, d FROM side LEFT JOIN range(120) r ON i % 120 = r.id";
    private static final String NEAREST = """
            SELECT i, d FROM (
              SELECT i, d, row_number() OVER (PARTITION BY i, d ORDER BY r.t DESC) place
              FROM side LEFT JOIN (SELECT id, -id t FROM range(120)) r ON %s r.t <= i) WHERE place = 1""";
    /** One core fetches in a fixed order. A map task over these ids writes them in another each time. */
    private static final String IN_ANY_ORDER =
            " (SELECT explode(hundred_in_any_order(id)) id FROM range(0, 600, 100, 6))";

    private static final String SUMS =
            "SELECT %s id, sum(1 + salt(id) * 1e-12D) d FROM (SELECT /*+ REPARTITION(5) */ id FROM %s) GROUP BY id";
    private static final List<String> CHECKSUMS = List.of(
            "spark.sql.shuffle.orderIndependentChecksum.enabled",
            "spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch");
    private static final AtomicReference<String> LOSS = new AtomicReference<>();
    private static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.log.level", "OFF")
                // A local executor that Spark has taken for lost cannot register again, and would end this JVM ten
                // minutes later.
                .config("spark.executor.heartbeat.maxFailures", Integer.MAX_VALUE)
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config("spark.sql.shuffle.partitions", 6)
                .config("spark.sql.autoBroadcastJoinThreshold", -1)
                .config("spark.sql.adaptive.coalescePartitions.enabled", false)
                // As on older lines of Spark, which notice no difference themselves.
                .config("spark.sql.shuffle.orderIndependentChecksum.enabled", false)
                .config("spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch", false)
                .config("spark.sql.join.asofJoin.enabled", true)
                .config(Setting.MODE.key(), "always")
                .config(Setting.CORES.key(), 4)
                .config(Setting.MIN_TASK_ROWS.key(), 8)
                .getOrCreate();
        UDF1<Long, Long> salt = any -> ThreadLocalRandom.current().nextLong(1000);
        UDF2<String, Long, Long> at = LostShuffleTest::at;
        spark.udf().register("salt", udf(salt, LongType));
        spark.udf().register("draw", udf(salt, LongType).asNondeterministic());
        spark.udf().register("same", udf((UDF1<Long, Long>) value -> value, LongType));
        spark.udf().register("at", udf(at, LongType));
        UDF1<Long, Long> late = value -> {
            if ("late".equals(LOSS.get())) {
                LOSS.set(null);
                loseEveryOtherMapOutput();
            }
            return value;
        };
        spark.udf().register("late", udf(late, LongType));
        UDF1<Long, long[]> hundred = first -> {
            long[] ids = LongStream.range(first, first + 100).toArray();
            ArrayUtils.shuffle(ids, ThreadLocalRandom.current());
            return ids;
        };
        spark.udf().register("hundred_in_any_order", udf(hundred, DataTypes.createArrayType(LongType, false)));
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @CsvSource({"shuffle, true", "profile, true", "route, true", "join, true", "shuffle, false", "join, false"})
    void ourWriteCommitsOneComputationOfTheSide(String stage, boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            assertExact(written(stage, "SELECT k, n FROM " + JOIN));
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"shuffle", "profile", "route"})
    void aLazyJoinStartsOverUntilItsRowsAreRead(String stage) {
        LOSS.set(stage);

        assertExact(spark.sql("SELECT k, n FROM " + JOIN));
    }

    /** Spark 4 notices a difference itself, and runs some stages again or gives the job up. */
    @ParameterizedTest
    @ValueSource(strings = {"profile", "route", "join"})
    void soItDoesWithSparksOwnChecksums(String stage) {
        CHECKSUMS.forEach(setting -> spark.conf().set(setting, true));
        try {
            assertExact(written(stage, "SELECT k, n FROM " + JOIN));
        } finally {
            CHECKSUMS.forEach(setting -> spark.conf().set(setting, false));
        }
    }

    /** The loss strikes in a stage of Spark's that reads the salted shuffle and writes another. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneOfAStageUnderTheSide(boolean checksums) {
        CHECKSUMS.forEach(setting -> spark.conf().set(setting, checksums));
        try {
            assertExact(written("window", """
                    SELECT k, n FROM (SELECT k, count(m) n FROM (%s) GROUP BY k) JOIN range(120) r ON k = r.id""".formatted(SALTED)));
        } finally {
            CHECKSUMS.forEach(setting -> spark.conf().set(setting, false));
        }
    }

    /** The loss strikes while the cache is filled, or while it is read. */
    @ParameterizedTest
    @CsvSource({"window, true", "window, false", "profile, true"})
    void andOneOfACacheUnderTheSide(String stage, boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            spark.sql(SALTED).cache().createOrReplaceTempView("cached");
            assertExact(counts(written(stage, "SELECT k, m FROM cached JOIN range(120) r ON at('key', k) = r.id")));
        } finally {
            spark.catalog().clearCache();
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @ParameterizedTest
    @CsvSource({"memory, window", "memory, profile", "checkpoint, window", "checkpoint, profile", "rdd, profile"})
    void evenOfACacheThatWeCannotFill(String kind, String stage) {
        try {
            Dataset<Row> salted = spark.sql(SALTED);
            Dataset<Row> cached = switch (kind) {
                case "memory" -> salted.persist(StorageLevel.MEMORY_ONLY());
                case "checkpoint" -> salted.localCheckpoint(false);
                default -> spark.createDataFrame(salted.rdd().cache(), salted.schema());
            };
            cached.createOrReplaceTempView("cached");
            assertExact(counts(written(stage, "SELECT k, m FROM cached JOIN range(120) r ON at('key', k) = r.id")));
        } finally {
            unpersistAll();
        }
    }

    /** The loss strikes in a stage that Spark runs before our join, or while a cache over the other is filled. */
    @ParameterizedTest
    @CsvSource({"memory, false", "checkpoint, false", "rdd, false", "checkpoint, true", "rdd, true"})
    void evenIfSparkReadsThatCacheFirst(String kind, boolean isCachedAgain) {
        try {
            Dataset<Row> salted = spark.sql(SALTED);
            Dataset<Row> lower = switch (kind) {
                case "memory" -> salted.persist(StorageLevel.MEMORY_ONLY());
                case "checkpoint" -> salted.localCheckpoint(false);
                default -> spark.createDataFrame(salted.rdd().cache(), salted.schema());
            };
            if (kind.equals("memory")) {
                lower.count();
            }
            Dataset<Row> read = lower.selectExpr("at('read', k) k", "m");
            (isCachedAgain ? read.cache() : read.repartition(6, col("m"))).createOrReplaceTempView("cached");

            assertExact(counts(written("read", OVER_CACHE)));
        } finally {
            unpersistAll();
        }
    }

    @Test
    void andOneOfAnRddUnderABroadcast() {
        Dataset<Row> salted = spark.sql(SALTED);
        spark.createDataFrame(salted.rdd(), salted.schema()).createOrReplaceTempView("salted");

        assertExact(counts(written("window", OVER_BROADCAST.replace(SALTED, "SELECT * FROM salted"))));
    }

    @Test
    void noJoinReadsALazyCheckpointThatABroadcastHasFilledDuringALoss() {
        try {
            spark.sql(SALTED).localCheckpoint(false).createOrReplaceTempView("salted");

            assertThatThrownBy(() -> written("window", OVER_BROADCAST.replace(SALTED, "SELECT * FROM salted")))
                    .hasStackTraceContaining("[NOT_REPEATABLE]");
        } finally {
            unpersistAll();
        }
    }

    @Test
    void norOneThatTheSamplingOfARangeHasFilled() {
        try {
            spark.sql(SALTED)
                    .localCheckpoint(false)
                    .repartitionByRange(3, col("k"))
                    .createOrReplaceTempView("cached");

            assertThatThrownBy(() -> written("window", OVER_CACHE)).hasStackTraceContaining("[NOT_REPEATABLE]");
        } finally {
            unpersistAll();
        }
    }

    /** The join has its copy of the side by then, and loses nothing itself. */
    @Test
    void norOneThatOurWriteCompletesAfterALoss() {
        try {
            spark.sql(SALTED).localCheckpoint(false).createOrReplaceTempView("cached");
            MapOutputTrackerMaster tracker =
                    (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
            int salted = (Integer) Collections.max(
                    CollectionConverters.asJava(tracker.shuffleStatuses().keySet()), null);
            UDF1<Long, Long> lose = value -> {
                if (!Callers.estimateOutput() && LOSS.compareAndSet("late", null)) {
                    ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker()).unregisterAllMapAndMergeOutput(salted);
                    loseLastCachedPartitions();
                }
                return value;
            };
            spark.udf().register("lose", udf(lose, LongType));

            written("late", "SELECT lose(k + m + r.id) n FROM cached FULL JOIN range(120) r ON k = r.id");

            assertExact(counts(spark.table("cached")));
        } finally {
            unpersistAll();
        }
    }

    @Test
    void norACacheWhoseBroadcastHasReadAnRddDuringALoss() {
        try {
            Dataset<Row> salted = spark.sql(SALTED);
            spark.createDataFrame(salted.rdd(), salted.schema()).createOrReplaceTempView("salted");
            Dataset<Row> cached =
                    spark.sql("SELECT /*+ BROADCAST(s) */ k, m FROM range(120) a JOIN salted s ON a.id = k");
            cached.cache().createOrReplaceTempView("cached");

            assertExact(counts(written("window", OVER_CACHE)));
            assertExact(counts(written(null, OVER_CACHE)));
        } finally {
            unpersistAll();
        }
    }

    @Test
    @KnownBug("R13")
    void aWriteSurvivesALossWhileABroadcastFillsALazyCheckpoint() {
        try {
            spark.sql(SALTED).localCheckpoint(false).createOrReplaceTempView("salted");
            spark.sql("SELECT /*+ BROADCAST(s) */ k, m FROM range(120) a JOIN salted s ON a.id = k")
                    .createOrReplaceTempView("cached");

            assertNotRefused("a lazy checkpoint was filled", () -> assertExact(counts(written("window", OVER_CACHE))));
        } finally {
            unpersistAll();
        }
    }

    /** By its checksums, Spark finds that the shuffle under the broadcast differs, and cannot take back what it has collected. */
    @Test
    @KnownBug("aborted-broadcast-in-a-cache")
    void aCacheIsUsableAfterSparkHasAbortedItsBroadcast() {
        SparkLine.assumeAtLeast("4.1", "A checksum of a shuffle's rows");
        spark.conf().set("spark.sql.adaptive.enabled", false);
        CHECKSUMS.forEach(setting -> spark.conf().set(setting, true));
        try {
            cachedOverBroadcast();
            String aborted = String.valueOf(catchThrowable(() -> written("window", OVER_CACHE)));
            validState(LOSS.get() == null && aborted.contains("indeterminate"), "%s", aborted);

            Throwable second = catchThrowable(() -> assertExact(counts(written(null, OVER_CACHE))));

            validState(second == null || second.toString().equals(aborted), "%s", second);
            assertThat(second).doesNotThrowAnyException();
        } finally {
            CHECKSUMS.forEach(setting -> spark.conf().set(setting, false));
            spark.conf().unset("spark.sql.adaptive.enabled");
            unpersistAll();
        }
    }

    @Test
    void aLossAfterALazyCheckpointWasFilledFailsNothing() {
        try {
            spark.sql(SALTED).localCheckpoint(false).createOrReplaceTempView("salted");
            LOSS.set("late");
            spark.udf()
                    .register(
                            "late",
                            udf(
                                    (UDF1<Long, Long>) value -> {
                                        if (LOSS.getAndSet(null) != null) {
                                            loseEveryOtherMapOutput();
                                        }
                                        return value;
                                    },
                                    LongType));
            Dataset<Row> rows = spark.sql("""
                    SELECT k, m FROM (
                      SELECT /*+ REPARTITION(3, m) */ late(k) k, m
                      FROM (SELECT /*+ BROADCAST(s) */ k, m FROM range(120) a JOIN salted s ON a.id = k))
                    FULL JOIN range(120) r ON k = r.id""");

            assertThatCode(() -> rows.write().parquet(folder.resolve("late").toString()))
                    .doesNotThrowAnyException();
        } finally {
            unpersistAll();
        }
    }

    @Test
    void aLossInAnEarlierQueryDoesNotSplitASideThatIsUsedTwice() {
        Dataset<Row> shuffled = spark.range(0, 600, 1, 6).toDF().repartition(6, col("id"));
        Dataset<Row> table = spark.createDataFrame(shuffled.rdd(), shuffled.schema());
        loseEveryOtherMapOutput();
        table.count();
        table.repartition(6, col("id").mod(7))
                .selectExpr("id", "salt(id) s")
                .repartition(6, col("id"))
                .createOrReplaceTempView("ids");

        List<Row> both = spark.sql("""
                SELECT ids.id, s FROM ids LEFT JOIN range(120) r ON ids.id % 120 = r.id
                UNION ALL SELECT max(id), s FROM ids GROUP BY id % 1000, s""").collectAsList();

        assertThat(both.stream().distinct().count()).isEqualTo(600);
    }

    @Test
    void theTwoUsesOfASideNeverGetDifferentDraws() {
        assertThatThrownBy(() -> rowsOfASideThatIsUsedTwice("draw", PLAIN_JOIN))
                .hasStackTraceContaining("[NOT_REPEATABLE]");
    }

    @Test
    @KnownBug("R13")
    void aSideThatIsUsedTwiceSurvivesALoss() {
        assertNotRefused(
                "a side that the query uses twice",
                () -> assertThat(rowsOfASideThatIsUsedTwice("draw", PLAIN_JOIN)).isEqualTo(600));
    }

    @ParameterizedTest
    @ValueSource(strings = {"window", "keyless", "asof"})
    void norIfOneIsAnAsOfJoin(String form) {
        if (form.equals("asof")) {
            SparkLine.assumeAtLeast("4.3", "ASOF JOIN");
        }
        String join = switch (form) {
            case "window" -> NEAREST.formatted("i % 120 = r.id AND");
            case "keyless" -> NEAREST.formatted("");
            default ->
                "SELECT i, d FROM side LEFT ASOF JOIN range(120) r MATCH_CONDITION (i >= r.id) ON i % 120 = r.id";
        };

        assertThatThrownBy(() -> rowsOfASideThatIsUsedTwice("draw", join)).hasStackTraceContaining("[NOT_REPEATABLE]");
    }

    /** They are on by default in Spark 4.3. */
    @Test
    void norIfTheFunctionDoesNotSaySoButSparksChecksumsDo() {
        SparkLine.assumeAtLeast("4.1", "A checksum of a shuffle's rows");
        CHECKSUMS.forEach(setting -> spark.conf().set(setting, true));
        try {
            assertThatThrownBy(() -> rowsOfASideThatIsUsedTwice("salt", PLAIN_JOIN))
                    .hasStackTraceContaining("[NOT_REPEATABLE]");
            aSideThatIsUsedTwiceSurvivesALossIfItsFunctionRepeats();
        } finally {
            CHECKSUMS.forEach(setting -> spark.conf().set(setting, false));
        }
    }

    @Test
    void aSideThatIsUsedTwiceSurvivesALossIfItsFunctionRepeats() {
        assertThat(rowsOfASideThatIsUsedTwice("same", PLAIN_JOIN)).isEqualTo(600);
        assertThat(LOSS).hasNullValue();
    }

    /** Only the rows tell this from the test above. Without checksums, Spark's own join gives two sets of values. */
    @Test
    void theTwoUsesNeverDisagreeIfTheFunctionIsWronglyMarkedDeterministic() {
        assertThatThrownBy(() -> assertThat(rowsOfASideThatIsUsedTwice("salt", PLAIN_JOIN))
                        .isEqualTo(600))
                .hasStackTraceContaining("[NOT_REPEATABLE]");
    }

    @ParameterizedTest
    @CsvSource({
        "aggregate, false",
        "aggregate, true",
        "doubles, true",
        "rdd, true",
        "ties, false",
        "ties, true",
        "jdbc, false",
        "jdbc, true"
    })
    void norWhateverMakesTheSideDiffer(String cause, boolean checksums) {
        CHECKSUMS.forEach(setting -> spark.conf().set(setting, checksums));
        try {
            String ids = differingIds(cause);

            assertThatThrownBy(() -> assertThat(rowsOfBothUses(ids, PLAIN_JOIN)).isEqualTo(600))
                    .hasStackTraceContaining("[NOT_REPEATABLE] A shuffle of a side that the query uses twice");
        } finally {
            CHECKSUMS.forEach(setting -> spark.conf().set(setting, false));
        }
    }

    /** The join has released its rows, and the other use reads the shuffle in the query's last stage. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIfTheLossComesAfterTheJoinHasReadTheSide(boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            assertThatThrownBy(() ->
                            assertThat(rowsAfterALossInTheLaterUse("draw")).isEqualTo(600))
                    .hasStackTraceContaining("[NOT_REPEATABLE] A shuffle of a side that the query uses twice");
            assertThat(rowsAfterALossInTheLaterUse("same")).isEqualTo(600);
            assertThat(LOSS).hasNullValue();
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"aggregate", "jdbc"})
    void ourWriteStartsOverWhateverMakesTheSideDiffer(String cause) {
        spark.sql(differingIds(cause)).createOrReplaceTempView("ids");

        Dataset<Row> rows = written("read", """
                SELECT /*+ BROADCAST(o) */ s.d first, o.d second FROM (SELECT at('read', id) i, d FROM ids) s
                LEFT JOIN range(120) r ON i % 120 = r.id LEFT JOIN ids o ON i <=> o.id""");

        assertThat(LOSS).hasNullValue();
        assertThat(rows.where("first = second").count()).isEqualTo(600);
    }

    /** No use has read the shuffle by then. */
    @Test
    void aSharedSideMayComeOutDifferentlyUntilItsShuffleIsComplete() {
        spark.sql("""
                SELECT /*+ REPARTITION(6, d) */ at('shuffle', id) i, salt(id) d FROM range(0, 600, 1, 6)""").createOrReplaceTempView("side");
        LOSS.set("shuffle");

        List<Row> both = spark.sql(PLAIN_JOIN + " UNION ALL SELECT * FROM side").collectAsList();

        assertThat(both.stream().distinct()).hasSize(600);
        assertThat(LOSS).hasNullValue();
    }

    /** The shuffle under the shared one is lost too, or the join's own are lost after it has ended. */
    @ParameterizedTest
    @ValueSource(strings = {"shuffle", "late"})
    void aLossInEveryShuffleNeverMakesTheUsesDisagree(String place) {
        spark.sql("""
                SELECT /*+ REPARTITION(6, i) */ at('shuffle', id) i, salt(id) d
                FROM (SELECT /*+ REPARTITION(5, id) */ id FROM range(0, 600, 1, 6))""").createOrReplaceTempView("side");
        Dataset<Row> both = spark.sql(PLAIN_JOIN + " UNION ALL SELECT late(i), d FROM side");
        LOSS.set(place);

        Throwable failure = catchThrowable(() ->
                assertThat(both.collectAsList().stream().distinct().count()).isEqualTo(600));

        if (failure != null) {
            assertThat(failure).hasStackTraceContaining("[NOT_REPEATABLE]");
        }
        assertThat(LOSS).hasNullValue();
    }

    /** Their seeds do not help, since a rerun may fetch its rows in another order. */
    @ParameterizedTest
    @ValueSource(strings = {"uuid()", "monotonically_increasing_id()"})
    void norIfSparksOwnIdsAreGivenToShuffledRows(String id) {
        String ids = "SELECT /*+ REPARTITION(6, id) */ id, " + id + " d FROM (SELECT %s id FROM range(0, 600, 1, 6))";

        assertThat(rowsOfBothUses(ids.formatted(""), PLAIN_JOIN)).isEqualTo(600);
        assertThat(rowsOfBothUses(ids.formatted("/*+ REPARTITION(5, id) */"), PLAIN_JOIN))
                .isEqualTo(600);
        assertThat(LOSS).hasNullValue();
        String inAnyOrder =
                "SELECT /*+ REPARTITION(6, id) */ id, %s d FROM (SELECT /*+ REPARTITION(5, id) */ id FROM %s)";
        assertThatThrownBy(() -> rowsOfBothUses(inAnyOrder.formatted(id, IN_ANY_ORDER), PLAIN_JOIN))
                .hasStackTraceContaining("[NOT_REPEATABLE]");
    }

    /** Without adaptive execution, another reader may be running the shuffle when the join begins. */
    @Test
    void aShuffleThatWasHalfDoneAtFirstHasNotRunAgain() {
        spark.conf().set("spark.sql.adaptive.enabled", false);
        try {
            spark.sql("SELECT /*+ REPARTITION(6, id) */ id, draw(id) d FROM range(0, 600, 1, 6)")
                    .createOrReplaceTempView("ids");
            spark.sql("SELECT same(id) i, d FROM ids").createOrReplaceTempView("side");
            Dataset<Row> both = spark.sql(PLAIN_JOIN + " UNION ALL SELECT max(id), d FROM ids GROUP BY id % 1000, d");
            ShuffleExchangeExec shared = (ShuffleExchangeExec) both.queryExecution()
                    .executedPlan()
                    .find(node -> node instanceof ShuffleExchangeExec)
                    .get();
            shared.execute().count();
            ShuffleStatus status = ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker())
                    .shuffleStatuses()
                    .apply(shared.shuffleDependency().shuffleId());
            // As if the last map task had not finished yet.
            status.removeMapOutput(5, status.mapStatuses()[5].location());
            status.mapStatusesDeleted()[5] = null;
            ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker()).incrementEpoch();

            // An action of the DataFrame would reset the metric that says that the shuffle has begun.
            assertThat(Arrays.stream(both.queryExecution().executedPlan().executeCollect())
                            .distinct()
                            .count())
                    .isEqualTo(600);
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @Test
    void noJoinReadsALazyCheckpointThatABroadcastBesideItHasFilledDuringALoss() {
        try {
            declareCached("checkpoint", spark.sql(SALTED));
            Dataset<Row> rows =
                    spark.sql("SELECT /*+ BROADCAST(s) */ j.* FROM (%s) j LEFT JOIN cached s ON j.k + 1000 = s.k"
                            .formatted(OVER_CACHE));
            LOSS.set("window");

            assertThatThrownBy(rows::collectAsList).hasStackTraceContaining("[NOT_REPEATABLE]");
        } finally {
            unpersistAll();
        }
    }

    @Test
    void ourWriteStartsOverWithOneDrawForBothUses() {
        spark.sql("SELECT /*+ REPARTITION(6, id) */ id, draw(id) d FROM range(0, 600, 1, 6)")
                .createOrReplaceTempView("ids");

        Dataset<Row> rows = written("read", """
                SELECT /*+ BROADCAST(o) */ s.d first, o.d second FROM (SELECT at('read', id) i, d FROM ids) s
                LEFT JOIN range(120) r ON i % 120 = r.id LEFT JOIN ids o ON i = o.id""");

        assertThat(LOSS).hasNullValue();
        assertThat(rows.where("first = second").count()).isEqualTo(600);
    }

    /** The subquery or the broadcast keeps the first draw, so another attempt of the same plan cannot help. */
    @ParameterizedTest
    @CsvSource({"subquery, true", "subquery, false", "broadcast, true", "broadcast, false"})
    void alsoIfBothUsesAreInOneSideOfTheJoin(String use, boolean adaptive) {
        spark.sql("SELECT /*+ REPARTITION(6, id) */ id, salt(id) d FROM range(0, 600, 1, 6)")
                .createOrReplaceTempView("ids");
        String side = use.equals("subquery")
                ? "SELECT at('read', id) i, d = (SELECT map_from_entries(collect_list((id, d))) FROM ids)[id] agree FROM ids"
                : "SELECT /*+ BROADCAST(o), NO_EVENJOIN(o) */ at('read', s.id) i, s.d = o.d agree FROM ids s JOIN ids o ON s.id = o.id";
        String query = "SELECT agree, r.id FROM (%s) LEFT JOIN range(120) r ON i %% 120 = r.id".formatted(side);
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        // Spark then computes the join's first stage again by itself, and the join does not start over.
        CHECKSUMS.forEach(setting -> spark.conf().set(setting, true));
        try {
            assertThat(written("read", query).where("agree").count()).isEqualTo(600);
            assertThat(LOSS.getAndSet("read")).isNull();
            assertThat(spark.sql(query).collectAsList().stream()
                            .filter(row -> row.getBoolean(0))
                            .count())
                    .isEqualTo(600);
            assertThat(LOSS).hasNullValue();
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
            CHECKSUMS.forEach(setting -> spark.conf().set(setting, false));
        }
    }

    /** The lower join has copied the side by then, and loses nothing itself. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void alsoIfTheUsesAreInTwoJoinsOfAChain(boolean adaptive) {
        declareLossOfTheNextShuffle();
        spark.sql("SELECT /*+ REPARTITION(6, id) */ id, draw(id) d FROM range(0, 600, 1, 6)")
                .createOrReplaceTempView("ids");
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            Dataset<Row> rows = written("lose", """
                    SELECT s.d first, o.d second FROM ids s LEFT JOIN range(120) r ON s.id % 120 = r.id
                    FULL JOIN (SELECT lose(id) i, d FROM ids) o ON s.id = i""");

            assertThat(LOSS).hasNullValue();
            assertThat(rows.where("first = second").count()).isEqualTo(600);
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @Test
    void idsThatAreUsedOnceSurviveALossBesideASharedPart() {
        declareCached("plain", spark.range(600).toDF("n"));
        spark.sql(
                        "SELECT /*+ REPARTITION(6, id) */ id, uuid() d FROM (SELECT /*+ REPARTITION(5, id) */ id FROM range(0, 600, 1, 6))")
                .createOrReplaceTempView("ids");
        LOSS.set("read");

        List<Row> rows = spark.sql("""
                SELECT i, d FROM (SELECT at('read', id) i, d FROM ids) LEFT JOIN cached ON i = n
                UNION ALL SELECT n, '' FROM cached""").collectAsList();

        assertThat(rows).hasSize(1200);
        assertThat(LOSS).hasNullValue();
    }

    /** A join on such a sum would lose the rows whose last digits have changed. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoUsesOfASumOfDoublesAgreeInEveryDigit(boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            assertThat(equalSumsOfBothUses("/*+ REPARTITION(6, d) */")).isEqualTo(600);
            assertThat(LOSS).hasNullValue();
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @Test
    void soDoTwoUsesThatShareOnlyThePartialSums() {
        assertThat(equalSumsOfBothUses("")).isEqualTo(600);
    }

    @Test
    void aSumThatIsUsedOnceSurvivesALossOverASharedPart() {
        declareCached("plain", spark.range(0, 600, 1, 6).toDF());
        spark.sql(SUMS.formatted("/*+ REPARTITION(7, id) */", "cached")).createOrReplaceTempView("ids");
        LOSS.set("read");

        List<Row> rows = spark.sql("""
                SELECT i, d FROM (SELECT at('read', id) i, d FROM ids) LEFT JOIN range(120) r ON i % 120 = r.id
                UNION ALL SELECT id, 0 FROM cached""").collectAsList();

        assertThat(rows).hasSize(1200);
        assertThat(LOSS).hasNullValue();
    }

    /** The tiny salt stands for the last digits of a sum, which depend on the order of its rows. */
    @Test
    void soDoesASharedSumOfDoublesOverAUdf() {
        CHECKSUMS.forEach(setting -> spark.conf().set(setting, true));
        try {
            assertThat(rowsOfBothUses("""
                    SELECT /*+ REPARTITION(6, id) */ id, round(sum(1 + salt(id) * 1e-12D)) d
                    FROM (SELECT /*+ REPARTITION(5) */ id FROM range(0, 600, 1, 6)) GROUP BY id""", PLAIN_JOIN)).isEqualTo(600);
            assertThat(LOSS).hasNullValue();
        } finally {
            CHECKSUMS.forEach(setting -> spark.conf().set(setting, false));
        }
    }

    @Test
    void sparksChecksumsAlsoShowThatASharedRddDiffers() {
        SparkLine.assumeAtLeast("4.1", "A checksum of a shuffle's rows");
        CHECKSUMS.forEach(setting -> spark.conf().set(setting, true));
        try {
            declareCached("plain", spark.sql("SELECT id, draw(id) d FROM range(0, 600, 1, 6)"));

            assertThatThrownBy(() -> rowsOfBothUses("SELECT /*+ REPARTITION(6, id) */ * FROM cached", PLAIN_JOIN))
                    .hasStackTraceContaining("[NOT_REPEATABLE]");
        } finally {
            CHECKSUMS.forEach(setting -> spark.conf().set(setting, false));
        }
    }

    @Test
    void anAsOfJoinThatSharesNothingSurvivesALoss() {
        spark.sql("SELECT /*+ REPARTITION(6, id) */ id, draw(id) d FROM range(0, 600, 1, 6)")
                .createOrReplaceTempView("ids");
        spark.sql("SELECT at('read', id) i, d FROM ids").createOrReplaceTempView("side");
        LOSS.set("read");

        assertThat(spark.sql(NEAREST.formatted("i % 120 = r.id AND")).collectAsList())
                .hasSize(600);
        assertThat(LOSS).hasNullValue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noJoinReadsACacheWhoseRangeHasFilledALazyCheckpointDuringALoss(boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            declareCached("disk", spark.sql(SALTED).localCheckpoint(false).repartitionByRange(3, col("k")));

            assertThatThrownBy(() -> written("window", OVER_CACHE)).hasStackTraceContaining("[NOT_REPEATABLE]");
        } finally {
            unpersistAll();
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "disk, window",
        "disk, profile",
        "memory, window",
        "memory, profile",
        "checkpoint, window",
        "rdd, window",
        "rdd, profile"
    })
    void andOneOfACacheUnderTheOldFetchProtocol(String kind, String stage) {
        SparkEnv.get().conf().set(OLD_PROTOCOL, "true");
        try {
            declareCached(kind, spark.sql(SALTED));

            assertExact(counts(written(stage, "SELECT k, m FROM cached JOIN range(120) r ON at('key', k) = r.id")));
        } finally {
            SparkEnv.get().conf().remove(OLD_PROTOCOL);
            unpersistAll();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"disk", "rdd"})
    void evenIfTheLossCameBetweenTwoQueries(String kind) {
        SparkEnv.get().conf().set(OLD_PROTOCOL, "true");
        try {
            declareCached(kind, spark.sql(SALTED));
            spark.table("cached").collectAsList();
            loseEveryOtherMapOutput();
            loseLastCachedPartitions();

            assertExact(counts(written(null, OVER_CACHE)));
        } finally {
            SparkEnv.get().conf().remove(OLD_PROTOCOL);
            unpersistAll();
        }
    }

    /** Such a shuffle cannot be discarded, since a rerun keeps the files that it finds. */
    @Test
    void noJoinReadsASecondShuffleThatMayBeAMixtureUnderTheOldFetchProtocol() {
        String kind = "plain";
        SparkEnv.get().conf().set(OLD_PROTOCOL, "true");
        try {
            // Or asking for the RDD would run both shuffles.
            spark.conf().set("spark.sql.adaptive.enabled", false);
            declareCached(kind, spark.sql(SALTED).repartition(6, col("m")));
            assertThatThrownBy(() -> written("window", OVER_CACHE)).hasStackTraceContaining("[NOT_REPEATABLE]");
            assertThatThrownBy(() -> written(null, OVER_CACHE)).hasStackTraceContaining("[NOT_REPEATABLE]");

            unpersistAll();
            declareCached(kind, spark.sql(SALTED).repartition(6, col("m")));
            assertExact(counts(written(null, OVER_CACHE)));
        } finally {
            SparkEnv.get().conf().remove(OLD_PROTOCOL);
            spark.conf().unset("spark.sql.adaptive.enabled");
            unpersistAll();
        }
    }

    @Test
    void aWriteSurvivesALossUnderASecondShuffleInACacheUnderTheOldFetchProtocol() {
        SparkEnv.get().conf().set(OLD_PROTOCOL, "true");
        try {
            declareCached("disk", spark.sql(SALTED).repartition(6, col("m")));

            assertThatCode(() -> assertExact(counts(written("window", OVER_CACHE))))
                    .doesNotThrowAnyException();
        } finally {
            SparkEnv.get().conf().remove(OLD_PROTOCOL);
            unpersistAll();
        }
    }

    @Test
    @KnownBug("R13")
    void andOneInAnRdd() {
        SparkEnv.get().conf().set(OLD_PROTOCOL, "true");
        try {
            spark.conf().set("spark.sql.adaptive.enabled", false);
            declareCached("plain", spark.sql(SALTED).repartition(6, col("m")));

            assertNotRefused("lost inside an RDD", () -> assertExact(counts(written("window", OVER_CACHE))));
        } finally {
            SparkEnv.get().conf().remove(OLD_PROTOCOL);
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    /** No stage of Spark's fills this cache, so we do, ahead of the join beside it. */
    @Test
    void fillingACacheBesideTheJoinCompletesNoLazyCheckpoint() {
        try {
            Dataset<Row> salted = spark.sql(SALTED).localCheckpoint(false);
            salted.createOrReplaceTempView("cached");
            Dataset<Row> beside = salted.where("m < 0").persist(StorageLevel.MEMORY_ONLY());
            LOSS.set("window");

            Dataset<Row> all = beside.union(spark.sql(OVER_CACHE));
            List<Row> rows = all.collectAsList();

            assertExact(counts(spark.createDataFrame(rows, salted.schema())));
        } finally {
            unpersistAll();
        }
    }

    /** Under Spark 2's protocol an output is named by its partition, and so has no age. */
    @Test
    void ourWriteCommitsOneComputationUnderTheOldFetchProtocol() {
        SparkEnv.get().conf().set(OLD_PROTOCOL, "true");
        try {
            assertExact(
                    counts(written("window", "SELECT k, m FROM (%s) JOIN range(120) r ON k = r.id".formatted(SALTED))));
        } finally {
            SparkEnv.get().conf().remove(OLD_PROTOCOL);
        }
    }

    @Test
    void aCacheThatRepeatsKeepsThePartitionsThatWereNotLost() {
        try {
            spark.range(0, 600, 1, 6).repartition(6, col("id")).cache().createOrReplaceTempView("cached");
            spark.table("cached").count();
            RDDBlockId kept = new RDDBlockId(
                    new JavaSparkContext(spark.sparkContext())
                            .getPersistentRDDs()
                            .keySet()
                            .iterator()
                            .next(),
                    0);
            Object before = SparkEnv.get()
                    .blockManager()
                    .memoryStore()
                    .getValues(kept)
                    .get()
                    .next();

            written("profile", "SELECT c.id FROM cached c JOIN range(120) r ON at('key', c.id) = r.id");

            assertThat(LOSS).hasNullValue();
            assertThat(SparkEnv.get()
                                    .blockManager()
                                    .memoryStore()
                                    .getValues(kept)
                                    .get()
                                    .next()
                            == before)
                    .isTrue();
        } finally {
            unpersistAll();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void andOneOfABroadcastUnderTheSide(boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            assertExact(counts(written("window", OVER_BROADCAST)));
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noJoinReadsACacheWhoseBroadcastMayBeAMixture(boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            cachedOverBroadcast();
            Dataset<Row> afterLoss = written("window", OVER_CACHE);
            assertExact(counts(afterLoss));
            assertThat(spark.table("cached").collectAsList())
                    .containsExactlyInAnyOrderElementsOf(afterLoss.collectAsList());

            assertExact(counts(written(null, OVER_CACHE)));
            loseEveryOtherMapOutput();
            assertExact(counts(spark.sql(OVER_CACHE).where("m > 0")));
        } finally {
            spark.catalog().clearCache();
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "false, false"})
    void aLazyJoinSurvivesALossUnderABroadcastInACache(boolean isCachedAgain, boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            Dataset<Row> cached = cachedOverBroadcast();
            if (isCachedAgain) {
                cached.where("m > 0").cache().createOrReplaceTempView("cached");
            }
            LOSS.set("window");
            assertExact(counts(spark.sql(OVER_CACHE).where("m > 0")));
        } finally {
            spark.catalog().clearCache();
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLazyJoinReadsOneComputationOfABroadcast(boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            LOSS.set("window");
            assertExact(counts(spark.sql(OVER_BROADCAST).where("m > 0")));
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    /** Spark calls the second shuffle indeterminate. The loss strikes in the side's last task, and takes the whole cache. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneOfAnIndeterminateRdd(boolean cached) {
        JavaRDD<Long> dealt = spark.range(0, 5 * KEYS, 1, 6)
                .javaRDD()
                .repartition(6)
                .mapPartitions(ids -> {
                    List<Long> shuffled = new ArrayList<>();
                    ids.forEachRemaining(shuffled::add);
                    Collections.shuffle(shuffled);
                    return shuffled.iterator();
                })
                .repartition(6);
        int cache = (cached ? dealt.cache() : dealt).id();
        JavaRDD<Long> last = spark.range(0, 1, 1, 1).javaRDD().repartition(1).filter(any -> {
            if (LOSS.getAndSet(null) != null) {
                loseEveryOtherMapOutput();
                SparkEnv.get().blockManager().removeRdd(cache);
            }
            return false;
        });
        spark.createDataset(dealt.union(last).rdd(), Encoders.LONG()).createOrReplaceTempView("dealt");
        try {
            assertExact(counts(written("last", "SELECT r.id k FROM dealt JOIN range(120) r ON value % 120 = r.id")));
        } finally {
            dealt.unpersist();
        }
    }

    /** No output has an age then, as with a remote shuffle service. */
    @Test
    void alsoUnderAShuffleManagerThatIsNotSparks() {
        Object sparks = SparkEnv.get().shuffleManager();
        Object other = Proxy.newProxyInstance(
                getClass().getClassLoader(),
                sparks.getClass().getInterfaces(),
                (any, method, arguments) -> method.invoke(sparks, arguments));
        replaceInEnvironment(sparks, other);
        try {
            assertThat(MapOutputs.areNamedByAttempt()).isFalse();
            andOneOfAnIndeterminateRdd(false);
        } finally {
            replaceInEnvironment(other, sparks);
        }
    }

    private static void replaceInEnvironment(Object old, Object replacement) {
        for (Field field : FieldUtils.getAllFields(SparkEnv.class)) {
            Failable.run(() -> {
                if (FieldUtils.readField(field, SparkEnv.get(), true) == old) {
                    FieldUtils.writeField(field, SparkEnv.get(), replacement, true);
                }
            });
        }
    }

    @Test
    void ourWriteStartsOverWhenAJoinUnderItDiffers() {
        assertExact(
                written("join", "SELECT k, n FROM (SELECT * FROM " + JOIN + ") FULL JOIN range(120) o ON k = o.id"));
    }

    @Test
    @KnownBug("R13")
    void aLazyJoinSurvivesALossWhileItsRowsAreRead() {
        LOSS.set("join");

        assertNotRefused(
                "A task that ran again computed other rows", () -> assertExact(spark.sql("SELECT k, n FROM " + JOIN)));
    }

    @Test
    @KnownBug("K44")
    void aWriteOutlastsSteadyLossesUnderItsSide() {
        UDF1<Long, Long> steadily = value -> {
            if (TaskContext.getPartitionId() == 2
                    && STRUCK_ATTEMPTS.size() < 99
                    && STRUCK_ATTEMPTS.add(TaskContext.get().taskAttemptId())) {
                loseEveryOtherMapOutput();
            }
            return value;
        };
        spark.udf().register("steadily", udf(steadily, LongType));
        spark.sql(SALTED.replace("at('window', ", "steadily(")).createOrReplaceTempView("cached");

        assertNotRefused("was lost while the side was computed", () -> assertExact(counts(written(null, OVER_CACHE))));
    }

    @Test
    void aLossMovesNoRowOfAWriteToAnotherPosition() {
        String query = """
                SELECT l.id, monotonically_increasing_id() n FROM range(0, 600, 1, 6) l
                JOIN range(0, 600, 1, 6) r ON l.id = r.id AND at('join', l.id + r.id) >= 0""";
        List<Row> afterLoss = written("join", query).orderBy("id").collectAsList();

        assertThat(LOSS).hasNullValue();
        assertThat(written(null, query).orderBy("id").collectAsList()).isEqualTo(afterLoss);
    }

    private Dataset<Row> written(String lossIn, String query) {
        Path out = folder.resolve("out-" + lossIn);
        LOSS.set(lossIn);
        spark.sql(query).write().parquet(out.toString());
        assertThat(out.resolve("_manifest.json")).exists();
        return spark.read().parquet(out.toString());
    }

    private static Dataset<Row> cachedOverBroadcast() {
        Dataset<Row> rows = spark.sql(
                "SELECT /*+ BROADCAST(s) */ k, m FROM range(120) a JOIN (%s) s ON a.id = k".formatted(SALTED));
        rows.cache().createOrReplaceTempView("cached");
        return rows;
    }

    /** The loss strikes in our join, after the aggregate has read the side. */
    private static long rowsOfASideThatIsUsedTwice(String function, String join) {
        return rowsOfBothUses(
                "SELECT /*+ REPARTITION(6, id) */ id, %s(id) d FROM range(0, 600, 1, 6)".formatted(function), join);
    }

    private long equalSumsOfBothUses(String hint) {
        spark.sql(SUMS.formatted(hint, "range(0, 600, 1, 6)")).createOrReplaceTempView("ids");
        Dataset<Row> rows = written("read", """
                SELECT /*+ BROADCAST(o) */ s.d first, o.d second FROM (SELECT at('read', id) i, d FROM ids) s
                LEFT JOIN range(120) r ON i % 120 = r.id LEFT JOIN ids o ON i <=> o.id""");
        return rows.where("first = second").count();
    }

    private static long rowsAfterALossInTheLaterUse(String function) {
        spark.sql("SELECT /*+ REPARTITION(6, i) */ id i, %s(id) d FROM range(0, 600, 1, 6)".formatted(function))
                .createOrReplaceTempView("side");
        declareLossOfTheNextShuffle();
        LOSS.set("late");
        return spark.sql(PLAIN_JOIN + " UNION ALL SELECT lose(i), d FROM side").collectAsList().stream()
                .distinct()
                .count();
    }

    /** The function lose then takes one output of that shuffle, and of no other. */
    private static void declareLossOfTheNextShuffle() {
        int first = spark.sparkContext().newShuffleId() + 1;
        UDF1<Long, Long> lose = value -> {
            if (LOSS.getAndSet(null) != null) {
                MapOutputTrackerMaster tracker =
                        (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
                ShuffleStatus shuffle = tracker.shuffleStatuses().apply(first);
                shuffle.removeMapOutput(1, shuffle.mapStatuses()[1].location());
                tracker.incrementEpoch();
            }
            return value;
        };
        spark.udf().register("lose", udf(lose, LongType));
    }

    /** A query for 600 ids, each with a value d that may be another after the loss. */
    private static String differingIds(String cause) {
        String shuffled = "(SELECT /*+ REPARTITION(5) */ id FROM range(0, 600, 1, 6))";
        return switch (cause) {
            case "aggregate" -> "SELECT id, max(salt(id)) d FROM " + shuffled + " GROUP BY id";
            case "doubles" ->
                "SELECT /*+ REPARTITION(6, id) */ id, sum(salt(id) / 7D) d FROM " + shuffled + " GROUP BY id";
            case "rdd" -> {
                declareCached("plain", spark.sql("SELECT id, draw(id) d FROM " + shuffled));
                yield "SELECT /*+ REPARTITION(6, id) */ id, max(d) d FROM cached GROUP BY id";
            }
            case "ties" -> """
                        SELECT /*+ REPARTITION(6, id) */ id, row_number() OVER (PARTITION BY id % 20 ORDER BY id % 2) d
                        FROM""" + IN_ANY_ORDER;
            case "jdbc" -> {
                spark.read()
                        .jdbc(
                                "jdbc:duckdb:",
                                "(SELECT range AS id, random() AS d FROM range(600))",
                                "id",
                                0,
                                600,
                                6,
                                new Properties())
                        .createOrReplaceTempView("source");
                yield "SELECT /*+ REPARTITION(6, id) */ * FROM source";
            }
            default -> throw new IllegalArgumentException(cause);
        };
    }

    private static long rowsOfBothUses(String ids, String join) {
        spark.sql(ids).createOrReplaceTempView("ids");
        spark.sql("SELECT at('read', id) i, d FROM ids").createOrReplaceTempView("side");
        LOSS.set("read");
        return spark.sql(join + " UNION ALL SELECT max(id), d FROM ids GROUP BY id % 1000, d").collectAsList().stream()
                .distinct()
                .count();
    }

    private static void declareCached(String kind, Dataset<Row> rows) {
        Dataset<Row> cached = switch (kind) {
            case "disk" -> rows.cache();
            case "memory" -> rows.persist(StorageLevel.MEMORY_ONLY());
            case "checkpoint" -> rows.localCheckpoint(false);
            case "rdd" -> spark.createDataFrame(rows.rdd().cache(), rows.schema());
            default -> spark.createDataFrame(rows.rdd(), rows.schema());
        };
        cached.createOrReplaceTempView("cached");
    }

    private static void unpersistAll() {
        spark.catalog().clearCache();
        new JavaSparkContext(spark.sparkContext()).getPersistentRDDs().values().forEach(rdd -> rdd.unpersist(true));
    }

    private static Dataset<Row> counts(Dataset<Row> rows) {
        return rows.groupBy("k").count();
    }

    /** For a known bug. Only that refusal fails an assertion. Any other failure, wrong rows included, is an error. */
    private static void assertNotRefused(String reason, ThrowingCallable query) {
        Throwable failure = catchThrowable(query);
        if (failure != null) {
            String trace = ExceptionUtils.getStackTrace(failure);
            if (!trace.contains("[NOT_REPEATABLE]") || !trace.contains(reason)) {
                throw new IllegalStateException("The query failed for another reason.", failure);
            }
        }
        assertThat(failure).doesNotThrowAnyException();
    }

    private static void assertExact(Dataset<Row> counts) {
        assertThat(counts.collectAsList().stream().map(row -> row.mkString(" ")))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, KEYS).mapToObj(key -> key + " 5").toList());
        assertThat(LOSS).as("the loss has happened").hasNullValue();
    }

    /** Keys are computed both for the profile and for the routing. */
    private static Long at(String place, Long value) {
        String lossIn = LOSS.get();
        if (lossIn != null && TaskContext.getPartitionId() == 2 && !Callers.estimateOutput()) {
            boolean routing = Arrays.toString(new Throwable().getStackTrace()).contains(Mapper.class.getName());
            if (lossIn.equals(place.equals("key") ? (routing ? "route" : "profile") : place)) {
                LOSS.set(null);
                loseEveryOtherMapOutput();
                loseLastCachedPartitions();
            }
        }
        return value;
    }

    private static void loseLastCachedPartitions() {
        for (int cache :
                new JavaSparkContext(spark.sparkContext()).getPersistentRDDs().keySet()) {
            SparkEnv.get().blockManager().removeBlock(new RDDBlockId(cache, 5), true);
        }
    }
}
