package io.evenjoin.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class UnclosedFilesTest {
    @Test
    void aRecordIsReadAfterAPowerCutInItsWrite(@TempDir File scratch) throws Exception {
        Configuration hadoop = new Configuration();
        hadoop.set("dfs.heartbeat.interval", "1s");
        try (MiniDFSCluster cluster = new MiniDFSCluster.Builder(hadoop, scratch).build()) {
            FSDataOutputStream unclosed = cluster.getFileSystem().create(new Path("/job/record"));
            unclosed.write(7);
            unclosed.hsync();
            cluster.restartDataNode(0);
            cluster.waitActive();
            cluster.triggerBlockReports();

            assertThat(Store.at(cluster.getURI().resolve("/job"), () -> hadoop).read("record"))
                    .hasValue(new byte[] {7});
        }
    }
}
