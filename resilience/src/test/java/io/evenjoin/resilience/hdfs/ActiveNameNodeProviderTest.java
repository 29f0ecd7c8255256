package io.evenjoin.resilience.hdfs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.MiniDFSNNTopology;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ActiveNameNodeProviderTest {
    @AutoClose
    private static MiniDFSCluster cluster;

    /** On a busy machine this takes over a minute, none of it in our code. */
    @BeforeAll
    static void startNameNodes(@TempDir File scratch) throws IOException {
        cluster = new MiniDFSCluster.Builder(new Configuration(), scratch)
                .nnTopology(MiniDFSNNTopology.simpleHATopology())
                .numDataNodes(0)
                .build();
    }

    /** The frozen one comes first, and no call to it ever times out. */
    @Test
    @Timeout(30)
    void aFrozenNameNodeHoldsUpNeitherANewClientNorAFailover() throws Exception {
        try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            cluster.transitionToActive(1);
            try (FileSystem hdfs =
                    clientOf(frozen.getLocalPort(), cluster.getNameNodePort(0), cluster.getNameNodePort(1))) {
                assertThat(hdfs.mkdirs(new Path("/before"))).isTrue();

                cluster.transitionToStandby(1);
                CompletableFuture<Void> takeover = CompletableFuture.runAsync(
                        ActiveNameNodeProviderTest::activate, CompletableFuture.delayedExecutor(1500, MILLISECONDS));
                assertThat(hdfs.exists(new Path("/before"))).isTrue();
                takeover.join();
            }
        }
    }

    private static void activate() {
        try {
            cluster.transitionToActive(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FileSystem clientOf(int... ports) throws IOException {
        Configuration client = new Configuration();
        client.set("fs.hdfs.impl", ResilientFileSystem.class.getName());
        client.set("dfs.nameservices", "three");
        client.set("dfs.ha.namenodes.three", "0,1,2");
        for (int i = 0; i < ports.length; i++) {
            client.set("dfs.namenode.rpc-address.three." + i, "127.0.0.1:" + ports[i]);
        }
        client.set("dfs.client.failover.proxy.provider.three", ConfiguredFailoverProxyProvider.class.getName());
        client.setBoolean("dfs.client.failover.random.order", false);
        client.setInt("dfs.client.failover.sleep.max.millis", 100);
        client.setInt("ipc.client.rpc-timeout.ms", 0);
        return FileSystem.newInstance(URI.create("hdfs://three"), client);
    }
}
