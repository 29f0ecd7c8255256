package io.evenjoin.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class InterruptionTest {
    /** Work that cannot be cancelled, as when its disk hangs. */
    public static void main(String[] args) throws Exception {
        Interruption.guard(
                () -> {
                    System.out.println("working");
                    return new CountDownLatch(1).await(1, TimeUnit.MINUTES);
                },
                () -> System.out.println("cancelled"));
    }

    @Test
    void onlyAMuchLaterSignalGivesUpWaiting() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName())
                .start();
        try (BufferedReader lines = process.inputReader(UTF_8)) {
            assertThat(lines.readLine()).isEqualTo("working");
            process.toHandle().destroy();
            assertThat(lines.readLine()).isEqualTo("cancelled");

            process.toHandle().destroy();
            assertThat(process.waitFor(11, TimeUnit.SECONDS)).isFalse();

            process.toHandle().destroy();
            assertThat(process.waitFor()).isEqualTo(5);
        } finally {
            process.destroyForcibly();
        }
    }
}
