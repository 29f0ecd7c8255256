package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** HDFS charges a quota three whole blocks for each open file, which is 384 MiB by default. */
@Tag("slow")
class SpaceQuotaTest {
    @AutoClose
    private static TestSessions sessions;

    @AutoClose
    private static MiniDFSCluster hdfs;

    private final SparkSession spark = sessions.newSession();

    @BeforeAll
    static void start(@TempDir java.nio.file.Path scratch) throws IOException {
        sessions = new TestSessions(scratch);
        Configuration site = new Configuration();
        site.setBoolean("dfs.namenode.redundancy.considerLoad", false);
        hdfs = new MiniDFSCluster.Builder(site, scratch.resolve("hdfs").toFile())
                .numDataNodes(3)
                .build();
        hdfs.waitActive();
    }

    @Test
    void aWriteWhoseOpenFilesExceedItStartsOverWithSmallBlocks() throws IOException {
        String out = folderWithQuota(500 << 20);

        write(out);

        assertThat(spark.read().parquet(out).count()).isEqualTo(100);
    }

    @Test
    void andFailsIfThoseExceedItToo() throws IOException {
        String out = folderWithQuota(1 << 20);

        assertThatThrownBy(() -> write(out)).hasMessageContaining("DISK_FULL");
    }

    private void write(String out) {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.sql("SELECT a.id % 2 day, b.id FROM range(0, 100, 1, 1) a JOIN range(0, 200, 1, 1) b ON a.id = b.id")
                .write()
                .partitionBy("day")
                .parquet(out);
    }

    private static String folderWithQuota(long bytes) throws IOException {
        Path folder = new Path("/" + bytes);
        hdfs.getFileSystem().mkdirs(folder);
        hdfs.getFileSystem().setQuota(folder, HdfsConstants.QUOTA_DONT_SET, bytes);
        return hdfs.getURI() + folder.toString() + "/out";
    }
}
