package io.evenjoin.storage.detour;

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

/** HDFS with {@link Detours} and {@link ActiveNameNode}. Name it in {@code fs.hdfs.impl}. */
public final class DetouringFileSystem extends DistributedFileSystem {
    /** The client has no hook between it and the name node, so we take the name node's place. */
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
                            new Detours(getClient().getNamenode())));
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
            changed.set(finder, ActiveNameNode.class.getName());
        }
        return changed;
    }
}
