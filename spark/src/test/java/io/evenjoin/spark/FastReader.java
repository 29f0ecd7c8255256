package io.evenjoin.spark;

import static org.apache.commons.lang3.Validate.validState;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.rows.Iterators;
import java.io.File;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilled;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Reads a lazy join on executors of one core, of which one is far faster than the rest. It starts once each has a task, and
 * the others finish theirs only when it has begun all the remaining ones, or has declined one of that stage.
 */
final class FastReader {
    private FastReader() {}

    /** Only the bound fails with an assertion error. */
    static void assertThatItReadsOnlyItsPart(SparkSession spark, Path folder, UnaryOperator<Dataset<Row>> reader) {
        int workers = spark.sparkContext().getExecutorIds().size();
        String fast = spark.sparkContext().getExecutorIds().head();
        File present = folder.resolve("present").toFile();
        File begun = folder.resolve("begun").toFile();
        File declined = folder.resolve("declined").toFile();
        validState(present.mkdir() && begun.mkdir());
        var joined = reader.apply(spark.sql(
                        "SELECT /*+ EVENJOIN */ * FROM range(1000) l JOIN range(1000) r ON l.id % 2 = r.id % 2"))
                .queryExecution()
                .toRdd();
        SparkListener listener = new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd event) {
                if (event.taskInfo().executorId().equals(fast)
                        && new File(folder.toFile(), "stage" + event.stageId()).exists()
                        && event.reason() instanceof TaskKilled killed
                        && killed.reason().contains("left for another executor")) {
                    Failable.run(declined::createNewFile);
                }
            }
        };
        spark.sparkContext().addSparkListener(listener);
        try {
            Map<String, Long> rowsByExecutor = joined.toJavaRDD()
                    .mapPartitions(rows -> {
                        TaskContext task = TaskContext.get();
                        String executor = SparkEnv.get().executorId();
                        new File(present.getParent(), "stage" + task.stageId()).createNewFile();
                        new File(present, executor).createNewFile();
                        while (present.list().length < workers) {
                            Thread.sleep(10);
                        }
                        if (executor.equals(fast)) {
                            new File(begun, "task" + task.partitionId()).createNewFile();
                        }
                        while (!executor.equals(fast)
                                && begun.list().length <= task.numPartitions() - workers
                                && !declined.exists()) {
                            Thread.sleep(10);
                        }
                        return Iterators.map(rows, row -> executor);
                    })
                    .countByValue();

            validState(
                    rowsByExecutor.values().stream().mapToLong(Long::longValue).sum() == joined.count());
            long scannedAndReceivedAtMost = 100_000;
            assertThat(rowsByExecutor.get(fast).longValue())
                    .isLessThanOrEqualTo(2 * (500_000 + scannedAndReceivedAtMost) / workers);
        } finally {
            spark.sparkContext().removeSparkListener(listener);
        }
    }
}
