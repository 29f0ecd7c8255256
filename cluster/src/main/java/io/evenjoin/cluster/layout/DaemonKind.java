package io.evenjoin.cluster.layout;

import java.util.List;
import java.util.Locale;

/** The daemons of Spark, HDFS and ZooKeeper, each with a port that shows whether it is up. */
public enum DaemonKind {
    MASTER(Port.MASTER_WEB),
    NAME_NODE(Port.NAME_NODE),
    ZOOKEEPER(Port.ZOOKEEPER),
    JOURNAL_NODE(Port.JOURNAL_NODE),
    FAILOVER(Port.FAILOVER),
    WORKER(Port.WORKER_WEB),
    DATA_NODE(Port.DATA_NODE_CALLS);

    static final List<DaemonKind> OF_SINGLE_COORDINATOR = List.of(MASTER, NAME_NODE);
    static final List<DaemonKind> OF_REPLICATED_COORDINATOR =
            List.of(MASTER, NAME_NODE, ZOOKEEPER, JOURNAL_NODE, FAILOVER);
    static final List<DaemonKind> OF_WORKER = List.of(WORKER, DATA_NODE);

    private final Port port;

    DaemonKind(Port port) {
        this.port = port;
    }

    public Port port() {
        return port;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
