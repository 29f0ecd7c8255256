package io.evenjoin.resilience.hdfs;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.HAUtilClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;

/** HDFS with {@link DataNodeExclusion} and {@link ActiveNameNodeProvider}. Name it in {@code fs.hdfs.impl}. */
public final class ResilientFileSystem extends DistributedFileSystem {
    /** The client has no hook for its calls to the name node, so its stub is replaced with a dynamic proxy. */
    @Override
    public void initialize(URI uri, Configuration conf) throws IOException {
        super.initialize(uri, adaptedToStandbys(uri, conf));
        try {
            Field nameNode = DFSClient.class.getDeclaredField("namenode");
            nameNode.setAccessible(true);
            nameNode.set(
                    getClient(),
                    Proxy.newProxyInstance(
                            ClientProtocol.class.getClassLoader(),
                            new Class<?>[] {ClientProtocol.class, Closeable.class},
                            new DataNodeExclusion(getClient().getNamenode())));
        } catch (ReflectiveOperationException anotherHadoop) {
            LOG.warn("Reads and writes will not go around unreachable data nodes", anotherHadoop);
        }
    }

    private static Configuration adaptedToStandbys(URI uri, Configuration conf) {
        if (!HAUtilClient.isLogicalUri(conf, uri)) {
            return conf;
        }
        Configuration changed = new Configuration(conf);
        // Waiting for a name node to come back would only delay the turn to its standby.
        changed.setBoolean("dfs.client.retry.policy.enabled", false);
        String finder = "dfs.client.failover.proxy.provider." + uri.getHost();
        if (ConfiguredFailoverProxyProvider.class.getName().equals(conf.getTrimmed(finder))) {
            changed.set(finder, ActiveNameNodeProvider.class.getName());
        }
        return changed;
    }
}
