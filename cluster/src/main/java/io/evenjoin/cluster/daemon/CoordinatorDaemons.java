package io.evenjoin.cluster.daemon;

import static io.evenjoin.cluster.layout.DaemonKind.FAILOVER;
import static io.evenjoin.cluster.layout.DaemonKind.JOURNAL_NODE;
import static io.evenjoin.cluster.layout.DaemonKind.MASTER;
import static io.evenjoin.cluster.layout.DaemonKind.NAME_NODE;
import static io.evenjoin.cluster.layout.DaemonKind.ZOOKEEPER;

import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.ClusterSettings;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Port;
import io.evenjoin.cluster.shim.DurableRecovery;
import io.evenjoin.cluster.shim.EvictingMaster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Configures and starts a coordinator's daemons: master and name node, and with standbys also
 * ZooKeeper, a journal node and a failover controller.
 */
public final class CoordinatorDaemons {
    public static final String NAME_NODE_CLASS = "org.apache.hadoop.hdfs.server.namenode.NameNode";

    /** By name, since this process lacks the class that they extend. */
    private static final String SOLE_NAME_NODE_CLASS = "io.evenjoin.cluster.daemon.SoleNameNode";

    private static final String STANDBY_NAME_NODE_CLASS = "io.evenjoin.cluster.daemon.StandbyNameNode";

    /** {@code maxSessionTimeout} also bounds how long an unresponsive master stays active. */
    private static final String ZOOKEEPER_SETTINGS = """
            tickTime=1000
            initLimit=10
            syncLimit=4
            maxSessionTimeout=8000
            maxClientCnxns=0
            admin.enableServer=false
            preAllocSize=256
            autopurge.purgeInterval=1
            """;

    private final Node node;
    private final Cluster cluster;
    private final NodeFolder folder;
    private final NodeJvms jvms;

    public CoordinatorDaemons(Node node, NodeFolder folder) {
        this.node = node;
        this.cluster = node.cluster();
        this.folder = folder;
        this.jvms = new NodeJvms(node, folder);
    }

    /** @param afterNameNode runs whenever the name node has ended, before it is started again */
    public List<Daemon> configure(Runnable afterNameNode) throws IOException {
        jvms.writeHdfsSettings(hdfsSettings());
        return List.of(
                        new Daemon(MASTER, this::startMaster),
                        new Daemon(NAME_NODE, this::startNameNode, process -> {
                            process.waitFor();
                            afterNameNode.run();
                        }),
                        new Daemon(ZOOKEEPER, this::startZooKeeper),
                        new Daemon(JOURNAL_NODE, this::startJournalNode),
                        new Daemon(FAILOVER, this::startFailover))
                .stream()
                .filter(daemon -> node.daemons().contains(daemon.kind()))
                .toList();
    }

    private Map<String, String> hdfsSettings() {
        Map<String, String> settings = new HashMap<>();
        settings.put("dfs.namenode.name.dir", folder.store(NAME_NODE).toUri().toString());
        if (cluster.hasStandbys()) {
            String journal = cluster.coordinatorsAt(Port.JOURNAL_NODE, ";") + "/" + Cluster.NAME_SERVICE;
            settings.put("dfs.namenode.shared.edits.dir", "qjournal://" + journal);
            settings.put("dfs.ha.namenode.id", ClusterSettings.nameNodeId(node.coordinatorIndex()));
            settings.put("dfs.ha.zkfc.port", port(Port.FAILOVER));
            settings.put("ha.zookeeper.quorum", zooKeeper());
            settings.put("dfs.journalnode.edits.dir", folder.store(JOURNAL_NODE).toString());
            settings.put("dfs.journalnode.rpc-address", node.address(Port.JOURNAL_NODE));
            settings.put("dfs.journalnode.https-address", node.address(Port.JOURNAL_NODE_WEB));
        }
        return settings;
    }

    private Process startMaster() throws IOException {
        DaemonJvm jvm = jvms.spark(MASTER).withOptions("-Xmx1g");
        if (cluster.hasStandbys()) {
            jvm.withProperty("spark.deploy.recoveryMode", "ZOOKEEPER")
                    .withProperty("spark.deploy.zookeeper.url", zooKeeper());
        } else {
            jvm.withProperty("spark.deploy.recoveryMode", "CUSTOM")
                    .withProperty("spark.deploy.recoveryMode.factory", DurableRecovery.class.getName())
                    .withProperty("spark.deploy.recoveryDirectory", folder.store(MASTER));
        }
        return jvm.start(EvictingMaster.class.getName(), node.host(), port(Port.MASTER), port(Port.MASTER_WEB));
    }

    private Process startNameNode() throws IOException {
        return jvms.hdfs(NAME_NODE)
                .withOptions("-XX:MaxRAMPercentage=25")
                .start(cluster.hasStandbys() ? STANDBY_NAME_NODE_CLASS : SOLE_NAME_NODE_CLASS);
    }

    private Process startJournalNode() throws IOException {
        return jvms.hdfs(JOURNAL_NODE)
                .withOptions("-Xmx256m")
                .start("org.apache.hadoop.hdfs.qjournal.server.JournalNode");
    }

    private Process startFailover() throws IOException {
        return jvms.hdfs(FAILOVER).withOptions("-Xmx128m").start(FailoverController.class.getName(), zooKeeper());
    }

    private Process startZooKeeper() throws IOException {
        AtomicFiles.write(folder.store(ZOOKEEPER).resolve("myid"), node.coordinatorIndex() + "\n");
        StringBuilder settings = new StringBuilder(
                ZOOKEEPER_SETTINGS + ZooKeeperLogin.SERVER_SETTINGS + "dataDir=" + folder.store(ZOOKEEPER) + "\n");
        settings.append(
                "secureClientPortAddress=%s\nsecureClientPort=%s\n".formatted(node.host(), port(Port.ZOOKEEPER)));
        for (String host : cluster.coordinators()) {
            settings.append("server.%d=%s:%s\n"
                    .formatted(
                            cluster.coordinators().indexOf(host),
                            cluster.address(host, Port.ZOOKEEPER_QUORUM),
                            port(Port.ZOOKEEPER_ELECTION)));
        }
        Path file = jvms.writeConf("zoo.cfg", settings.toString());
        // ZooKeeper does not fsync its first snapshot. If a power loss has destroyed it, the log
        // alone is complete.
        return jvms.plain(ZOOKEEPER)
                .withProperty("zookeeper.snapshot.trust.empty", true)
                .withOptions("-Xmx256m")
                .start("org.apache.zookeeper.server.quorum.QuorumPeerMain", file.toString());
    }

    private String zooKeeper() {
        return cluster.coordinatorsAt(Port.ZOOKEEPER, ",");
    }

    private String port(Port port) {
        return Integer.toString(cluster.port(port));
    }
}
