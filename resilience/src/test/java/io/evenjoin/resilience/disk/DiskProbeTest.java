package io.evenjoin.resilience.disk;

import static io.evenjoin.resilience.disk.DiskProbe.IDLE_POLLS_BETWEEN_PROBES;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.resilience.disk.DiskProbe.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiskProbeTest {
    private static final int IDLE_POLLS_UNTIL_HUNG = 5;

    @TempDir
    private Path folder;

    /** Opening a named pipe blocks until it has a reader. */
    @Test
    void aWriteThatBlocksCountsOnlyWhileTheWorkerIsIdleAndOnlyUntilItEnds() throws Exception {
        Path pipe = folder.resolve(DiskProbe.FILE);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (DiskProbe disk = new DiskProbe(List.of(folder), IDLE_POLLS_UNTIL_HUNG)) {
            assertThat(polls(disk, true).limit(IDLE_POLLS_BETWEEN_PROBES + IDLE_POLLS_UNTIL_HUNG - 1))
                    .containsOnly(Health.HEALTHY);
            assertThat(polls(disk, false).limit(100)).containsOnly(Health.HEALTHY);
            assertThat(disk.poll(true)).isEqualTo(Health.HUNG);
            assertThat(disk.poll(false)).isEqualTo(Health.HUNG);

            assertThat(Files.readAllBytes(pipe)).hasSize(1);
            assertThat(polls(disk, false).anyMatch(health -> health != Health.HUNG))
                    .isTrue();
        }
    }

    @Test
    void anyOneDiskThatRefusesAWriteIsBroken() {
        try (DiskProbe disk = new DiskProbe(List.of(folder, folder.resolve("gone")), IDLE_POLLS_UNTIL_HUNG)) {
            disk.begin();

            assertThat(polls(disk, false)
                            .filter(health -> health != Health.HEALTHY)
                            .findFirst())
                    .contains(Health.BROKEN);
        }
    }

    @Test
    void soIsOneThatTakesAWriteAndRefusesARead() {
        try (DiskProbe disk = new DiskProbe(List.of(folder), IDLE_POLLS_UNTIL_HUNG, file -> {
            throw new IOException("Input/output error");
        })) {
            disk.begin();
            assertThat(polls(disk, false).anyMatch(Health.BROKEN::equals)).isTrue();
        }
    }

    private static Stream<Health> polls(DiskProbe disk, boolean idle) {
        return Stream.generate(() -> disk.poll(idle));
    }
}
