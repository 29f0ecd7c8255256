package io.evenjoin.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Spark counts a task's failures afresh whenever we resubmit its stage, so our resubmissions must end too. */
@Timeout(300)
@Tag("slow")
class FatalTaskTest {
    private static final int MAX_FAILURES = 2;

    @Test
    void aTaskThatKillsEveryExecutorEndsItsStage(@TempDir File deaths) throws IOException, InterruptedException {
        UDF1<Long, Long> fatal = id -> {
            if (id == 0) {
                File.createTempFile("death", null, deaths);
                Runtime.getRuntime().halt(1);
            }
            return id;
        };
        try (LocalCluster cluster = new LocalCluster(2, Map.of("spark.task.maxFailures", MAX_FAILURES))) {
            SparkSession spark = cluster.spark();
            Dataset<Row> joined = spark.range(0, 1000, 1, 2)
                    .select(col("id"), udf(fatal, LongType).apply(col("id")).as("payload"))
                    .join(spark.range(0, 1000, 1, 2), "id");
            assertThat(joined.queryExecution().executedPlan().toString()).contains("EvenJoin");

            assertThatThrownBy(joined::collectAsList).hasStackTraceContaining("ExecutorLostFailure");
        }
        // The stage is resubmitted only after one of its three other tasks has finished.
        assertThat(deaths.list()).hasSizeBetween(MAX_FAILURES, 4 * MAX_FAILURES);
    }
}
