package io.evenjoin.cluster.node;

import io.evenjoin.cluster.daemon.Daemon;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Starts daemons, and restarts each one that exits, until this process ends. The design is
 * crash-only: a daemon has to survive a power loss anyway, so it is always stopped by a kill, and
 * recovery is exercised at every start.
 */
final class DaemonSupervisor {
    private static final Duration PAUSE_BEFORE_RESTART = Duration.ofSeconds(1);

    private final Consumer<String> log;

    DaemonSupervisor(Consumer<String> log) {
        this.log = log;
    }

    void run(List<Daemon> daemons) throws InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(DaemonSupervisor::killDescendants));
        List<Thread> supervisors = daemons.stream()
                .map(daemon -> new Thread(() -> keepRunning(daemon), "supervise-" + daemon.kind()))
                .toList();
        supervisors.forEach(Thread::start);
        for (Thread supervisor : supervisors) {
            supervisor.join();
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
