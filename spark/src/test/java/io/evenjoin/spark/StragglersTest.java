package io.evenjoin.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.fetch.BrokenLinks;
import io.evenjoin.spark.lookout.LookoutPlugin;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real executors whose tasks stall. Every fetch needs a relay, and is compressed, encrypted and asked for the secret. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.MethodName.class) // The last needs warm executors, or its stall would not count as late.
class StragglersTest {
    private static final int WORKERS = 4;
    private static final int PARTITIONS = 8;
    private static final long ROWS = 8000;

    private static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        Files.createDirectories(Path.of(System.getenv("SPARK_HOME"), "jars"));
        spark = SparkSession.builder()
                .master("local-cluster[" + WORKERS + ",1,1024]")
                .config("spark.log.level", "ERROR")
                .config("spark.executor.extraClassPath", System.getProperty("java.class.path"))
                .config("spark.executor.extraJavaOptions", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC")
                .config("spark.executorEnv.SPARK_SCALA_VERSION", "2.13")
                .config("spark.plugins", LookoutPlugin.class.getName() + "," + BrokenLinks.class.getName())
                .config("spark.authenticate", true)
                .config("spark.authenticate.secret", "of this test")
                .config("spark.network.crypto.enabled", true)
                .config("spark.io.encryption.enabled", true)
                .config("spark.locality.wait.process", "24h")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .config(Setting.MIN_TASK_ROWS.key(), 100)
                .getOrCreate();
        while (spark.sparkContext().getExecutorMemoryStatus().size() <= WORKERS) {
            Thread.sleep(100);
        }
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aBackupRoutesForAMapperThatNeverEnds() {
        UDF1<Long, Long> stalling = id -> {
            if (id == ROWS - 1 && isIn("ShuffleMapTask")) {
                Thread.sleep(Long.MAX_VALUE);
            }
            return id;
        };

        assertEachRowOnce(join(udf(stalling, LongType).apply(col("id"))));
    }

    /** Its rows would be counted, and then replaced by those of its twin. */
    @Test
    void noBackupRoutesAnInputThatMayDifferEachTime() {
        File backedUp = folder.resolve("backed up").toFile();
        UDF1<Long, Boolean> stalling = id -> {
            if (id == ROWS - 1 && isIn("ShuffleMapTask")) {
                Thread.sleep(4000);
            }
            return id == ROWS - 1 && isIn("RoutingStage") && backedUp.createNewFile();
        };

        assertEachRowOnce(join(udf(stalling, BooleanType).asNondeterministic().apply(col("id"))));
        assertThat(backedUp).doesNotExist();
    }

    @Test
    void aResultIsCommittedWhileAnOvertakenTaskStillRuns() {
        File stalled = folder.resolve("stalled").toFile();
        UDF1<Long, Long> stalling = sum -> {
            TaskContext task = TaskContext.get();
            if (task.partitionId() == task.numPartitions() - 1 && stalled.createNewFile()) {
                Thread.sleep(Long.MAX_VALUE);
            }
            return sum;
        };
        Column condition =
                udf(stalling, LongType).apply(col("a").plus(col("b"))).geq(0);
        Dataset<Row> joined =
                saved("a").join(saved("b"), col("a").equalTo(col("b")).and(condition));

        CommittedJoin.run(
                joined, new WriteRequest(path("out"), false, path("a"), path("b"), Map.of()), JoinProgress.NONE);

        assertThat(stalled).exists();
        assertEachRowOnce(spark.read().parquet(path("out")));
    }

    private static Dataset<Row> join(Column payload) {
        Dataset<Row> joined = table("a")
                .join(
                        spark.range(0, ROWS, 1, PARTITIONS).select(col("id").as("b"), payload.as("payload")),
                        col("a").equalTo(col("b")));
        assertThat(joined.queryExecution().executedPlan().toString()).contains("EvenJoin");
        return joined;
    }

    private static Dataset<Row> table(String key) {
        return spark.range(0, ROWS, 1, PARTITIONS).toDF(key);
    }

    private Dataset<Row> saved(String key) {
        table(key).write().parquet(path(key));
        return spark.read().parquet(path(key));
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }

    private static void assertEachRowOnce(Dataset<Row> joined) {
        List<Long> keys = joined.collectAsList().stream()
                .map(row -> row.<Long>getAs("b"))
                .sorted()
                .toList();
        assertThat(keys).isEqualTo(LongStream.range(0, ROWS).boxed().toList());
    }

    private static boolean isIn(String type) {
        return Stream.of(Thread.currentThread().getStackTrace())
                .anyMatch(frame -> frame.getClassName().endsWith(type));
    }
}
