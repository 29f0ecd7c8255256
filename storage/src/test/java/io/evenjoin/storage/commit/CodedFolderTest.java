package io.evenjoin.storage.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.storage.store.ErasureCoding;
import io.evenjoin.storage.store.ReplicaCheck;
import io.evenjoin.storage.store.Store;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write into an erasure-coded folder, and the room that replicas take. */
@Tag("slow")
class CodedFolderTest {
    private static final String POLICY = "XOR-2-1-1024k";

    @AutoClose
    private static MiniDFSCluster cluster;

    private static DistributedFileSystem hdfs;
    private final Configuration hadoop = new Configuration();

    @BeforeAll
    static void startHdfs(@TempDir File scratch) throws IOException {
        Configuration site = new Configuration();
        site.setBoolean("dfs.namenode.redundancy.considerLoad", false);
        cluster = new MiniDFSCluster.Builder(site, scratch).numDataNodes(3).build();
        cluster.waitActive();
        hdfs = cluster.getFileSystem();
        hdfs.enableErasureCodingPolicy(POLICY);
        hdfs.mkdirs(new Path("/coded"));
        hdfs.setErasureCodingPolicy(new Path("/coded"), POLICY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResultFollowsThePolicyOrThereIsAWarning(boolean follows) throws IOException {
        hadoop.setBoolean(ErasureCoding.SETTING, follows);
        Path out = new Path(cluster.getURI() + "/coded/" + follows);

        WriteProtectionTest.commit(FolderOutput.of(hadoop, out.toString()).asInSpark());

        assertThat(hdfs.listStatus(new Path(out, "day=1")))
                .extracting(FileStatus::isErasureCoded)
                .containsExactly(follows);
        assertThat(hdfs.getFileStatus(new Path(out, Manifest.FILE_NAME)).isErasureCoded())
                .isFalse();
        assertThat(ErasureCoding.warningFor(out, hadoop).isEmpty()).isEqualTo(follows);
    }

    /** Its three parts survive one loss, as two replicas do. */
    @Test
    void theStripesOfAFileAreNotCountedAsCopies() throws IOException {
        try (OutputStream file = hdfs.create(new Path("/coded/stripes/file"))) {
            file.write(new byte[2 << 20]);
        }
        hadoop.setInt(ReplicaCheck.SETTING, 3);

        storeAt("/coded").listDurable("stripes");

        assertThat(hdfs.getFileStatus(new Path("/coded/stripes/file")).isErasureCoded())
                .as("it was written again")
                .isFalse();
    }

    /** Other programs change the disk's free space meanwhile, but not by a sixth. */
    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void theFreeSpaceAllowsForAllReplicasThatTheDataNodesCanHold(int replication) throws IOException {
        hadoop.setInt("dfs.replication", replication);
        hadoop.setBoolean("fs.hdfs.impl.disable.cache", true);

        long free = storeAt("/").freeBytes(Long.MAX_VALUE);

        assertThat(Math.round((double) hdfs.getStatus().getRemaining() / free)).isEqualTo(3);
    }

    private Store storeAt(String root) throws IOException {
        return Store.at(cluster.getURI().resolve(root), () -> hadoop);
    }
}
