package io.evenjoin.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitWitnessTest {
    private static final String PRINCIPAL = "dfs.namenode.kerberos.principal";

    /** A client's folder keeps the settings of the version that made it. */
    @Test
    @Tag("slow")
    void ourOwnClusterIsKnownByItsRealmAlone(@TempDir File scratch) throws IOException {
        try (MiniDFSCluster cluster = new MiniDFSCluster.Builder(new Configuration(), scratch).build()) {
            DistributedFileSystem hdfs = cluster.getFileSystem();
            Path folder = new Path("/" + CommitWitness.NAME);

            hdfs.getConf().set(PRINCIPAL, "nn/_HOST@EXAMPLE.COM");
            CommitWitness.leaveIn(hdfs);
            assertThat(hdfs.exists(folder)).isFalse();

            hdfs.getConf().set(PRINCIPAL, "evenjoin/cluster@EVENJOIN");
            CommitWitness.leaveIn(hdfs);
            Path first = hdfs.listStatus(folder)[0].getPath();

            CommitWitness.leaveIn(hdfs);
            assertThat(hdfs.listStatus(folder))
                    .hasSize(1)
                    .noneMatch(file -> file.getPath().equals(first));
        }
    }

    @Test
    void commitsThatSeeOneAnotherDeleteEachWitnessAtMostTwiceAndKeepTheNewest() {
        List<Integer> witnesses = IntStream.range(0, 800).boxed().toList();

        List<Integer> deleted = witnesses.stream()
                .flatMap(own -> CommitWitness.toDelete(witnesses, own).stream())
                .toList();

        assertThat(deleted)
                .hasSizeLessThan(2 * 800)
                .containsAll(witnesses.subList(0, 799))
                .doesNotContain(799);
    }

    @Test
    void aWitnessDeletesNoNewerOneAndNoneOnceItIsGoneItself() {
        assertThat(CommitWitness.toDelete(List.of(1, 2, 3, 4), 3)).containsExactly(2);
        assertThat(CommitWitness.toDelete(List.of(1, 2), 1)).isEmpty();
        assertThat(CommitWitness.toDelete(List.of(4), 3)).isEmpty();
        assertThat(CommitWitness.toDelete(List.of(), 3)).isEmpty();
    }
}
