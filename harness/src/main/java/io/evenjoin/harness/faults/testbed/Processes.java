package io.evenjoin.harness.faults.testbed;

import static java.util.stream.Collectors.joining;

import io.evenjoin.harness.faults.client.Background;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** All the processes of some machines. */
record Processes(List<String> machines) {
    /** Signals twice, to catch a process that was born between the listing and the signal. */
    void signal(String name) {
        Shell.run("for pass in 1 2; do kill -%s $(%s) || true; done".formatted(name, list()));
    }

    /** Signals only once: while Spark handles a notice it restores the default action, so a second one would kill it. */
    void giveNotice() {
        Shell.run("kill -PWR $(%s) || true".formatted(list()));
    }

    void kill() {
        Shell.run("while kill -KILL $(%s); do sleep 0.05; done".formatted(list()));
    }

    /** Stops and continues them in turn for as long as {@code flag} exists. Returns what ends that. */
    Runnable slowDown(Path flag, Duration stopped, Duration running) {
        Shell.run("touch " + flag);
        CompletableFuture<String> throttle = Background.start(
                () -> Shell.run("""
                while [ -e %s ]; do
                  pids=$(%s)
                  for cycle in {1..10}; do
                    [ -e %1$s ] || break
                    kill -STOP $pids || true; sleep %s; kill -CONT $pids || true; sleep %s
                  done
                done""".formatted(flag, list(), stopped.toMillis() / 1000.0, running.toMillis() / 1000.0)));
        return () -> {
            Shell.run("rm " + flag);
            throttle.join();
        };
    }

    private String list() {
        return machines.stream().map(machine -> "ip netns pids " + machine).collect(joining("; "));
    }
}
