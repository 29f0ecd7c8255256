package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.FailableFunction;

/** A batch's driver in a process of its own. Closing it kills the process. */
final class DriverProcess implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Night night;
    private final long earlierCommits;
    private final Process process;

    DriverProcess(Night night, String lines) throws IOException {
        this(night, own -> own.start(lines));
    }

    DriverProcess(Night night, FailableFunction<Night, Process, IOException> start) throws IOException {
        this.night = night;
        earlierCommits = commits();
        process = start.apply(night);
    }

    /** Returns a moment after one of its first commits has begun, or once it has ended with nothing left to do. */
    void awaitACommit(Random random) throws Exception {
        long commits = earlierCommits + 1 + random.nextInt(Integer.getInteger("lines", 9) / 3);
        int millis = random.nextBoolean() ? 0 : random.nextInt(200);
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(1))
                .until(() -> commits() >= commits || !process.isAlive());
        Thread.sleep(millis);
        if (!process.isAlive()) {
            assertThat(process.exitValue())
                    .as(Files.readString(night.work().path("log")))
                    .isZero();
        }
    }

    void awaitItsOwnPause() throws IOException {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> !process.isAlive() || isStopped());
        assertThat(process.isAlive())
                .as(Files.readString(night.work().path("log")))
                .isTrue();
    }

    /** A local disk keeps a paused process's locks. Without their files, it behaves as HDFS does after a minute. */
    void pauseUntilItsLeasesExpire() throws Exception {
        signal("STOP");
        await().atMost(PATIENCE).ignoreExceptions().until(() -> !process.isAlive() || isStopped());
        try (Stream<Path> files = Files.walk(night.work().folder())) {
            for (Path lease : files.filter(file -> file.toString().matches(".*\\.(lock|lease)"))
                    .toList()) {
                Files.delete(lease);
            }
        }
    }

    void resumeAndAwaitItsEnd() throws Exception {
        signal("CONT");
        await().atMost(PATIENCE).until(() -> !process.isAlive());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private long commits() {
        String[] names = night.work().path("checkpoint").toFile().list();
        return names == null
                ? 0
                : Stream.of(names).filter(name -> name.endsWith(".begun")).count();
    }

    /** A thread stops only once its call to the kernel has returned. */
    private boolean isStopped() throws IOException {
        File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
        for (File thread : threads == null ? List.<File>of() : List.of(threads)) {
            if (!Files.readString(thread.toPath().resolve("status")).contains("(stopped)")) {
                return false;
            }
        }
        return true;
    }

    /** It fails if the process has ended, which is fine. */
    private void signal(String name) throws Exception {
        if (process.isAlive()) {
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                    .start()
                    .waitFor();
        }
    }
}
