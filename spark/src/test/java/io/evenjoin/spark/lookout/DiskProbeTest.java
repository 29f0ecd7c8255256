package io.evenjoin.spark.lookout;

import static io.evenjoin.spark.lookout.DiskProbe.IDLE_LOOKS_BETWEEN_PROBES;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.lookout.DiskProbe.Health;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiskProbeTest {
    private static final int IDLE_LOOKS_UNTIL_HUNG = 5;

    @TempDir
    private Path folder;

    /** Opening a named pipe blocks until it has a reader. */
    @Test
    void aWriteThatBlocksCountsOnlyWhileTheWorkerIsIdleAndOnlyUntilItEnds() throws Exception {
        Path pipe = folder.resolve(DiskProbe.FILE);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (DiskProbe disk = new DiskProbe(List.of(folder), IDLE_LOOKS_UNTIL_HUNG)) {
            assertThat(looks(disk, true).limit(IDLE_LOOKS_BETWEEN_PROBES + IDLE_LOOKS_UNTIL_HUNG - 1))
                    .containsOnly(Health.SOUND);
            assertThat(looks(disk, false).limit(100)).containsOnly(Health.SOUND);
            assertThat(disk.look(true)).isEqualTo(Health.HUNG);
            assertThat(disk.look(false)).isEqualTo(Health.HUNG);

            assertThat(Files.readAllBytes(pipe)).hasSize(1);
            assertThat(looks(disk, false).anyMatch(health -> health != Health.HUNG))
                    .isTrue();
        }
    }

    @Test
    void anyOneDiskThatRefusesAWriteIsBroken() {
        try (DiskProbe disk = new DiskProbe(List.of(folder, folder.resolve("gone")), IDLE_LOOKS_UNTIL_HUNG)) {
            disk.begin();

            assertThat(looks(disk, false)
                            .filter(health -> health != Health.SOUND)
                            .findFirst())
                    .contains(Health.BROKEN);
        }
    }

    private static Stream<Health> looks(DiskProbe disk, boolean idle) {
        return Stream.generate(() -> disk.look(idle));
    }
}
