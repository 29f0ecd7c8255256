package io.evenjoin.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CommitWitnessTest {
    private static final String PRINCIPAL = "dfs.namenode.kerberos.principal";

    /** A client's folder keeps the settings of the version that made it. */
    @Test
    void ourOwnClusterIsKnownByItsRealmAlone(@TempDir File scratch) throws IOException {
        try (MiniDFSCluster cluster = new MiniDFSCluster.Builder(new Configuration(), scratch).build()) {
            DistributedFileSystem hdfs = cluster.getFileSystem();
            Path folder = new Path("/" + CommitWitness.NAME);

            hdfs.getConf().set(PRINCIPAL, "nn/_HOST@EXAMPLE.COM");
            CommitWitness.leaveIn(hdfs);
            assertThat(hdfs.exists(folder)).isFalse();

            hdfs.getConf().set(PRINCIPAL, "evenjoin/cluster@EVENJOIN");
            CommitWitness.leaveIn(hdfs);
            assertThat(hdfs.exists(folder)).isTrue();
        }
    }
}
