package io.evenjoin.spark.tableformat;

import java.io.File;
import java.io.IOException;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A format's commits on HDFS, with three data nodes. */
abstract class HdfsContract extends CommitContract {
    private MiniDFSCluster hdfs;

    @BeforeAll
    void start(@TempDir File scratch) throws IOException {
        hdfs = new MiniDFSCluster.Builder(new Configuration(), scratch)
                .numDataNodes(3)
                .build();
        hdfs.waitActive();
        lake = new Lake(format(), hdfs.getURI() + "/a b%20c", Map.of());
    }

    @AfterAll
    void stopHdfs() {
        hdfs.close();
    }
}
