package io.evenjoin.resilience.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class OpenPipelinesTest {
    @Test
    @Timeout(120)
    void aFileGoesOnWithoutTheFailedNodeButKeepsTwo(@TempDir File scratch) throws IOException {
        Configuration hadoop = new Configuration();
        hadoop.set("dfs.client.block.write.replace-datanode-on-failure.policy", "NEVER");
        byte[] bytes = new byte[3 << 20];
        new Random(1).nextBytes(bytes);
        try (MiniDFSCluster cluster = new MiniDFSCluster.Builder(hadoop, scratch)
                        .numDataNodes(3)
                        .build();
                ResilientFileSystem hdfs = new ResilientFileSystem()) {
            hdfs.initialize(cluster.getURI(), hadoop);
            for (int position = 0; position < 3; position++) {
                Path path = new Path("/file" + position);
                try (var file = hdfs.create(path, (short) 3)) {
                    DFSOutputStream stream = (DFSOutputStream) file.getWrappedStream();
                    file.write(bytes, 0, 1 << 20);
                    file.hsync();
                    DatanodeInfo failed = stream.getPipeline()[position];

                    hdfs.leave(failed::equals);
                    file.write(bytes, 1 << 20, 1 << 20);
                    file.hsync();
                    assertThat(stream.getPipeline()).hasSize(2).doesNotContain(failed);

                    hdfs.leave(stream.getPipeline()[1]::equals);
                    file.write(bytes, 2 << 20, 1 << 20);
                    file.hsync();
                    assertThat(stream.getPipeline()).hasSize(2);
                }
                try (InputStream read = hdfs.open(path)) {
                    assertThat(read.readAllBytes()).isEqualTo(bytes);
                }
            }
        }
    }
}
