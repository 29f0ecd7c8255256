package io.evenjoin.cluster.layout;

import java.time.Instant;

/**
 * The ports of a cluster, as offsets from its first port. Nodes differ by address, so all use the
 * same ports.
 */
public enum Port {
    MASTER,
    MASTER_WEB,
    NAME_NODE,
    NAME_NODE_WEB,
    JOURNAL_NODE,
    JOURNAL_NODE_WEB,
    FAILOVER,
    ZOOKEEPER,
    ZOOKEEPER_QUORUM,
    ZOOKEEPER_ELECTION,
    CATCH_UP,
    WORKER,
    WORKER_WEB,
    DATA_NODE,
    DATA_NODE_CALLS,
    DATA_NODE_WEB,
    DATA_NODE_LOCAL_WEB,
    COORDINATOR_KDC,
    WORKER_KDC;

    /**
     * Executors and drivers, of which a machine may have several, take the first free ports from
     * this offset on.
     */
    static final int FIRST_SHARED = 20;

    static final int COUNT = 200;

    private static final int FIRST_DRIVER = 80;
    private static final int DRIVER_PORTS = 100;

    /** The scheme of a port that speaks HTTP. */
    public String scheme() {
        return this == NAME_NODE_WEB || this == JOURNAL_NODE_WEB || this == DATA_NODE_WEB ? "https" : "http";
    }

    /**
     * The offset at which a driver that starts now looks for a free port. It changes every two seconds, because the
     * master knows an application by its driver's address: when a connection of an earlier driver on the same port
     * closes late, as after a network cut, the master drops the new application without telling it.
     */
    static int ofDriver(Instant start) {
        return FIRST_DRIVER + Math.floorMod(start.getEpochSecond() / 2, DRIVER_PORTS);
    }
}
