package io.evenjoin.cluster.node;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.resilience.disk.DiskProbe.Health;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungDiskMonitorTest {
    /** Three until the probe begins, and twenty for which it may hang. */
    private static final int POLLS_UNTIL_HUNG = 23;

    /** A write to a named pipe without a reader hangs, so the probe takes the disk for hung. */
    @Test
    void aHungDiskIsFoundOnABusyCoordinatorButNotOnABusyWorker(@TempDir Path root) throws Exception {
        NodeFolder folder = new NodeFolder(root);
        Path pipe = Files.createDirectory(folder.store()).resolve("evenjoin-probe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        HungDiskMonitor coordinator = HungDiskMonitor.ofCoordinator(folder, () -> {}, line -> {});
        HungDiskMonitor worker = HungDiskMonitor.ofWorker(folder, line -> {});

        Process daemon = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
        try {
            for (int poll = 1; poll < POLLS_UNTIL_HUNG; poll++) {
                awaitWork(daemon);
                assertThat(coordinator.pollDisk()).isEqualTo(Health.HEALTHY);
                assertThat(worker.pollDisk()).isEqualTo(Health.HEALTHY);
            }
            awaitWork(daemon);
            assertThat(coordinator.pollDisk()).isEqualTo(Health.HUNG);
            assertThat(worker.pollDisk()).isEqualTo(Health.HEALTHY);
        } finally {
            daemon.destroyForcibly();
            // Lets the probe go.
            FileChannel.open(pipe, READ, WRITE).close();
        }
    }

    @Test
    void aStoreThatHasRoomAndTakesNoWritesEndsTheDaemons(@TempDir Path root) throws Exception {
        NodeFolder folder = new NodeFolder(root);
        Files.createDirectories(folder.store().resolve("evenjoin-probe"));
        HungDiskMonitor worker = HungDiskMonitor.ofWorker(folder, line -> {});

        Process daemon = new ProcessBuilder("cat").start();
        try {
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                worker.poll();
                return !daemon.isAlive();
            });
        } finally {
            daemon.destroyForcibly();
        }
    }

    /** No write fails if the swap falls between two probes. */
    @Test
    void aStoreThatIsSwappedForAnOlderCopyCountsAsBroken(@TempDir Path root) throws Exception {
        NodeFolder folder = new NodeFolder(root);
        Path stamp = Files.createDirectories(folder.store()).resolve(DiskStamp.FILE);
        Path backup = Files.createDirectory(root.resolve("backup"));
        HungDiskMonitor coordinator = HungDiskMonitor.ofCoordinator(folder, () -> {}, line -> {});
        Callable<Boolean> isHealthy = () -> coordinator.pollDisk() == Health.HEALTHY;

        await().atMost(Duration.ofMinutes(1))
                .until(() -> isHealthy.call() && stamp.toFile().length() > 0);
        String old = Files.readString(stamp);
        Files.writeString(backup.resolve(DiskStamp.FILE), old);
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            assertThat(isHealthy.call()).isTrue();
            return !Files.readString(stamp).equals(old);
        });
        Files.move(folder.store(), root.resolve("removed"));
        Files.move(backup, folder.store());

        await().atMost(Duration.ofMinutes(1)).until(() -> coordinator.pollDisk() == Health.BROKEN);
    }

    /** Until the process has done more than an idle one does between two polls. */
    private static void awaitWork(Process process) {
        Duration enough = cpuTime(process).plusMillis(100);
        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(10))
                .until(() -> cpuTime(process).compareTo(enough) > 0);
    }

    private static Duration cpuTime(Process process) {
        return process.info().totalCpuDuration().orElseThrow();
    }
}
