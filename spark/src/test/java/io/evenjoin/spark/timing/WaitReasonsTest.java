package io.evenjoin.spark.timing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.evenjoin.core.report.Activity;
import io.evenjoin.core.report.MachineWork;
import io.evenjoin.core.report.StageTimes;
import io.evenjoin.core.report.TaskTimes;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.executor.TaskMetrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class WaitReasonsTest {
    @Test
    void seesATaskWaitForANameNodeThatDoesNotAnswer() throws Exception {
        Configuration hadoop = new Configuration();
        hadoop.setInt("ipc.client.rpc-timeout.ms", 1500);
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                FileSystem hdfs =
                        FileSystem.newInstance(URI.create("hdfs://127.0.0.1:" + silent.getLocalPort()), hadoop)) {
            TimedAttempt attempt = TimedAttempt.start();
            assertThatIOException().isThrownBy(() -> hdfs.getFileStatus(new Path("/")));
            TaskTimes times = attempt.end(new TaskMetrics());

            StageTimes stage = StageTimes.of(Instant.now(), List.of(new MachineWork("host", 0, times)), 1, 0)
                    .orElseThrow();
            assertThat(stage.waits()).contains(Activity.NAME_NODE).doesNotContain(Activity.SHUFFLE, Activity.RESULT);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void readsTheKernelsCounters() {
        assertThat(Kernel.processors().executor()).isPositive();
        assertThat(Kernel.statusOfThisThread().map(Kernel::state)).contains('R');
    }

    /** A class that is moved would silently turn its waits into "other". */
    @Test
    void namesOnlyClassesAndPackagesThatExist() {
        assertThat(WaitReasons.REASONS)
                .map(Map.Entry::getKey)
                .filteredOn(name -> !name.startsWith("io.evenjoin.resilience."))
                .allMatch(name ->
                        getClass().getResource("/" + name.replace('.', '/') + (name.endsWith(".") ? "" : ".class"))
                                != null);
    }
}
