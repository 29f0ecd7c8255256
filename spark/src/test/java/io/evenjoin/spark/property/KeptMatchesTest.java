package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.join.BlockMatches;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shuffle.MatchStore;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.CRC32C;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;

/** Joins whose tiles have more matches than the driver takes. */
@Timeout(300)
class KeptMatchesTest {
    static final Map<Setting, Integer> KEEPS_ALL =
            Map.of(Setting.CORES, 4, Setting.MIN_TASK_ROWS, 16, Setting.REPORTED_MATCH_BYTES, 1);

    private static SparkSession spark;
    private static volatile int remainder;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[2, 4]")
                .config("spark.log.level", "OFF")
                .config("spark.driver.maxResultSize", "600k")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    /** Every third left row has a partner, and every second right row. Their bitmaps exceed Spark's limit. */
    @ParameterizedTest
    @CsvSource({"FULL, 2000000", "SEMI, 500000"})
    void aGiantKeyNeedsNoMoreOfTheDriverThanASmallOne(String type, long rows) {
        SparkSession session = spark.newSession();
        // The profile's samples do not grow with the tables, but would be too many for a limit as low as this.
        session.conf().set(Setting.SAMPLE_STRIDE.key(), 500);
        table(session, "l", 1_500_000, "id * 7919 % 1500000 t");
        table(session, "r", 1_000_000, "id * 7919 % 1000000 * 3 u");
        Dataset<Row> joined = session.sql("SELECT %s FROM l %s JOIN r ON l.k = r.k AND t >= u AND t < u + 1"
                .formatted(type.equals("FULL") ? "t, u" : "t, t u", type));

        Dataset<Row> result = write(joined, JoinProgress.NONE);

        String isRight = "CASE WHEN t IS NULL THEN u >= 1500000 WHEN u IS NULL THEN t % 3 > 0 ELSE t = u END";
        assertThat(result.selectExpr("count(*)", "count_if(" + isRight + ")", "count(DISTINCT nvl(t, u))")
                        .first()
                        .mkString(" "))
                .isEqualTo(rows + " " + rows + " " + rows);
    }

    /** Some tiles of the last cases report their matches, and the others keep them. */
    @ParameterizedTest
    @CsvSource({"FULL, 1", "SEMI, 1", "ANTI, 1", "FULL, 3000", "SEMI, 1500"})
    void matchesThatAreLostAreFoundAgain(JoinType type, int reportedBytes) {
        Map<Setting, Integer> sizes = new HashMap<>(KEEPS_ALL);
        sizes.put(Setting.REPORTED_MATCH_BYTES, reportedBytes);

        JoinReport report = hotKey(type, sizes).committed(FaultInjector.losingAllBefore("(gather|pad) .*"));

        assertThat(report.stages()).map(StageSpan::name).anyMatch(name -> name.startsWith("gather"));
    }

    @ParameterizedTest
    @EnumSource(names = {"FULL", "SEMI"})
    void aLazyJoinPadsFromKeptMatches(JoinType type) {
        hotKey(type, KEEPS_ALL).underSql();
    }

    /** Dynamic allocation keeps a bit for every number up to an RDD's greatest, for each executor. */
    @Test
    void noBlockIsAPartitionWithAGreatNumber() {
        List<String> blocks = new CopyOnWriteArrayList<>();

        hotKey(JoinType.FULL, KEEPS_ALL).committed((stage, fraction) -> {
            if (stage.startsWith("gather") && blocks.isEmpty()) {
                Expressions.list(
                                SparkEnv.get().blockManager().diskBlockManager().getAllFiles())
                        .forEach(file -> blocks.add(file.getName()));
            }
        });

        assertThat(blocks)
                .anyMatch(name -> name.startsWith("rdd_"))
                .noneMatch(name -> name.matches("rdd_\\d+_\\d{5,}"));
    }

    /** Among a hundred thousand tiles, two are likely to have matches of the same length and CRC. */
    @Test
    void eachTileFindsItsOwnMatches() {
        MatchStore store = MatchStore.of(spark.sparkContext());
        List<Map<ShuffleBlock.Id, RoaringBitmap>> tiles = twoWithTheSameCrc();

        List<TileOutcome> kept = tiles.stream()
                .map(matched -> store.keepAbove(0, new TileOutcome(0, null, matched, List.of(), 0, null, 0, 0, null)))
                .toList();

        assertThat(kept)
                .map(tile ->
                        BlockMatches.deserialize(store.find(tile.keptMatches()).orElseThrow()))
                .isEqualTo(tiles);
        store.removeAll(spark.sparkContext());
    }

