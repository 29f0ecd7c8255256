package io.evenjoin.cluster.layout;

import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;

import io.evenjoin.core.error.EvenJoinException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;

/** One machine's place in a cluster. */
public record Node(Role role, String host, Cluster cluster) {
    public String address(Port port) {
        return cluster.address(host, port);
    }

    public List<DaemonKind> daemons() {
        return switch (role) {
            case COORDINATOR ->
                cluster.hasStandbys() ? DaemonKind.OF_REPLICATED_COORDINATOR : DaemonKind.OF_SINGLE_COORDINATOR;
            case WORKER -> DaemonKind.OF_WORKER;
            case CLIENT -> List.of();
        };
    }

    public int coordinatorIndex() {
        return cluster.coordinators().indexOf(host);
    }

    public boolean isOnLoopback() {
        try {
            return InetAddress.getByName(host).isLoopbackAddress();
        } catch (UnknownHostException failure) {
            throw new EvenJoinException(
                    BAD_OPTION, "The host '" + host + "' is unknown.", "Give this machine's address as --host.");
        }
    }
}
