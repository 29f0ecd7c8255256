package io.evenjoin.cluster.daemon;

import io.evenjoin.cluster.layout.DaemonKind;
import java.io.IOException;

/** One of a node's daemons: how to start it, and how to monitor it until it exits. */
public record Daemon(DaemonKind kind, Starter starter, Watcher watcher) {
    Daemon(DaemonKind kind, Starter starter) {
        this(kind, starter, Process::waitFor);
    }

    public interface Watcher {
        void watch(Process process) throws InterruptedException;
    }

    public interface Starter {
        Process start() throws IOException, InterruptedException;
    }
}
