package io.evenjoin.cluster.daemon;

import io.evenjoin.cluster.layout.Cluster;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryForever;

/** Runs HDFS's failover controller, after creating the znode without which it will not start. */
public final class FailoverController {
    private static final int RETRY_MILLIS = 500;

    private FailoverController() {}

    /** The argument is ZooKeeper's connect string. */
    public static void main(String[] args) throws Exception {
        try (CuratorFramework zooKeeper = CuratorFrameworkFactory.builder()
                .connectString(args[0])
                .ensembleTracker(false)
                .retryPolicy(new RetryForever(RETRY_MILLIS))
                .build()) {
            zooKeeper.start();
            zooKeeper.checkExists().creatingParentsIfNeeded().forPath("/hadoop-ha/" + Cluster.NAME_SERVICE + "/any");
        }
        DaemonMain.run("org.apache.hadoop.hdfs.tools.DFSZKFailoverController");
    }
}
