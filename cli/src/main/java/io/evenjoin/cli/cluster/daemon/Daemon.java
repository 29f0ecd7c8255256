package io.evenjoin.cli.cluster.daemon;

import io.evenjoin.cli.cluster.layout.DaemonKind;
import java.io.IOException;

/** One of a node's daemons, and how to start it, the first time and after each death. */
public record Daemon(DaemonKind kind, Starter starter) {
    public interface Starter {
        Process start() throws IOException, InterruptedException;
    }
}
