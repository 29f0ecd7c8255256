package io.evenjoin.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.storage.table.AtomicCopy;
import java.io.File;
import java.io.InputStream;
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

    /** To a commit, a name node that never adds a copy looks like one that keeps choosing a data node which takes none. */
    @Test
    void aFileIsWrittenAgainIfHdfsAddsNoCopy(@TempDir File scratch) throws Exception {
        Configuration hadoop = new Configuration();
        hadoop.set("dfs.namenode.redundancy.interval.seconds", "1h");
        hadoop.set("dfs.namenode.redundancy.considerLoad", "false");
        hadoop.setInt(ReplicaCheck.SPREAD_SETTING, 3);
        try (MiniDFSCluster cluster =
                new MiniDFSCluster.Builder(hadoop, scratch).numDataNodes(3).build()) {
            DistributedFileSystem hdfs = cluster.getFileSystem();
            Path file = new Path("/result/part");
            try (OutputStream onTwo = hdfs.create(file, (short) 2)) {
                onTwo.write(7);
            }
            hdfs.setReplication(file, (short) 3);

            new ReplicaCheck(hdfs, hadoop).awaitSpread(file.getParent());

            assertThat(hdfs.listStatus(file.getParent())).hasSize(1);
            assertThat(hdfs.getFileBlockLocations(file, 0, 1)[0].getHosts()).hasSize(3);
            try (InputStream bytes = hdfs.open(file)) {
                assertThat(bytes.readAllBytes()).containsExactly(7);
            }
        }
    }

    /** As in a cluster of five workers, whose write has reached only two. */
    @Test
    void aCommitAndACopyWaitForMoreReplicasThanAMinorityHas(@TempDir File scratch) throws Exception {
        Configuration hadoop = new Configuration();
        hadoop.set("dfs.heartbeat.interval", "1s");
        hadoop.set("dfs.namenode.redundancy.interval.seconds", "1s");
        hadoop.setInt(ReplicaCheck.SPREAD_SETTING, 3);
        try (MiniDFSCluster cluster =
                new MiniDFSCluster.Builder(hadoop, scratch).numDataNodes(2).build()) {
            DistributedFileSystem hdfs = cluster.getFileSystem();
            hadoop.setInt("dfs.replication", 3);
            Path file = new Path("/result/part");
            try (OutputStream onBoth = hdfs.create(file, (short) 3)) {
                onBoth.write(1);
            }
            hadoop.setBoolean("fs.hdfs.impl.disable.cache", true);
            FutureTask<Long> copied = new FutureTask<>(new AtomicCopy(hadoop, "/result", "/copy")::run);
            new Thread(copied).start();

            assertThatThrownBy(() -> new ReplicaCheck(hdfs, hadoop, 0, Duration.ofSeconds(2)).ensure(file.getParent()))
                    .hasMessageContaining("must be on 3 data nodes");
            assertThat(hdfs.exists(new Path("/copy"))).isFalse();
            try (OutputStream asTheUserAsked = hdfs.create(new Path("/fewer/part"), (short) 2)) {
                asTheUserAsked.write(1);
            }
            assertThat(new ReplicaCheck(hdfs, hadoop, 0, Duration.ofSeconds(2)).ensure(new Path("/fewer")))
                    .hasSize(1);

            cluster.startDataNodes(hadoop, 1, true, null, null);
            assertThat(new ReplicaCheck(hdfs, hadoop).ensure(file.getParent())).hasSize(1);
            assertThat(hdfs.getFileBlockLocations(file, 0, 1)[0].getHosts()).hasSize(3);
            assertThat(copied.get()).isEqualTo(1);
            assertThat(hdfs.getFileBlockLocations(new Path("/copy/part"), 0, 1)[0].getHosts())
                    .hasSize(3);
        }
    }
}
