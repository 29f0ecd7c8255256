package io.evenjoin.cluster.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two data nodes have every block, and this process stands for the executor beside the first. */
@Tag("slow")
class LocalBlocksTest {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final byte[] BYTES = new byte[2 * BLOCK_BYTES + 777];

    private static MiniDFSCluster cluster;
    private static FileSystem hdfs;
    private static int files;

    private final Path path = new Path("/file" + files++);

    @BeforeAll
    static void start(@TempDir File scratch) throws IOException {
        new Random(1).nextBytes(BYTES);
        Configuration hadoop = new Configuration();
        hadoop.setBoolean("dfs.block.access.token.enable", true);
        hadoop.setInt("dfs.blocksize", BLOCK_BYTES);
        hadoop.setInt("dfs.namenode.replication.min", 2);
        hadoop.setInt("dfs.client.retry.window.base", 1);
        LocalBlocks.SETTINGS.forEach(hadoop::set);
        cluster = new MiniDFSCluster.Builder(hadoop, scratch)
                .numDataNodes(2)
                .storagesPerDatanode(1)
                .build();
        hdfs = cluster.getFileSystem();
    }

    @AfterAll
    static void stop() {
        System.clearProperty(LocalBlocks.STORE_PROPERTY);
        cluster.close();
    }

    @BeforeEach
    void write() throws IOException {
        useStore(cluster.getInstanceStorageDir(0, 0));
        try (OutputStream out = hdfs.create(path)) {
            out.write(BYTES);
        }
    }

    @Test
    void readsAnyRangeWithoutADataNode() throws IOException {
        Random random = new Random(2);
        try (HdfsDataInputStream in = open()) {
            for (int i = 0; i < 400; i++) {
                int count = 1 + random.nextInt(1 << random.nextInt(21));
                int start = i % 10 == 0 ? BYTES.length - count : random.nextInt(BYTES.length - count);
                byte[] read = new byte[count];
                if (random.nextBoolean()) {
                    in.readFully(start, read);
                } else {
                    in.seek(start);
                    in.readFully(read);
                }
                assertThat(Arrays.mismatch(read, 0, count, BYTES, start, start + count))
                        .isEqualTo(-1);
            }
            assertThat(in.getReadStatistics().getTotalShortCircuitBytesRead())
                    .isEqualTo(in.getReadStatistics().getTotalBytesRead());
        }
    }

    @ParameterizedTest
    @CsvSource({"data, true", "data, false", "checksum, true", "short, false", "no checksums, true", "gone, false"})
    void readsAnotherCopyIfItsOwnIsDamaged(String damage, boolean byRange) throws IOException {
        File data = cluster.getBlockFile(0, firstBlock().getBlock());
        File checksums = cluster.getBlockMetadataFile(0, firstBlock().getBlock());
        switch (damage) {
            case "data" -> flip(data, 300_000);
            case "checksum" -> flip(checksums, 3000);
            case "short" -> cut(data, 300_000);
            case "no checksums" -> cut(checksums, 3000);
            default -> FileUtils.delete(data);
        }

        // HDFS starts at either data node, and only one of them is ours.
        for (int i = 0; i < 5; i++) {
            byte[] read = new byte[BYTES.length];
            try (HdfsDataInputStream in = open()) {
                if (byRange) {
                    in.readFully(0, read);
                } else {
                    in.readFully(read);
                }
            }
            assertThat(read).isEqualTo(BYTES);
        }
        assertThat(holders()).contains(cluster.getDataNodes().get(1).getDatanodeUuid());
    }

    @Test
    void failsIfNoCopyIsSound() throws IOException {
        flip(cluster.getBlockFile(0, firstBlock().getBlock()), 5);
        flip(cluster.getBlockFile(1, firstBlock().getBlock()), 5);

        assertThatIOException().isThrownBy(this::localBytes);
    }

    @Test
    void hasItsDamagedCopyReported() throws IOException {
        flip(cluster.getBlockFile(0, firstBlock().getBlock()), 5);

        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            localBytes();
            assertThat(holders()).containsExactly(cluster.getDataNodes().get(1).getDatanodeUuid());
        });
    }

    @Test
    void doesNotReadACopyThatTheNameNodeDoesNotCount(@TempDir File other) throws IOException {
        FileUtils.copyDirectory(cluster.getInstanceStorageDir(0, 0), other);
        useStore(other);
        assertThat(localBytes()).isEqualTo(BYTES.length);

        FileUtils.write(new File(other, "current/VERSION"), "storageID=DS-of-a-lost-disk", "UTF-8");
        assertThat(localBytes()).isZero();
    }

    @Test
    void doesNotReadAnOldCopyOrAnOpenFile(@TempDir File old) throws IOException {
        FileUtils.copyDirectory(cluster.getInstanceStorageDir(0, 0), old);
        try (OutputStream unused = hdfs.append(path)) {
            assertThat(localBytes()).isZero();
        }
        hdfs.truncate(path, BYTES.length - 7);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.getFileSystem().isFileClosed(path));
        useStore(old);

        assertThat(localBytes()).isEqualTo(2 * BLOCK_BYTES);
    }

    private long localBytes() throws IOException {
        try (HdfsDataInputStream in = open()) {
            assertThat(BYTES).startsWith(in.readAllBytes());
            return in.getReadStatistics().getTotalShortCircuitBytesRead();
        }
    }

    private HdfsDataInputStream open() throws IOException {
        return (HdfsDataInputStream) hdfs.open(path);
    }

    private LocatedBlock firstBlock() throws IOException {
        return cluster.getFileSystem()
                .getClient()
                .getLocatedBlocks(path.toString(), 0)
                .get(0);
    }

    private Stream<String> holders() throws IOException {
        return Stream.of(firstBlock().getLocations()).map(DatanodeInfo::getDatanodeUuid);
    }

    private static void useStore(File store) {
        System.setProperty(LocalBlocks.STORE_PROPERTY, store.toString());
    }

    private static void flip(File file, long position) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file, "rw")) {
            bytes.seek(position);
            int old = bytes.read();
            bytes.seek(position);
            bytes.write(~old);
        }
    }

    private static void cut(File file, long length) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file, "rw")) {
            bytes.setLength(length);
        }
    }
}
