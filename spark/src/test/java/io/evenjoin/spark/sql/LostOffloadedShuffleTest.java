package io.evenjoin.spark.sql;

import static io.evenjoin.spark.LostOutputs.OLD_PROTOCOL;
import static io.evenjoin.spark.LostOutputs.loseEveryOtherMapOutput;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.Callers;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.runtime.BoxedUnit;

/** Half of all map output is lost once, in the shuffles of the {@link OffloadingRule}. Whatever the salts are, each key has five rows. */
class LostOffloadedShuffleTest {
    private static final String SALTED = """
            SELECT k, lose(m) m FROM (
              SELECT k, count(*) OVER (PARTITION BY salt) m
              FROM (SELECT id % 120 k, salt(id) salt FROM range(0, 600, 1, 6)))""";
    private static final String JOIN = "SELECT k, m FROM (%s) FULL JOIN range(120) r ON k = r.id";
    private static final String BROADCAST =
            "SELECT /*+ BROADCAST(s) */ k, m FROM range(120) a JOIN (%s) s ON a.id = k".formatted(SALTED);
    private static final String BOTH_USES = """
            SELECT i, d FROM ids LEFT JOIN range(120) r ON i % 120 = r.id
            UNION ALL SELECT lose(i), d FROM ids""";

    private static final AtomicBoolean IS_LOSS_DUE = new AtomicBoolean();

    private static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        spark = SparkLine.create(SparkSession.builder()
                .master("local[1]")
                .config("spark.log.level", "OFF")
                .config("spark.sql.shuffle.partitions", 6)
                .config("spark.sql.autoBroadcastJoinThreshold", -1)
                .config("spark.sql.adaptive.coalescePartitions.enabled", false)
                // Only Spark's own exchange has these.
                .config("spark.sql.shuffle.orderIndependentChecksum.enabled", false)
                .config("spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch", false)
                .config(Setting.MODE.key(), "always")
                .withExtensions(extensions -> {
                    new EvenJoinExtensions().apply(extensions);
                    extensions.injectColumnar(any -> new OffloadingRule());
                    return BoxedUnit.UNIT;
                }));
        UDF1<Long, Long> salt = any -> ThreadLocalRandom.current().nextLong(1000);
        UDF1<Long, Long> lose = value -> {
            if (TaskContext.getPartitionId() % 6 == 2 && !Callers.estimateOutput() && IS_LOSS_DUE.getAndSet(false)) {
                loseEveryOtherMapOutput();
            }
            return value;
        };
        spark.udf().register("salt", udf(salt, LongType));
        spark.udf().register("lose", udf(lose, LongType));
        spark.sql("SELECT /*+ REPARTITION(6, i) */ id i, salt(id) d FROM range(0, 600, 1, 6)")
                .createOrReplaceTempView("ids");
    }

    @AfterEach
    void reset() {
        IS_LOSS_DUE.set(false);
        SparkEnv.get().conf().remove(OLD_PROTOCOL);
        spark.conf().unset("spark.sql.adaptive.enabled");
        spark.catalog().clearCache();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void aJoinReadsOneComputationOfASide(boolean hasOwnManager, boolean isAdaptive) {
        configure(hasOwnManager, isAdaptive);

        assertExact(spark.sql(JOIN.formatted(SALTED)).collectAsList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void andOneOfABroadcastUnderIt(boolean isAdaptive) {
        configure(/* hasOwnManager= */ false, isAdaptive);

        assertExact(spark.sql(JOIN.formatted(BROADCAST)).collectAsList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriteCommitsOneComputationOfWhatFollowsTheJoin(boolean isAdaptive) {
        configure(/* hasOwnManager= */ true, isAdaptive);
        String joined =
                "(SELECT /*+ REPARTITION(6, id) */ l.id FROM range(600) l FULL JOIN range(120) r ON l.id = r.id)";

        assertExact(written(SALTED.replace("range(0, 600, 1, 6)", joined)));
    }

    @Test
    void bothUsesOfASideAreCommittedWithTheSameRows() {
        configure(/* hasOwnManager= */ false, /* isAdaptive= */ true);

        assertThat(written(BOTH_USES).stream().distinct().count()).isEqualTo(600);
        assertThat(IS_LOSS_DUE).isFalse();
    }

    @Test
    void aJoinIsSparksIfNothingCouldCheckTheOtherUseOfItsSide() {
        Dataset<Row> rows = spark.sql(BOTH_USES);

        assertThat(rows.collectAsList().stream().distinct().count()).isEqualTo(600);
        assertThat(rows.queryExecution().executedPlan().toString()).contains("SortMergeJoin");
    }

    @Test
    void noJoinReadsACacheThatAnotherEnginesScanHasFilledDuringALoss() {
        configure(/* hasOwnManager= */ true, /* isAdaptive= */ false);
        Dataset<Row> cached = spark.sql(SALTED).cache();
        cached.createOrReplaceTempView("cached");
        String join = JOIN.formatted("SELECT * FROM cached");

        assertExact(spark.sql(join).collectAsList());
        assertExact(spark.sql(join).collectAsList());
    }

    @Test
    void anAsOfJoinReadsOneComputationOfASide() {
        configure(/* hasOwnManager= */ true, /* isAdaptive= */ true);
        String nearest = """
                SELECT k, t FROM (
                  SELECT k, t, row_number() OVER (PARTITION BY i, k, m ORDER BY t DESC) place
                  FROM (%s) LEFT JOIN (SELECT id %% 120 id, -id t FROM range(240)) r ON k = r.id AND t <= m) WHERE place = 1""";

        List<Row> rows = spark.sql(nearest.formatted(
                        SALTED.replace("SELECT k", "SELECT i, k").replace("SELECT id", "SELECT id i, id")))
                .collectAsList();

        assertExact(rows);
        assertThat(rows).allMatch(row -> row.getLong(1) == -row.getLong(0));
    }

    private static void configure(boolean hasOwnManager, boolean isAdaptive) {
        if (hasOwnManager) {
            SparkEnv.get().conf().set(OLD_PROTOCOL, "true");
        }
        spark.conf().set("spark.sql.adaptive.enabled", isAdaptive);
        IS_LOSS_DUE.set(true);
    }

    private List<Row> written(String query) {
        Path out = folder.resolve(UUID.randomUUID().toString());
        spark.sql(query).write().parquet(out.toString());
        assertThat(out.resolve("_manifest.json")).exists();
        return spark.read().parquet(out.toString()).collectAsList();
    }

    private static void assertExact(List<Row> rows) {
        assertThat(IS_LOSS_DUE).as("the loss is still due").isFalse();
        assertThat(rows.stream().mapToLong(row -> row.getLong(0)).sorted().toArray())
                .isEqualTo(LongStream.range(0, 600).map(row -> row / 5).toArray());
    }
}
