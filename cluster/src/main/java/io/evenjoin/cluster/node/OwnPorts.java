package io.evenjoin.cluster.node;

import io.evenjoin.cluster.layout.DaemonKind;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.Patience;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;

/** Says at once that a node cannot listen, instead of leaving its daemons to fail again and again. */
final class OwnPorts {
    /** The daemons of a node that was just killed take a moment to follow it. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private OwnPorts() {}

    static void awaitFree(Node node) {
        Patience patience = new Patience(PATIENCE);
        for (DaemonKind daemon : node.daemons()) {
            while (true) {
                try {
                    new ServerSocket(node.cluster().port(daemon.port()), 1, InetAddress.getByName(node.host())).close();
                    break;
                } catch (IOException failure) {
                    if (!patience.waitsLonger()) {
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
