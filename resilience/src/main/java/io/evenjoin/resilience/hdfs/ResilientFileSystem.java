package io.evenjoin.resilience.hdfs;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.HAUtilClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;

/** HDFS with {@link DataNodeExclusion}, {@link OpenPipelines} and {@link ActiveNameNodeProvider}. Name it in {@code fs.hdfs.impl}. */
public final class ResilientFileSystem extends DistributedFileSystem {
    private static final Map<ResilientFileSystem, OpenPipelines> OPEN = new ConcurrentHashMap<>();

    /** Keeps this process's reads and writes away from these IP addresses, the writes that have begun too. Call it every second or so. */
    public static void avoid(Set<String> addresses) throws IOException {
        DataNodeExclusion.avoid(addresses);
        for (ResilientFileSystem hdfs : OPEN.keySet()) {
            hdfs.leave(DataNodeExclusion::isAvoided);
        }
    }

    void leave(Predicate<DatanodeInfo> failed) throws IOException {
        try {
            OpenPipelines pipelines = OPEN.get(this);
            if (pipelines != null) {
                pipelines.remove(failed);
            }
        } catch (ReflectiveOperationException | IllegalArgumentException anotherHadoop) {
            LOG.warn("Open files will wait for unreachable data nodes", anotherHadoop);
            OPEN.remove(this);
        }
    }

    @Override
    public void close() throws IOException {
        OPEN.remove(this);
        super.close();
    }

    /** The client has no hook for its calls to the name node, so its stub is replaced with a dynamic proxy. */
    @Override
    public void initialize(URI uri, Configuration conf) throws IOException {
        super.initialize(uri, adaptedToStandbys(uri, conf));
        try {
            OpenPipelines pipelines = new OpenPipelines(getClient());
            Field nameNode = DFSClient.class.getDeclaredField("namenode");
            nameNode.setAccessible(true);
            nameNode.set(
                    getClient(),
                    Proxy.newProxyInstance(
                            ClientProtocol.class.getClassLoader(),
                            new Class<?>[] {ClientProtocol.class, Closeable.class},
                            new DataNodeExclusion(getClient().getNamenode(), pipelines::offered)));
            OPEN.put(this, pipelines);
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
