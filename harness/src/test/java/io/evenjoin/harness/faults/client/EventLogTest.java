package io.evenjoin.harness.faults.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventLogTest {
    @TempDir
    private Path folder;

    @Test
    void aScanWhoseFilterKeepsNoRowIsLoadButASampleIsNot() throws IOException {
        EventLog log = log(
                stage(1, "x", ""), task(1, "a", 7, 0), stage(2, "x", ""), task(2, "a", 500, 10), task(2, "b", 400, 0));

        assertThat(log.loads().rows()).isEqualTo(Map.of("a", 500L, "b", 400L));
    }

    @Test
    void eachLineOfABatchHasTheLoadsOfItsOwnLastRun() throws IOException {
        EventLog log = log(
                stage(1, "x", "line 1"),
                task(1, "a", 900, 900),
                stage(2, "y", "line 2"),
                stage(3, "z", "line 1"),
                task(2, "a", 20, 20),
                task(3, "b", 30, 30));

        assertThat(log.loadsOfLine(1).rows()).isEqualTo(Map.of("b", 30L));
        assertThat(log.loadsOfLine(2).rows()).isEqualTo(Map.of("a", 20L));
    }

    @Test
    void anExecutorThatDidNothingHasNoRows() throws IOException {
        EventLog log = log(executor("a"), executor("b"), stage(1, "x", ""), task(1, "a", 500, 10));

        assertThat(log.loads().rows()).isEqualTo(Map.of("a", 500L, "b", 0L));
    }

    private static String executor(String host) {
        return """
                {"Event": "SparkListenerExecutorAdded", "Executor Info": {"Host": "%s"}}""".formatted(host);
    }

    private EventLog log(String... events) throws IOException {
        Files.write(folder.resolve("log"), List.of(events));
        return new EventLog(folder);
    }

    private static String stage(int id, String run, String pool) {
        return """
                {"Event": "SparkListenerStageSubmitted", "Stage Info": {"Stage ID": %d, "RDD Info": [{"RDD ID": %d}]}, \
                "Properties": {"evenjoin.run": "%s", "spark.scheduler.pool": "%s"}}""".formatted(id, id, run, pool);
    }

    private static String task(int stage, String host, int scanned, int shuffled) {
        return """
                {"Stage ID": %d, "Task End Reason": {"Reason": "Success"}, "Task Info": {"Host": "%s", "Partition ID": %d}, \
                "Task Metrics": {"Input Metrics": {"Records Read": %d}, "Shuffle Write Metrics": {"Shuffle Records Written": %d}}}""".formatted(stage, host, host.hashCode(), scanned, shuffled);
    }
}
