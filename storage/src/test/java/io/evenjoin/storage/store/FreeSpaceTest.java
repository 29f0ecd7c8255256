package io.evenjoin.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.MiniDFSCluster.DataNodeProperties;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FreeSpaceTest {
    @Test
    void waitsForTheDataNodesOfARestartedNameNode(@TempDir File scratch) throws Exception {
        Configuration hadoop = new Configuration();
        hadoop.set("dfs.heartbeat.interval", "1s");
        hadoop.setBoolean("dfs.client.retry.policy.enabled", true);
        hadoop.set("dfs.client.retry.policy.spec", "100,5");
        try (MiniDFSCluster cluster =
                new MiniDFSCluster.Builder(hadoop, scratch).numDataNodes(2).build()) {
            try (OutputStream onBoth = cluster.getFileSystem().create(new Path("/input"), (short) 2)) {
                onBoth.write(1);
            }
            Store store = Store.at(cluster.getURI().resolve("/"), () -> hadoop);
            long wantedBytes = store.freeBytes(0) / 4 * 3;
            assertThat(store.freeBytes(2 * wantedBytes)).isLessThan(2 * wantedBytes);

            List<DataNodeProperties> away = List.of(cluster.stopDataNode(0), cluster.stopDataNode(0));
            cluster.restartNameNode(false);
            FutureTask<Long> free = new FutureTask<>(() -> store.freeBytes(wantedBytes));
            new Thread(free).start();
            for (DataNodeProperties dataNode : away) {
                assertThatThrownBy(() -> free.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
                assertThat(store.freeBytes(0)).isLessThan(wantedBytes);
                cluster.restartDataNode(dataNode);
            }

            assertThat(free.get()).isBetween(wantedBytes, 2 * wantedBytes);
        }
    }
}
