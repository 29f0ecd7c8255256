package io.evenjoin.harness.faults.testbed;

import static java.util.stream.Collectors.joining;

import io.evenjoin.harness.faults.client.Background;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** All the processes of some machines. */
record Processes(List<String> machines) {
    /** Signals twice, to catch a process that was born between the listing and the signal. */
    void signal(String name) {
        Shell.run("for pass in 1 2; do kill -%s $(%s) || true; done".formatted(name, list()));
    }

    void kill() {
        Shell.run("while kill -KILL $(%s); do sleep 0.05; done".formatted(list()));
    }

    /** Lets them run a quarter of the time for as long as {@code flag} exists. Returns what ends that. */
    Runnable slowDown(Path flag) {
        Shell.run("touch " + flag);
        CompletableFuture<String> throttle = Background.start(() -> Shell.run("""
                while [ -e %s ]; do
                  pids=$(%s)
                  for cycle in {1..10}; do
                    kill -STOP $pids || true; sleep 0.075; kill -CONT $pids || true; sleep 0.025
                  done
                done""".formatted(flag, list())));
        return () -> {
            Shell.run("rm " + flag);
            throttle.join();
        };
    }

    private String list() {
        return machines.stream().map(machine -> "ip netns pids " + machine).collect(joining("; "));
    }
}
