package io.evenjoin.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Joins that share real executors under the fair scheduler, as those of a batch do. */
@Tag("slow")
class ConcurrentJoinsTest {
    private static final int WORKERS = 4;
    private static final int JOINS = 4;
    private static final int ROWS = 1600;

    @TempDir
    Path folder;

    /** A task takes longer than the locality wait, so Spark offers tasks to executors that must decline them. */
    @Test
    @Timeout(240)
    void allFinishWithAnEvenLoadWhenTheLocalityWaitRunsOut() throws Exception {
        Map<String, Object> settings = Map.of(
                "spark.scheduler.mode",
                "FAIR",
                "spark.locality.wait",
                0,
                "spark.locality.wait.process",
                "1500ms",
                "spark.locality.wait.legacyResetOnTaskLaunch",
                true,
                Setting.PLACEMENT_WAIT_SECONDS.key(),
                3600,
                Setting.MAX_BUCKETS.key(),
                3 * WORKERS);
        ExecutorService threads = Executors.newFixedThreadPool(JOINS);
        try (LocalCluster cluster = new LocalCluster(WORKERS, settings)) {
            SparkSession spark = cluster.spark();
            spark.range(0, ROWS, 1, WORKERS).write().parquet(path("ids"));
            List<Callable<JoinReport>> joins = IntStream.range(0, JOINS)
                    .<Callable<JoinReport>>mapToObj(job -> () -> slowJoin(spark, "job" + job))
                    .toList();

            for (Future<JoinReport> report : threads.invokeAll(joins)) {
                assertThat(report.get().counts().result()).isEqualTo(ROWS);
                assertThat(report.get().loadRatio()).isLessThanOrEqualTo(2.0);
            }
        } finally {
            threads.shutdownNow();
        }
    }

    private JoinReport slowJoin(SparkSession spark, String name) {
        spark.sparkContext().setLocalProperty("spark.scheduler.pool", name);
        UDF1<Long, Boolean> slow = sum -> {
            Thread.sleep(15);
            return true;
        };
        Dataset<Row> ids = spark.read().parquet(path("ids"));
        Dataset<Row> joined = ids.toDF("a")
                .join(
                        ids.toDF("b"),
                        col("a").equalTo(col("b")).and(udf(slow, BooleanType).apply(col("a").plus(col("b")))));
        WriteRequest request = new WriteRequest(path(name), false, path("ids"), path("ids"), Map.of());
        return CommittedJoin.run(joined, request, JoinProgress.NONE).manifest().report();
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }
}
