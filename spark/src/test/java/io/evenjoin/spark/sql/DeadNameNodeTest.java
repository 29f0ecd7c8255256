package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.script.Checkpoint;
import io.evenjoin.spark.script.Script;
import io.evenjoin.spark.script.StatementRun;
import io.evenjoin.spark.settings.Setting;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.Option;

/** The name node of a managed table accepts connections, and never answers. */
class DeadNameNodeTest {
    @AutoClose
    private static TestSessions sessions;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @ParameterizedTest
    @CsvSource({"DROP TABLE, dropped", "MSCK REPAIR TABLE, repaired"})
    @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aBatchGivesUpAChangeOfTheCatalog(String command, String table, @TempDir Path folder) throws Exception {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.TIMEOUT_SECONDS.key(), 1);
        spark.sql("CREATE TABLE %s (a BIGINT, day INT) USING parquet PARTITIONED BY (day)".formatted(table));
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Checkpoint checkpoint = new Checkpoint(spark.sessionState().newHadoopConf(), "file:" + folder)) {
            CatalogTable stored = spark.sharedState().externalCatalog().getTable("default", table);
            URI gone = URI.create("hdfs://localhost:" + silent.getLocalPort() + "/t");
            FieldUtils.writeField(stored.storage(), "locationUri", Option.apply(gone), true);
            checkpoint.lock(message -> {});
            StatementRun run = new Script(spark, checkpoint, session -> "", null)
                    .add(command + " " + table)
                    .orElseThrow()
                    .plan();
            run.begin();
            JobMonitor monitor = new JobMonitor(spark, new Quorum(1, Duration.ofMinutes(1)));

            assertThatThrownBy(() -> run.runInSpark(monitor, JoinProgress.NONE))
                    .hasMessageContainingAll("[TOO_FEW_MACHINES]", "has not answered");
        }
    }
}
