package io.evenjoin.cluster.node;

import io.evenjoin.cluster.daemon.Daemon;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps daemons running until this process ends. There is no orderly shutdown: each daemon has to survive a power loss
 * anyway, so it is always stopped as if by one, and that path is the one in daily use.
 */
final class Keeper {
    private static final Duration PAUSE_BEFORE_RESTART = Duration.ofSeconds(1);

    private final Consumer<String> log;

    Keeper(Consumer<String> log) {
        this.log = log;
    }

    void run(List<Daemon> daemons) throws InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(Keeper::killDescendants));
        List<Thread> keepers = daemons.stream()
                .map(daemon -> new Thread(() -> keepRunning(daemon), "keep " + daemon.kind()))
                .toList();
        keepers.forEach(Thread::start);
        for (Thread keeper : keepers) {
            keeper.join();
        }
    }

    private void keepRunning(Daemon daemon) {
        try {
            while (true) {
                runOnce(daemon);
                Thread.sleep(PAUSE_BEFORE_RESTART.toMillis());
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private void runOnce(Daemon daemon) throws InterruptedException {
        try {
            Process process = daemon.starter().start();
            log.accept("Started the " + daemon.kind() + " as process " + process.pid() + ".");
            daemon.watcher().watch(process);
            log.accept("The " + daemon.kind() + " ended with exit code " + process.waitFor() + ".");
        } catch (IOException | RuntimeException failure) {
            log.accept("The " + daemon.kind() + " could not be started: " + failure);
        }
    }

    static void killDescendants() {
        ProcessHandle.current().descendants().toList().forEach(ProcessHandle::destroyForcibly);
    }
}