    @Test
    void aStreamedJoinPadsItsRoutedKeysFromKeptMatches() {
        Tables tables = new Tables(
                        folder,
                        List.of(KeyType.TEXT),
                        Both.of(side -> new Tables.Recipe(
                                side.of(4000, 400),
                                2,
                                side.of("id % 5", "if(id < 300, 0, id - 300)"),
                                "id",
                                List.of(),
                                1)))
                .writtenBy(spark);
        Map<Setting, Integer> sizes = new HashMap<>(JoinPropertyTest.SIZES_TO_BROADCAST);
        sizes.put(Setting.REPORTED_MATCH_BYTES, 1);

        JoinReport report = Trial.of(
                        spark,
                        tables,
                        new Query(JoinType.FULL, "l_k0 = r_k0 AND l_id % 401 = r_id % 397 + l_id % 2 * r_id", "*"),
                        sizes)
                .with(Setting.SHARED_TABLE, "right")
                .committed(FaultInjector.losingAllBefore("gather 1"));

        assertThat(StreamedJoinTest.wasStreamed(report)).isTrue();
        assertThat(report.stages()).map(StageSpan::name).contains("gather 1");
    }

    /** The padding must not come from other matches than the pairs that are already written. */
    @Test
    void aWriteStartsOverIfATileMatchesOtherRowsTheSecondTime() {
        SparkSession session = spark.newSession();
        KEEPS_ALL.forEach((setting, value) -> session.conf().set(setting.key(), (long) value));
        UDF1<Long, Boolean> passes = product -> product / 1000 % 2 == remainder && product % 1000 == 7;
        session.udf().register("passes", passes, DataTypes.BooleanType);
        table(session, "l", 200, "id t");
        table(session, "r", 200, "id u");
        JoinProgress losing = FaultInjector.losingAllBefore("gather .*");
        List<String> stages = new ArrayList<>();

        Dataset<Row> result = write(
                session.sql("SELECT t, u FROM l LEFT JOIN r ON l.k = r.k AND passes(t * 1000 + u)"), (stage, done) -> {
                    stages.add(stage);
                    remainder |= stage.startsWith("gather") ? 1 : 0;
                    losing.update(stage, done);
                });

        assertThat(stages).contains("start over after NOT_REPEATABLE");
        assertThat(result.collectAsList()).hasSize(200).allMatch(row -> row.isNullAt(1) == (row.getLong(0) % 2 == 0));
    }

    private static List<Map<ShuffleBlock.Id, RoaringBitmap>> twoWithTheSameCrc() {
        Random random = new Random(1);
        Map<Long, Map<ShuffleBlock.Id, RoaringBitmap>> byCrc = new HashMap<>();
        for (int tile = 0; ; tile++) {
            int[] rows = random.ints(0, 1 << 16).distinct().limit(8).toArray();
            var matched = Map.of(new ShuffleBlock.Id(tile, 0), RoaringBitmap.bitmapOf(rows));
            CRC32C crc = new CRC32C();
            crc.update(BlockMatches.serialize(matched));
            var earlier = byCrc.put(crc.getValue(), matched);
            if (earlier != null) {
                return List.of(earlier, matched);
            }
        }
    }

    private Trial hotKey(JoinType type, Map<Setting, Integer> sizes) {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        return Trial.of(spark, tables, new Query(type, "l_k0 = r_k0 AND l_v + r_v = 190", "*"), sizes);
    }

    private void table(SparkSession session, String name, long rows, String column) {
        String path = folder.resolve(name).toString();
        session.range(0, rows, 1, 4).selectExpr("0 k", column).write().parquet(path);
        session.read().parquet(path).createOrReplaceTempView(name);
    }

    private Dataset<Row> write(Dataset<Row> joined, JoinProgress progress) {
        String out = folder.resolve("out").toString();
        CommittedJoin.run(joined, new WriteRequest(out, false, "l", "r", Map.of()), progress);
        return joined.sparkSession().read().parquet(out);
    }
}
