package io.evenjoin.spark.sql;

import static org.apache.spark.sql.functions.broadcast;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The user has cached a side on disk, and one of its blocks is cut short. */
class DamagedUserCacheTest {
    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void chooseOurJoin() {
        spark.conf().set(Setting.MODE.key(), "always");
    }

    @AfterEach
    void unpersist() {
        spark.catalog().clearCache();
        persisted().values().forEach(rdd -> rdd.unpersist(true));
    }

    @Test
    void aWrittenJoinFailsOrHasEveryRow() throws IOException {
        Dataset<Row> side = stored("cache");
        truncate(size -> 0);

        Throwable failure = catchThrowable(() -> write(side));

        if (failure == null) {
            assertThat(spark.read().parquet(out().toString()).count()).isEqualTo(2000);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "cache, side, true",
        "cache, aggregate, true",
        "cache, aggregate, false",
        "cache, broadcast, true",
        "cache, cache, true",
        "checkpoint, side, true",
        "checkpoint, aggregate, false",
        "rdd, side, true",
        "objects, side, true"
    })
    void theErrorNamesTheBlockHoweverItIsRead(String kind, String use, boolean adaptive) throws IOException {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        Dataset<Row> stored = stored(kind);
        String block = truncate(size -> 0);

        assertThatThrownBy(() -> write(used(stored, use)))
                .hasStackTraceContaining("[CORRUPT_INPUT] The cached block " + block);
        assertThat(out()).doesNotExist();

        unpersist();
        write(used(stored(kind), use));
        assertThat(out().resolve("_manifest.json")).exists();
        assertThat(spark.read().parquet(out().toString()).count()).isEqualTo(2000);
    }

    @Test
    void aQueryWithoutAJoinNoticesOneMissingByte() throws IOException {
        Dataset<Row> stored = stored("cache");
        truncate(size -> size - 1);

        assertThatThrownBy(stored::count).hasStackTraceContaining("[CORRUPT_INPUT]");
    }

    /** The checkpoint's plan has nothing but the scan. */
    @Test
    void aCheckpointIsNotMadeOfATruncatedCache() throws IOException {
        Dataset<Row> stored = stored("cache");
        truncate(size -> 0);

        assertThatThrownBy(() ->
                        assertThat(stored.select("*").localCheckpoint().count()).isEqualTo(2000))
                .hasStackTraceContaining("[CORRUPT_INPUT]");
    }

    @ParameterizedTest
    @CsvSource({"cache, true", "cache, false", "checkpoint, true", "objects, true"})
    void underTheModeNeverOnlyAQueryWithAHintIsChecked(String kind, boolean adaptive) throws IOException {
        spark.conf().set(Setting.MODE.key(), "never");
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        Dataset<Row> side = used(stored(kind), "aggregate");
        Dataset<Row> plain = side.join(spark.range(2000), "id");
        assertThat(plain.collectAsList()).hasSize(2000);
        assertThat(plain.queryExecution().executedPlan().toString()).doesNotContain("CheckCachedBlocks");
        truncate(size -> 0);

        assertThatThrownBy(() -> write(side.hint("evenjoin"))).hasStackTraceContaining("[CORRUPT_INPUT]");
    }

    @Test
    void aBlockUnderTheShuffleOfAnRddIsCheckedToo() throws IOException {
        Dataset<Row> ids = spark.range(0, 2000, 1, 2).toDF();
        JavaRDD<Row> rows = ids.javaRDD().persist(StorageLevel.DISK_ONLY());
        rows.count();
        truncate(size -> 0);

        if (catchThrowable(() -> write(spark.createDataFrame(rows.repartition(3), ids.schema()))) == null) {
            assertThat(spark.read().parquet(out().toString()).count()).isEqualTo(2000);
        }
    }

    /** One task reads both blocks, and cuts the second while it reads the first. */
    @Test
    void alsoIfItIsCutWhileThatShuffleIsWritten() {
        Dataset<Row> ids = spark.range(0, 2000, 1, 2).toDF();
        JavaRDD<Row> rows = ids.javaRDD().persist(StorageLevel.DISK_ONLY());
        rows.count();
        String second = SparkEnv.get()
                .blockManager()
                .diskBlockManager()
                .getFile(new RDDBlockId(rows.id(), 1))
                .getPath();
        JavaRDD<Row> cutting = rows.coalesce(1).map(row -> {
            if (row.getLong(0) == 0 && Files.exists(Path.of(second))) {
                Files.write(Path.of(second), new byte[0]);
            }
            return row;
        });
        Dataset<Row> side = spark.createDataFrame(cutting.repartition(3), ids.schema());

        assertThatThrownBy(() -> write(side)).hasStackTraceContaining("[CORRUPT_INPUT]");

        rows.unpersist(true);
        write(side);
        assertThat(spark.read().parquet(out().toString()).count()).isEqualTo(2000);
    }

    private Dataset<Row> stored(String kind) {
        Dataset<Long> ids = spark.range(0, 2000, 1, 2);
        Dataset<Row> rows = switch (kind) {
            case "cache" -> ids.toDF().persist(StorageLevel.DISK_ONLY());
            case "checkpoint" ->
                spark.createDataFrame(
                        ids.toDF().rdd().persist(StorageLevel.DISK_ONLY()).localCheckpoint(), ids.schema());
            case "rdd" ->
                spark.createDataFrame(
                        ids.toDF().javaRDD().persist(StorageLevel.DISK_ONLY()).coalesce(1), ids.schema());
            case "objects" ->
                spark.createDataset(ids.rdd().persist(StorageLevel.DISK_ONLY()), Encoders.LONG())
                        .toDF("id");
            default -> throw new IllegalArgumentException(kind);
        };
        rows.count();
        return rows;
    }

    private Dataset<Row> used(Dataset<Row> stored, String use) {
        return switch (use) {
            case "side" -> stored;
            case "aggregate" ->
                stored.selectExpr("1999 - id AS id").groupBy("id").count();
            case "broadcast" -> spark.range(2000).join(broadcast(stored), "id");
            case "cache" -> stored.selectExpr("id", "-id AS other").cache();
            default -> throw new IllegalArgumentException(use);
        };
    }

    /** Cuts the second block of the only persisted RDD, and returns its name. */
    private String truncate(LongUnaryOperator size) throws IOException {
        String block = new RDDBlockId(persisted().keySet().iterator().next(), 1).name();
        try (RandomAccessFile file = new RandomAccessFile(
                SparkEnv.get().blockManager().diskBlockManager().getFile(block), "rw")) {
            assertThat(file.length()).isPositive();
            file.setLength(size.applyAsLong(file.length()));
        }
        return block;
    }

    private Map<Integer, JavaRDD<?>> persisted() {
        return new JavaSparkContext(spark.sparkContext()).getPersistentRDDs();
    }

    private void write(Dataset<Row> side) {
        side.join(spark.range(2000), "id").write().parquet(out().toString());
    }

    private Path out() {
        return folder.resolve("out");
    }
}
