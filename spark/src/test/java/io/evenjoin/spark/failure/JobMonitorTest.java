package io.evenjoin.spark.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Output;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A local master counts as one worker. */
@Timeout(60)
class JobMonitorTest {
    private final SparkSession spark = SparkSession.builder()
            .master("local[1]")
            .config("spark.ui.enabled", false)
            .getOrCreate();

    @AfterEach
    void stop() {
        spark.stop();
    }

    @Test
    void everyJobRemembersTheWorkersThatItsCommandHasSeen() {
        Quorum ofCommand = new Quorum(0, Duration.ZERO);
        ofCommand.expect(5);
        JobMonitor monitor = new JobMonitor(spark, ofCommand);

        for (int job = 0; job < 2; job++) {
            assertThatThrownBy(() -> monitor.runReading(() -> "ran")).hasMessageContaining("now 1 of 5");
        }
        assertThat(new JobMonitor(spark).runReading(() -> "ran")).isEqualTo("ran");
    }

    @Test
    void theStagesOfAJobGetItsQuorumAndNoOthersDo() {
        Quorum ofCommand = new Quorum(1, Duration.ZERO);
        ofCommand.expect(5);

        Quorum ofStages = new JobMonitor(spark, ofCommand)
                .runReading(this::quorumOfStages)
                .orElseThrow();

        assertThat(ofStages.check(0).orElseThrow()).hasMessageContainingAll("needs 1", "now 0 of 5");
        assertThat(quorumOfStages()).isEmpty();
    }

    @Test
    void noFurtherJobWaitsForAFileSystemThatItsCommandHasGivenUp() {
        spark.conf().set(Setting.TIMEOUT_SECONDS.key(), 0);
        Quorum ofCommand = new Quorum(1, Duration.ofHours(1));
        Output silent = (Output) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Output.class},
                (output, method, arguments) -> method.getName().equals("toString") ? "/out" : false);
        JobMonitor monitor = new JobMonitor(spark, ofCommand, ofCommand::giveUp);

        assertThatThrownBy(() -> monitor.runWriting(
                        silent, JoinProgress.NONE, latch -> Failable.get(() -> new CompletableFuture<>().get())))
                .hasMessageContaining("has not answered");
        assertThatThrownBy(() -> new JobMonitor(spark, ofCommand).runReading(() -> "ran"))
                .hasMessageContaining("has not answered");
    }

    private Optional<Quorum> quorumOfStages() {
        return Quorum.of(spark.sparkContext(), spark.sessionState().conf());
    }
}
