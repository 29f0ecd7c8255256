package io.evenjoin.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.MiniDFSCluster.DataNodeProperties;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ReplicaCheckTest {
    @Test
    void waitsForADataNodeThatHasMoreThanCanBeWrittenAgain(@TempDir File scratch) throws Exception {
        Configuration hadoop = new Configuration();
        hadoop.set("dfs.heartbeat.interval", "1s");
        try (MiniDFSCluster cluster =
                new MiniDFSCluster.Builder(hadoop, scratch).numDataNodes(2).build()) {
            DistributedFileSystem hdfs = cluster.getFileSystem();
            Path file = new Path("/result/part");
            try (OutputStream onBoth = hdfs.create(file, (short) 2)) {
                onBoth.write(1);
            }
            DataNodeProperties away = cluster.stopDataNode(0);
            cluster.setDataNodeDead(away.getDatanode().getDatanodeId());
            for (Polling polling = new Polling(Duration.ofMinutes(1));
                    hdfs.getFileBlockLocations(file, 0, 1)[0].getHosts().length > 1; ) {
                assertThat(polling.pause()).isTrue();
            }

            FutureTask<List<FileStatus>> checked =
                    new FutureTask<>(() -> new ReplicaCheck(hdfs, hadoop, 0).ensure(file.getParent()));
            new Thread(checked).start();
            assertThatThrownBy(() -> checked.get(5, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            cluster.restartDataNode(away);

            assertThat(checked.get()).hasSize(1);
        }
    }
}
