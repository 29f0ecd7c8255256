package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.ReadStatistics;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.net.StandardSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class HdfsReadsTest {
    private static final int MEBIBYTE = 1 << 20;
    private static final int BLOCK_BYTES = 10 * MEBIBYTE;
    private static final byte[] CONTENT = new byte[24 * MEBIBYTE + 5000];
    private static final AtomicInteger CONNECTIONS = new AtomicInteger();

    private static MiniDFSCluster cluster;
    private static Path path;

    public static final class CountingSockets extends StandardSocketFactory {
        @Override
        public Socket createSocket() throws IOException {
            CONNECTIONS.incrementAndGet();
            return super.createSocket();
        }
    }

    @BeforeAll
    static void start(@TempDir File scratch) throws IOException {
        cluster = new MiniDFSCluster.Builder(new Configuration(), scratch).build();
        path = new Path(cluster.getURI().resolve("/file"));
        new Random(1).nextBytes(CONTENT);
        try (OutputStream file = cluster.getFileSystem().create(path, true, 4096, (short) 1, BLOCK_BYTES)) {
            file.write(CONTENT);
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void scatteredReadsShareTheirConnections() throws IOException {
        try (FileBytes file = open()) {
            int before = CONNECTIONS.get();
            for (int read = 0; read < 90; read++) {
                assertReads(file, read * MEBIBYTE / 4 + 77, 8000);
            }
            assertThat(CONNECTIONS.get() - before).isBetween(1, 15);
        }
    }

    @Test
    void aLongRunTakesTheStreamAndAfterABreakOnlyALongerOne() throws IOException {
        int length = MEBIBYTE - 100;
        try (FileBytes file = open()) {
            for (int read = 0; read < 12; read++) {
                assertReads(file, read * MEBIBYTE + 500, length);
            }
            long streamed = file.stream().getPos();
            assertThat(streamed).isEqualTo(11 * MEBIBYTE + 500 + length);

            for (int read = 0; read < 20; read++) {
                assertReads(file, read * length, length);
            }
            assertThat(file.stream().getPos()).isEqualTo(streamed);
        }
    }

    @Test
    void smallConsecutiveReadsShareRequestsThatStayInTheirBlock() throws IOException {
        try (FileBytes file = open()) {
            ReadStatistics received = ((HdfsDataInputStream) file.stream()).getReadStatistics();
            Set<Long> totals = new HashSet<>();
            for (int left = 100; left > 0; left--) {
                assertReads(file, BLOCK_BYTES - left * 30_000, 30_000);
                totals.add(received.getTotalBytesRead());
            }
            assertThat(totals).hasSizeLessThan(15);
            assertThat(received.getTotalBytesRead()).isEqualTo(100 * 30_000);
        }
    }

    @Test
    void anyMixtureOfReadsGetsItsBytes() throws IOException {
        Random random = new Random(2);
        try (FileBytes file = open()) {
            int position = 0;
            for (int read = 0; read < 3000; read++) {
                int length = random.nextInt(1 << random.nextInt(20));
                int jump = random.nextInt(10) > 0 ? 0 : random.nextInt() >> random.nextInt(Integer.SIZE);
                position = Math.floorMod(position + (long) jump, CONTENT.length - length);
                assertReads(file, position, length);
                position += length;
            }
        }
    }

    @Test
    void aReadBeyondTheEndFails() throws IOException {
        try (FileBytes file = open()) {
            for (int left = 20; left > 0; left--) {
                assertReads(file, CONTENT.length - 5 - left * 100, 100);
            }
            assertThatThrownBy(() -> file.read(CONTENT.length - 5, new byte[10], 0, 10))
                    .isInstanceOf(EOFException.class);
        }
    }

    private static FileBytes open() throws IOException {
        Configuration hadoop = new Configuration();
        hadoop.set("hadoop.rpc.socket.factory.class.ClientProtocol", CountingSockets.class.getName());
        hadoop.set("dfs.client.context", "counted " + System.nanoTime());
        hadoop.setBoolean("fs.hdfs.impl.disable.cache", true);
        return FileBytes.open(path, Optional.empty(), hadoop);
    }

    private static void assertReads(FileBytes file, int position, int length) throws IOException {
        byte[] target = new byte[length + 3];
        file.read(position, target, 3, length);
        assertThat(Arrays.mismatch(target, 3, target.length, CONTENT, position, position + length))
                .isEqualTo(-1);
    }
}
