package io.evenjoin.cluster.node;

import io.evenjoin.cluster.layout.DaemonKind;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.PollTimer;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;

/**
 * Fails early if a node's ports are taken, instead of leaving its daemons to fail again and again.
 */
final class PortCheck {
    /** The daemons of a node that was just killed hold their ports a moment longer. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private PortCheck() {}

    static void awaitFree(Node node) {
        PollTimer timer = new PollTimer(TIMEOUT);
        for (DaemonKind daemon : node.daemons()) {
            while (true) {
                try {
                    new ServerSocket(node.cluster().port(daemon.port()), 1, InetAddress.getByName(node.host())).close();
                    break;
                } catch (IOException failure) {
                    if (!timer.pauseUnlessExpired()) {
                        throw new EvenJoinException(
                                ErrorCode.BAD_OPTION,
                                "The " + daemon + " cannot listen on " + node.address(daemon.port()) + ": "
                                        + failure.getMessage() + ".",
                                "Check --host, stop what listens there, or choose another --port.");
                    }
                }
            }
        }
    }
}
