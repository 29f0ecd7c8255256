package io.evenjoin.spark.shim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningAttemptsTest {
    private static final Semaphore STARTED = new Semaphore(0);
    private static final Semaphore MAY_END = new Semaphore(0);

    /** Otherwise one executor could decline a stage's last task for ever, unnoticed. */
    @ParameterizedTest
    @ValueSource(strings = {"FIFO", "FAIR"})
    @Timeout(120)
    void seesAStageThatHasNoTaskLeftToStart(String mode) throws Exception {
        SparkConf conf = new SparkConf().set("spark.scheduler.mode", mode).set("spark.log.level", "OFF");
        try (JavaSparkContext spark = new JavaSparkContext("local[2]", "attempts", conf)) {
            spark.setLocalProperty("watched", "yes");
            JavaFutureAction<Void> job = spark.parallelize(List.of(1), 1).foreachAsync(any -> {
                STARTED.release();
                MAY_END.acquire();
            });
            STARTED.acquire();

            RunningAttempts watched = new RunningAttempts(spark.sc(), "watched");
            RunningAttempts others = new RunningAttempts(spark.sc(), "other");
            MAY_END.release();
            job.get();

            assertThat(watched.isEmpty()).isFalse();
            assertThat(others.isEmpty()).isTrue();
        }
    }

    /** On a frozen executor, it would otherwise hide a stall of the stage's other tasks. */
    @Test
    @Timeout(120)
    void doesNotWaitForAnAttemptWhoseTaskHasSucceededElsewhere() throws Exception {
        SparkConf conf = new SparkConf().set("spark.log.level", "OFF");
        try (JavaSparkContext spark = new JavaSparkContext("local[1]", "attempts", conf)) {
            spark.setLocalProperty("watched", "yes");
            JavaFutureAction<Void> job = spark.parallelize(List.of(1), 1).foreachAsync(any -> {
                STARTED.release();
                MAY_END.acquire();
            });
            STARTED.acquire();

            RunningAttempts watched = new RunningAttempts(spark.sc(), "watched");
            boolean endedBefore = watched.haveEnded();
            synchronized (spark.sc().taskScheduler()) {
                RunningAttempts.stagesWith(spark.sc(), "watched").forEach(stage -> stage.markPartitionCompleted(0));
            }
            boolean endedAfter = watched.haveEnded();
            MAY_END.release();
            job.get();

            assertThat(endedBefore).isFalse();
            assertThat(endedAfter).isTrue();
        }
    }
}
