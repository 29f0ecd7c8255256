package io.evenjoin.cluster.layout;

/** Every port of a cluster, in order from its first. Nodes differ by address, so all use the same ports. */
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
    DATA_NODE_LOCAL_WEB;

    /** Executors and clients, of which a machine may have several, take the first free ports from this offset on. */
    static final int FIRST_SHARED = 20;

    static final int COUNT = 200;
}
