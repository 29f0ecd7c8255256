package io.evenjoin.cluster.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.core.KnownBug;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.ha.HAServiceProtocol.RequestSource;
import org.apache.hadoop.ha.HAServiceProtocol.StateChangeRequestInfo;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.server.blockmanagement.NumberReplicas;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Our name nodes with real data nodes, all in this process. */
@Tag("slow")
class NameNodeCrashTest {
    private static final org.apache.hadoop.fs.Path ROOT = new org.apache.hadoop.fs.Path("/");
    private static final int FILES = 4;

    /** Below the ports that the kernel hands out, so that no other socket gets it while the name node is down. */
    private static final int PORT = 9700;

    private final Configuration conf = new HdfsConfiguration();
    private final List<DataNode> dataNodes = new ArrayList<>();
    private String address;
    private NameNode nameNode;
    private DistributedFileSystem hdfs;

    @TempDir
    private Path folder;

    @BeforeEach
    void configure() {
        address = LocalCluster.subnetFor(folder) + ".1:" + PORT;
        DefaultMetricsSystem.setMiniClusterMode(true);
        conf.set("fs.defaultFS", "hdfs://" + address);
        conf.set("dfs.namenode.name.dir", folder.resolve("store/name").toUri().toString());
        conf.set("dfs.heartbeat.interval", "1s");
        // No client keeps a connection to a name node that has stopped.
        conf.set("ipc.client.connection.maxidletime", "0");
        conf.set("dfs.replication", "2");
        conf.set("dfs.namenode.replication.min", "2");
        conf.set("dfs.namenode.safemode.replication.min", "1");
        conf.set("dfs.namenode.safemode.min.datanodes", "1");
        conf.set("dfs.namenode.safemode.extension", "0");
        conf.set("dfs.namenode.redundancy.considerLoad", "false");
        for (String port : List.of("namenode.http-", "datanode.", "datanode.ipc.", "datanode.http.")) {
            conf.set("dfs." + port + "address", "127.0.0.1:0");
        }
        conf.set("dfs.datanode.hostname", "127.0.0.1");
    }

    @AfterEach
    void stop() throws IOException {
        hdfs.close();
        dataNodes.forEach(DataNode::shutdown);
        nameNode.stop();
    }

    /** The store is copied while its last segment is open, which is how a crash leaves it. */
    @Test
    void blocksThatAreReportedBeforeTheJournalIsReadEndSafeMode() throws Exception {
        configureAStandbyThatNeverStarts();
        NameNode.format(new Configuration(conf));
        nameNode = new StandbyNameNode(new Configuration(conf));
        activate();
        startDataNodes();
        for (int file = 0; file < FILES; file++) {
            write("file" + file);
        }
        backUp();
        restore();
        // The first data node would end safe mode while the name node knows of no block.
        conf.set("dfs.namenode.safemode.min.datanodes", "3");

        nameNode = new StandbyNameNode(new Configuration(conf));
        eventually(() -> nameNode.getNamesystem().getPendingDataNodeMessageCount() >= 2 * FILES);
        activate();

        assertThat(nameNode.getNamesystem().getSafemode()).contains("blocks " + FILES + " has reached the threshold");
        startDataNode();
        eventually(() -> !nameNode.isInSafeMode());
        assertThatThrownBy(() -> hdfs.create(new org.apache.hadoop.fs.Path("/single"), (short) 1))
                .hasMessageContaining("minimum of 2");
    }

    /** A data node may still have the forgotten block, which would pass for a copy of the new one. */
    @Test
    void aStoreFromABackupGivesNoBlockIdAgain() throws Exception {
        configureAStandbyThatNeverStarts();
        NameNode.format(new Configuration(conf));
        backUp();
        nameNode = new StandbyNameNode(new Configuration(conf));
        activate();
        startDataNodes();
        write("forgotten");
        long forgotten = lastBlockId();
        restore();

        nameNode = new StandbyNameNode(new Configuration(conf));
        activate();
        long skipped = lastBlockId();
        assertThat(Math.abs(skipped - forgotten)).isGreaterThan(100);

        // Its peers must learn of the skip, or one of theirs could lie behind it, and it could not follow them.
        nameNode.stop();
        nameNode = new StandbyNameNode(new Configuration(conf));
        eventually(() -> lastBlockId() == skipped);
    }

    /** Such a block would be foreign after a crash. */
    @Test
    void aTruncateInASnapshotMakesNoBlockBeforeItsIdIsOnDisk() throws Exception {
        NameNode.format(new Configuration(conf));
        nameNode = new SoleNameNode(new Configuration(conf));
        startDataNodes();
        org.apache.hadoop.fs.Path file = write("file");
        hdfs.allowSnapshot(ROOT);
        hdfs.createSnapshot(ROOT);
        FutureTask<Boolean> truncate = new FutureTask<>(() -> hdfs.truncate(file, 1));

        setDiskHangs(true);
        try {
            new Thread(truncate).start();
            eventually(() -> nameNode.getNamesystem().getBlocksTotal() == 2);
            // A data node is told at its next heartbeat.
            await().during(Duration.ofSeconds(4)).atMost(Duration.ofSeconds(20)).until(() -> replicas() == 2);
        } finally {
            setDiskHangs(false);
        }

        eventually(() -> hdfs.isFileClosed(file));
        assertThat(replicas()).isEqualTo(4);
    }

