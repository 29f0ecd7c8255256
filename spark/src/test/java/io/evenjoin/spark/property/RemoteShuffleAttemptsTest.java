package io.evenjoin.spark.property;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.LocalCluster;
import java.io.File;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskKilled;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(300)
class RemoteShuffleAttemptsTest {
    private static final int DECLINES = 12;

    /** Two executors wait until the third has reached its cap and has been declined often. Only attempt 0 may write. */
    @Test
    void declinedMappersUseNoAttemptNumbers(@TempDir Path folder) throws Exception {
        Map<String, Object> settings = Map.of(
                "spark.shuffle.manager", RemoteShuffleStandIn.class.getName(),
                "spark.task.maxFailures", 1,
                "spark.locality.wait", 0);
        try (LocalCluster cluster = new LocalCluster(3, settings)) {
            SparkSession spark = cluster.spark();
            File declined = folder.resolve("declined").toFile();
            AtomicInteger declines = new AtomicInteger();
            spark.sparkContext().addSparkListener(new SparkListener() {
                @Override
                public void onTaskEnd(SparkListenerTaskEnd end) {
                    if (end.reason() instanceof TaskKilled && declines.incrementAndGet() == DECLINES) {
                        declined.mkdir();
                    }
                }
            });
            String quick = spark.sparkContext().getExecutorIds().head();
            UDF1<Long, Long> held = id -> {
                while (!SparkEnv.get().executorId().equals(quick) && !declined.exists()) {
                    Thread.sleep(50);
                }
                return id;
            };
            spark.udf().register("held", udf(held, LongType));
            String query = """
                    SELECT k FROM (SELECT held(id) k FROM range(0, 2000, 1, 10))
                    JOIN (SELECT held(1999 - id) k FROM range(0, 2000, 1, 12)) USING (k)""";

            assertThat(spark.sql(query).collectAsList()).hasSize(2000).doesNotHaveDuplicates();
            assertThat(declined).exists();
        }
    }
}
