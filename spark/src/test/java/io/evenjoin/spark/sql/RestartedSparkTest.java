package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.settings.Setting;
import java.lang.ref.Reference;
import java.nio.file.Path;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A notebook stops Spark, and starts another in the same process. */
class RestartedSparkTest {
    @Test
    void aStreamRunsAlthoughASessionOfTheStoppedSparkHadARunId(@TempDir Path folder) throws Exception {
        SparkSession stopped;
        try (TestSessions first = new TestSessions(folder.resolve("first"))) {
            stopped = first.newSession();
            stopped.conf().set(Setting.RUN_ID.key(), "monday");
            stopped.range(5).write().parquet(folder + "/in");
        }

        try (TestSessions second = new TestSessions(folder.resolve("second"))) {
            SparkSession spark = second.newSession();
            VoidFunction2<Dataset<Row>, Long> copy =
                    (batch, id) -> batch.join(spark.read().parquet(folder + "/in"), "id")
                            .write()
                            .parquet(folder + "/out");
            spark.readStream()
                    .schema("id bigint")
                    .parquet(folder + "/in")
                    .writeStream()
                    .option("checkpointLocation", folder + "/checkpoint")
                    .trigger(Trigger.AvailableNow())
                    .foreachBatch(copy)
                    .start()
                    .awaitTermination();

            assertThat(spark.read().parquet(folder + "/out").count()).isEqualTo(5);
        } finally {
            Reference.reachabilityFence(stopped);
        }
    }
}
