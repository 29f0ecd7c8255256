package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.IfExists.KEEP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Polling;
import io.evenjoin.storage.store.ReplicaCheck;
import io.evenjoin.storage.store.Store;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.metrics.DataNodeMetrics;
import org.apache.hadoop.metrics2.lib.MutableCounterLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class HdfsCommitTest extends CommitContract {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int DATA_NODES = 3;

    private static MiniDFSCluster cluster;
    private static Configuration hadoop;

    @BeforeAll
    static void startHdfs(@TempDir File scratch) throws IOException {
        hadoop = new Configuration();
        hadoop.set("dfs.heartbeat.interval", "1s");
        hadoop.setInt("dfs.blocksize", BLOCK_BYTES);
        hadoop.setInt("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", 2);
        hadoop.setInt("dfs.client.block.write.locateFollowingBlock.retries", 15);
        hadoop.setBoolean("dfs.namenode.redundancy.considerLoad", false);
        cluster = new MiniDFSCluster.Builder(hadoop, scratch)
                .numDataNodes(DATA_NODES)
                .build();
        cluster.waitActive();
    }

    @AfterAll
    static void stopHdfs() {
        cluster.close();
    }

    @Override
    CommitFixture newFixture() {
        return new CommitFixture(hadoop, new Path(cluster.getURI() + "/" + UUID.randomUUID() + "/a b%20c"));
    }

    @ParameterizedTest
    @CsvSource({"APPEND, ANOTHER_LOAD", "DYNAMIC, MORE_KILLS", "WHOLE, IT_WAKES"})
    void aWriteUnderARunIdTakesEffectOnceWhereverItIsKilled(KilledRuns.Kind kind, KilledRuns.Meanwhile meanwhile)
            throws IOException {
        KilledRuns.check(kind, true, meanwhile, 5, this::newFixture);
    }

    @Test
    void forcesEveryBlockOnEveryDataNode() throws ReflectiveOperationException {
        int blocks = 4;
        try (FolderCommit commit = fixture.begin("big", KEEP)) {
            long before = syncs();
            fixture.write(commit, "a", "x".repeat(blocks * BLOCK_BYTES));

            // Once to count the pipeline, and once when the block is finished.
            assertThat(syncs() - before).isGreaterThanOrEqualTo(2L * blocks * DATA_NODES);
        }
    }

    @Test
    void aWriteFailsOnTooFewDataNodes() {
        Configuration demanding = new Configuration(hadoop);
        demanding.setInt(ReplicaCheck.SETTING, DATA_NODES + 1);
        CommitFixture small = new CommitFixture(demanding, fixture.root());

        assertFails(ErrorCode.TOO_FEW_MACHINES, "on 3 of the 4 data nodes", () -> small.run("first", KEEP));
    }

    /** A loss that the name node does not know of shows when the last replica is read. */
    @ParameterizedTest
    @ValueSource(ints = {DATA_NODES, DATA_NODES - 1})
    void commitsNothingIfAllReplicasWereLost(int reported) throws IOException {
        DistributedFileSystem hdfs = cluster.getFileSystem();
        try (FolderCommit commit = fixture.begin("first", KEEP)) {
            DataFile file = fixture.write(commit, "a", "first");
            LocatedBlock block = awaitReplicas(DATA_NODES, commit, file);
            cluster.corruptBlockOnDataNodes(block.getBlock());
            LocatedBlock bad = new LocatedBlock(block.getBlock(), Arrays.copyOf(block.getLocations(), reported));
            hdfs.getClient().reportBadBlocks(new LocatedBlock[] {bad});

            assertFails(
                    ErrorCode.TOO_FEW_MACHINES,
                    file.name(),
                    () -> commit.publish(List.of(file), CommitFixture.report(1), step -> {}));
        }
        assertThat(fixture.names()).isEmpty();
    }

    @Test
    void rewritesAFileThatHasOnlyOneReplicaLeft() throws IOException {
        DistributedFileSystem hdfs = cluster.getFileSystem();
        try (FolderCommit commit = fixture.begin("first", KEEP)) {
            List<DataFile> files = List.of(fixture.write(commit, "a", "first"), fixture.write(commit, "b", "first"));
            LocatedBlock block = awaitReplicas(DATA_NODES, commit, files.get(0));

            hdfs.setReplication(
                    new Path(
                            fixture.root(),
                            commit.staging().folder() + "/" + files.get(0).name()),
                    (short) 1);
            awaitReplicas(1, commit, files.get(0));
            commit.publish(files, CommitFixture.report(2), step -> {});

            assertThat(firstBlock("out", files.get(0)).getBlock()).isNotEqualTo(block.getBlock());
        }
        assertThat(fixture.read()).isEqualTo("first");
    }

    /** The holder's client is gone and a process with its id runs, as in a container that has restarted. */
    @Test
    void aLeaseExpiresAlthoughAnotherProcessHasItsHoldersId() throws Exception {
        DistributedFileSystem hdfs = cluster.getFileSystem();
        Store store = Store.at(hdfs.getUri().resolve("/"), hdfs::getConf);
        Path lease = new Path(fixture.root(), "lease");
        Path own = lease.suffix("-own");
        hdfs.mkdirs(lease.getParent());
        store.lease(own.toUri().getPath()).close();
        String holder = new String(hdfs.getXAttr(own, "user.evenjoin.holder"), UTF_8);
        cluster.getNewFileSystemInstance(0).create(lease);
        hdfs.setXAttr(
                lease,
                "user.evenjoin.holder",
                holder.replaceFirst("^[0-9]+", "1").getBytes(UTF_8));
        cluster.setLeasePeriod(-1, Long.MAX_VALUE);
        try {
            assertThat(store.deleteIfExpired(lease.toUri().getPath())).isTrue();
        } finally {
            cluster.setLeasePeriod(60_000, Long.MAX_VALUE);
        }
    }

    @Test
    void aLeaseEndsAlthoughTheNameNodeCouldNotCloseIt() throws Exception {
        DistributedFileSystem hdfs = cluster.getFileSystem();
        Store store = Store.at(hdfs.getUri().resolve("/"), hdfs::getConf);
        String lease = "/" + UUID.randomUUID();
        Closeable held = store.lease(lease);

        hdfs.getClient().setSafeMode(SafeModeAction.SAFEMODE_ENTER, false);
        try {
            assertThatThrownBy(held::close).isInstanceOf(IOException.class);
        } finally {
            hdfs.getClient().setSafeMode(SafeModeAction.SAFEMODE_LEAVE, false);
        }

        Polling polling = new Polling(Duration.ofMinutes(1));
        while (!store.deleteIfExpired(lease)) {
            assertThat(polling.pause()).isTrue();
        }
    }

    @Test
    void aLeaseFromAnotherMachineHoldsUntilItExpires() throws IOException {
        Path lease = new Path(fixture.root(), "lease");
        DistributedFileSystem hdfs = cluster.getFileSystem();
        cluster.getNewFileSystemInstance(0).create(lease);

        assertThat(Store.at(hdfs.getUri().resolve("/"), hdfs::getConf)
                        .deleteIfExpired(lease.toUri().getPath()))
                .isFalse();
        cluster.setLeasePeriod(-1, Long.MAX_VALUE);
        try {
            assertThat(Store.at(hdfs.getUri().resolve("/"), hdfs::getConf)
                            .deleteIfExpired(lease.toUri().getPath()))
                    .isTrue();
        } finally {
            cluster.setLeasePeriod(60_000, Long.MAX_VALUE);
        }
    }

    /** A file is closed once one data node has reported its block. The others' reports may come later. */
    private LocatedBlock awaitReplicas(int count, FolderCommit commit, DataFile file) throws IOException {
        for (Polling polling = new Polling(Duration.ofMinutes(1)); ; ) {
            LocatedBlock block = firstBlock(commit.staging().folder(), file);
            if (block.getLocations().length == count) {
                return block;
            }
            assertThat(polling.pause()).isTrue();
        }
    }

    private LocatedBlock firstBlock(String folder, DataFile file) throws IOException {
        String path =
                new Path(fixture.root(), folder + "/" + file.name()).toUri().getPath();
        return cluster.getFileSystem().getClient().getLocatedBlocks(path, 0).get(0);
    }

    private static long syncs() throws ReflectiveOperationException {
        // Hadoop's published metrics lag by ten seconds.
        Field counter = DataNodeMetrics.class.getDeclaredField("fsyncCount");
        counter.setAccessible(true);
        long syncs = 0;
        for (DataNode node : cluster.getDataNodes()) {
            syncs += ((MutableCounterLong) counter.get(node.getMetrics())).value();
        }
        return syncs;
    }
}
