package io.evenjoin.spark;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilled;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.sparkproject.guava.util.concurrent.Uninterruptibles;

/** Spark's scheduler does not wait for the application's listeners, and neither may a join. */
@Tag("slow")
class SlowListenerTest {
    private static final int WORKERS = 3;
    private static final int ROWS = 6000;

    @TempDir
    Path folder;

    @Test
    @Timeout(120)
    void aJoinSurvivesALostExecutorWhileAListenerHoldsUpAllEvents() throws Exception {
        CountDownLatch joined = new CountDownLatch(1);
        AtomicInteger ran = new AtomicInteger();
        AtomicInteger declined = new AtomicInteger();
        File died = folder.resolve("died").toFile();
        UDF1<Object, Boolean> dying = any -> {
            if (TaskContext.getPartitionId() > 0 && died.createNewFile()) {
                Runtime.getRuntime().halt(1);
            }
            return true;
        };
        try (LocalCluster cluster = new LocalCluster(WORKERS, Map.of("spark.shuffle.io.maxRetries", 0))) {
            SparkSession spark = cluster.spark();
            spark.udf().register("dies_once", udf(dying, BooleanType));
            spark.range(0, ROWS, 1, 2 * WORKERS).write().parquet(path("ids"));
            spark.read().parquet(path("ids")).createOrReplaceTempView("ids");
            spark.sparkContext().addSparkListener(new SparkListener() {
                @Override
                public void onTaskEnd(SparkListenerTaskEnd event) {
                    Uninterruptibles.awaitUninterruptibly(joined);
                    (event.reason() instanceof TaskKilled ? declined : ran).incrementAndGet();
                }
            });

            try {
                spark.sql("SELECT l.id a, r.id b FROM ids l JOIN ids r ON l.id = r.id AND dies_once(l.id + r.id)")
                        .write()
                        .parquet(path("out"));
            } finally {
                joined.countDown();
            }

            spark.sparkContext().listenerBus().waitUntilEmpty();
            assertThat(declined).hasValueLessThan(ran.get());
            assertThat(died).exists();
            assertThat(folder.resolve("out/_manifest.json")).exists();
            assertThat(spark.read().parquet(path("out")).count()).isEqualTo(ROWS);
        }
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }
}
