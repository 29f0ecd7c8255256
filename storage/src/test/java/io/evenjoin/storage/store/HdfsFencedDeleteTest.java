package io.evenjoin.storage.store;

import java.io.File;
import java.io.IOException;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class HdfsFencedDeleteTest extends FencedDeleteTest {
    private static MiniDFSCluster cluster;
    private static Configuration hadoop;

    @BeforeAll
    static void startHdfs(@TempDir File scratch) throws IOException {
        hadoop = new Configuration();
        hadoop.setInt(ReplicaCheck.SETTING, 1);
        cluster = new MiniDFSCluster.Builder(hadoop, scratch).build();
        cluster.waitActive();
    }

    @AfterAll
    static void stopHdfs() {
        cluster.close();
    }

    @Override
    Store newStore() throws IOException {
        return Store.at(cluster.getURI().resolve("/" + UUID.randomUUID()), () -> hadoop);
    }
}
