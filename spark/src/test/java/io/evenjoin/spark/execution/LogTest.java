package io.evenjoin.spark.execution;

import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.logging.log4j.Level;
import org.apache.logging.log4j.core.Appender;
import org.apache.logging.log4j.core.LoggerContext;
import org.apache.logging.log4j.core.appender.WriterAppender;
import org.apache.logging.log4j.core.config.LoggerConfig;
import org.apache.logging.log4j.core.layout.PatternLayout;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator of a cluster reads in the driver's log. */
class LogTest {
    private final StringWriter log = new StringWriter();
    private final LoggerContext log4j = LoggerContext.getContext(false);
    private SparkSession spark;

    @TempDir
    Path folder;

    @BeforeEach
    void captureOurLog() {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config(Setting.MIN_TASK_ROWS.key(), 100)
                .getOrCreate();
        Appender appender = WriterAppender.createAppender(
                PatternLayout.newBuilder()
                        .withPattern("%m%n")
                        .withAlwaysWriteExceptions(false)
                        .build(),
                null,
                log,
                "test",
                false,
                true);
        appender.start();
        LoggerConfig ours = new LoggerConfig("io.evenjoin", Level.INFO, false);
        ours.addAppender(appender, null, null);
        log4j.getConfiguration().addLogger(ours.getName(), ours);
        log4j.updateLoggers();
    }

    @AfterEach
    void stop() {
        log4j.getConfiguration().removeLogger("io.evenjoin");
        log4j.updateLoggers();
        spark.stop();
    }

    @Test
    void hasThePlanTheStagesAndTheCommitButNoKey() {
        write(JoinProgress.NONE);

        assertThat(log.toString())
                .containsPattern(
                        "Round 1 routes cold keys to [1-9]\\d* buckets, and 1 hot keys to [1-9]\\d* sub-partitions")
                .containsPattern(
                        "Round 1 joins 1 keys that are hot in both and 0 that are hot in one, in [1-9]\\d* tiles")
                .containsPattern("Stage 'route 1' ran [1-9]\\d* tasks in \\d+ ms, with 0 failed attempts")
                .contains("Stage 'profile'", "Stage 'join 1'", "Committed 1001000 rows to ")
                .doesNotContain("secret");
        assertThat(log.toString().lines()).hasSizeLessThan(10);
    }

    @Test
    void hasEachRetryAndAFailedWrite() {
        Iterator<ErrorCode> failures =
                List.of(ErrorCode.NOT_REPEATABLE, ErrorCode.BAD_CONDITION).iterator();
        assertThatException()
                .isThrownBy(() -> write((stage, fraction) -> {
                    if (stage.equals("profile")) {
                        throw new EvenJoinException(failures.next(), "Planted.", "None.");
                    }
                }));

        assertThat(log.toString())
                .containsSubsequence(
                        "Starting the job over: attempt 1 failed with NOT_REPEATABLE", "ended with BAD_CONDITION")
                .doesNotContain("Committed");
    }

    /** Half of each side's 2,000 rows have one key. */
    private void write(JoinProgress progress) {
        String table = folder.resolve("table").toString();
        spark.range(0, 2000, 1, 2)
                .selectExpr("if(id < 1000, 'secret', concat('secret', id)) AS k")
                .write()
                .parquet(table);
        Dataset<Row> joined = spark.read()
                .parquet(table)
                .toDF("a")
                .join(spark.read().parquet(table).toDF("b"), expr("a = b"));
        CommittedJoin.run(
                joined, new WriteRequest(folder.resolve("out").toString(), false, table, table, Map.of()), progress);
    }
}
