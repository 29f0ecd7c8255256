package io.evenjoin.spark.shuffle;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.FetchFailed;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskEndReason;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shuffle files are damaged in the middle of a join, which must have Spark make them again. No task may fail otherwise. */
@Timeout(180)
class DamagedShuffleTest {
    private static final long ROWS = 4000;

    private static final List<TaskEndReason> FAILURES = new CopyOnWriteArrayList<>();

    private static SparkSession spark;

    @TempDir
    Path folder;

    enum Damage {
        EMPTIED(bytes -> new byte[0]),
        HALVED(bytes -> Arrays.copyOf(bytes, bytes.length / 2)),
        ZEROED(bytes -> new byte[bytes.length]),
        EVERY_BIT_SET(bytes -> changed(bytes, 1, 0xff)),
        SOME_BITS_SET(bytes -> changed(bytes, 211, 0x55));

        @SuppressWarnings("ImmutableEnumChecker")
        private final UnaryOperator<byte[]> change;

        Damage(UnaryOperator<byte[]> change) {
            this.change = change;
        }

        private static byte[] changed(byte[] bytes, int step, int bits) {
            for (int at = 0; at < bytes.length; at += step) {
                bytes[at] |= (byte) bits;
            }
            return bytes;
        }

        /** Damages every shuffle file of this executor. */
        void apply() throws IOException {
            for (File file :
                    asJava(SparkEnv.get().blockManager().diskBlockManager().getAllFiles())) {
                if (file.getName().matches("shuffle_.*\\.data")) {
                    Files.write(file.toPath(), change.apply(Files.readAllBytes(file.toPath())));
                }
            }
        }
    }

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.log.level", "OFF")
                .config("spark.shuffle.compress", false)
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .config(Setting.MIN_TASK_ROWS.key(), 100)
                .getOrCreate();
        spark.sparkContext().addSparkListener(new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd end) {
                if (end.reason() instanceof FetchFailed || end.reason() instanceof ExceptionFailure) {
                    FAILURES.add(end.reason());
                }
            }
        });
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @EnumSource
    void theJoinSurvivesFilesThatAre(Damage damage) throws TimeoutException {
        survives(damage, ShuffleCompression.NONE, DamagedShuffleTest::table);
    }

    @ParameterizedTest
    @EnumSource(names = {"LZ4", "ZSTD"})
    void theJoinSurvivesDamagedTextUnder(ShuffleCompression compression) throws TimeoutException {
        survives(
                Damage.SOME_BITS_SET,
                compression,
                key -> table(key).selectExpr("*", "'https://example.com/articles/' || " + key + " AS " + key + "Url"));
    }

    private void survives(Damage damage, ShuffleCompression compression, Function<String, Dataset<Row>> tables)
            throws TimeoutException {
        spark.conf().set(Setting.SHUFFLE_COMPRESSION.key(), compression.name());
        FAILURES.clear();
        File done = folder.resolve("damaged").toFile();
        UDF1<Long, Long> damaging = sum -> {
            if (done.createNewFile()) {
                damage.apply();
            }
            return sum;
        };
        Column condition =
                udf(damaging, LongType).apply(col("aValue").plus(col("bValue"))).geq(0);
        Dataset<Row> joined = tables.apply("a")
                .join(tables.apply("b"), col("a").equalTo(col("b")).and(condition));

        assertThat(joined.collectAsList().stream().map(row -> row.getLong(0)).sorted())
                .containsExactlyElementsOf(LongStream.range(0, ROWS).boxed().toList());
        assertThat(joined.queryExecution().executedPlan().toString()).contains("EvenJoin");
        spark.sparkContext().listenerBus().waitUntilEmpty(60_000);
        assertThat(FAILURES).isNotEmpty().hasOnlyElementsOfType(FetchFailed.class);
    }

    private static Dataset<Row> table(String key) {
        return spark.range(0, ROWS, 1, 2).selectExpr("id AS " + key, "id * 2 AS " + key + "Value");
    }
}