    @Test
    void aHalfWrittenCopyIsReplacedAlthoughEveryDataNodeHasOne() throws IOException {
        damageOneOf(3);

        eventually(() -> {
            DamagedCopies.delete(nameNode);
            return soundCopies() == 3;
        });
    }

    @Test
    @KnownBug("damaged-copy")
    void alsoIfOnlyOneSoundCopyIsLeft() throws IOException {
        damageOneOf(2);
        eventually(() -> countCopies().corruptReplicas() == 1);

        DamagedCopies.delete(nameNode);

        assertThat(countCopies().corruptReplicas()).isZero();
    }

    private void damageOneOf(int copies) throws IOException {
        conf.setInt("dfs.replication", copies);
        conf.set("dfs.namenode.redundancy.interval.seconds", "1s");
        conf.set("dfs.namenode.reconstruction.pending.timeout-sec", "2");
        NameNode.format(conf);
        nameNode = new SoleNameNode(conf);
        startDataNodes();
        while (dataNodes.size() < copies) {
            startDataNode();
        }
        write("file");
        eventually(() -> soundCopies() == copies);
        dataNodes.remove(copies - 1).shutdown();
        for (File file :
                FileUtils.listFiles(folder.resolve("data/" + (copies - 1)).toFile(), null, true)) {
            if (file.getName().startsWith("blk_")) {
                Files.move(file.toPath(), Path.of(file.getPath().replaceAll("/finalized/.*/", "/rbw/")));
            } else if (file.getName().equals("replicas")) {
                Files.delete(file.toPath()); // Only an orderly stop leaves this list.
            }
        }

        startDataNode();
        eventually(() -> soundCopies() == copies - 1);
    }

    private int soundCopies() throws IOException {
        return countCopies().liveReplicas();
    }

    private NumberReplicas countCopies() throws IOException {
        FSNamesystem names = nameNode.getNamesystem();
        Block block =
                hdfs.getClient().getLocatedBlocks("/file", 0).get(0).getBlock().getLocalBlock();
        names.readLock(RwLockMode.GLOBAL);
        try {
            return names.getBlockManager().countNodes(names.getBlockManager().getStoredBlock(block));
        } finally {
            names.readUnlock(RwLockMode.GLOBAL, "test");
        }
    }

    private void configureAStandbyThatNeverStarts() {
        conf.set("dfs.nameservices", "both");
        conf.set("dfs.ha.namenodes.both", "own,other");
        conf.set("dfs.ha.namenode.id", "own");
        conf.set("dfs.namenode.rpc-address.both.own", address);
        conf.set("dfs.namenode.http-address.both.own", "127.0.0.1:0");
        conf.set("dfs.namenode.rpc-address.both.other", "127.0.0.1:1");
        conf.set("dfs.namenode.http-address.both.other", "127.0.0.1:2");
        conf.set(
                "dfs.namenode.shared.edits.dir",
                folder.resolve("store/journal").toUri().toString());
        conf.set("dfs.ha.log-roll.period", "-1");
    }

    private void backUp() throws IOException {
        FileUtils.copyDirectory(
                folder.resolve("store").toFile(), folder.resolve("backup").toFile());
    }

    private void restore() throws IOException {
        nameNode.stop();
        FileUtils.deleteDirectory(folder.resolve("store").toFile());
        Files.move(folder.resolve("backup"), folder.resolve("store"));
    }

    private long lastBlockId() {
        return nameNode.getNamesystem().getBlockManager().getBlockIdManager().getLastAllocatedContiguousBlockId();
    }

    private void activate() throws IOException {
        nameNode.getRpcServer().transitionToActive(new StateChangeRequestInfo(RequestSource.REQUEST_BY_USER));
    }

    private void startDataNodes() throws IOException {
        hdfs = (DistributedFileSystem) FileSystem.newInstance(URI.create("hdfs://" + address), conf);
        startDataNode();
        startDataNode();
        eventually(() -> !nameNode.isInSafeMode()
                && Stream.of(hdfs.getDataNodeStats())
                                .filter(node -> node.getCapacity() > 0)
                                .count()
                        == 2);
    }

    private void startDataNode() throws IOException {
        Configuration own = new Configuration(conf);
        own.set(
                "dfs.datanode.data.dir",
                folder.resolve("data/" + dataNodes.size()).toUri().toString());
        dataNodes.add(DataNode.createDataNode(null, own));
    }

    private org.apache.hadoop.fs.Path write(String name) throws IOException {
        org.apache.hadoop.fs.Path file = new org.apache.hadoop.fs.Path(ROOT, name);
        try (OutputStream bytes = hdfs.create(file)) {
            bytes.write(new byte[10]);
        }
        return file;
    }

    /** Every sync of the log waits for the one that seems to be under way. */
    private void setDiskHangs(boolean hangs) throws IllegalAccessException {
        FieldUtils.writeField(nameNode.getNamesystem().getEditLog(), "isSyncRunning", hangs, /* forceAccess= */ true);
    }

    private long replicas() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("data"))) {
            return files.filter(file -> file.getFileName().toString().matches("blk_\\d+"))
                    .count();
        }
    }

    private static void eventually(Callable<Boolean> condition) {
        await().atMost(Duration.ofMinutes(2)).until(condition);
    }
}
