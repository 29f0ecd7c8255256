package io.evenjoin.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.cluster.client.ClusterClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.net.StandardSocketFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Somebody without the secret sits between a reader and a data node. */
class AlteredBlockIT {
    private static final org.apache.hadoop.fs.Path FILE = new org.apache.hadoop.fs.Path("/zeros");
    private static final byte[] ZEROS = new byte[60_000];

    /** The polynomial of CRC-32C, which changes no checksum of a chunk that holds all five bytes. */
    private static final int[] CHANGE = {0xF1, 0x76, 0xEC, 0x05, 0x01};

    /** Far past the handshake, and past all that the name node says. */
    private static volatile int offset;

    @AutoClose
    private TestCluster cluster;

    @Test
    void aReaderGetsTheTrueBytesOrAnError(@TempDir Path scratch) throws Exception {
        cluster = new TestCluster(scratch);
        if (cluster.run("cluster", "up", "--workers=1", "--memory=1g").exitCode() != 0) {
            throw new IllegalStateException("No cluster");
        }
        Configuration hadoop =
                SparkSettings.defaultsFor(new ClusterClient(cluster.folder())).hadoop();
        try (OutputStream file = FileSystem.get(hadoop).create(FILE)) {
            file.write(ZEROS);
        }
        hadoop.set("hadoop.rpc.socket.factory.class.default", AlteringSockets.class.getName());
        hadoop.setInt("dfs.client.max.block.acquire.failures", 0);

        offset = Integer.MAX_VALUE;
        assertThat(read(hadoop).orElseThrow()).isEqualTo(ZEROS);
        // One of the two may lie across the end of a chunk.
        for (int each : new int[] {40_000, 40_100}) {
            offset = each;
            assertThat(read(hadoop).filter(bytes -> !Arrays.equals(bytes, ZEROS)))
                    .as("other bytes, without an error")
                    .isEmpty();
        }
    }

    private static Optional<byte[]> read(Configuration hadoop) {
        try (FileSystem hdfs = FileSystem.newInstance(hadoop);
                InputStream file = hdfs.open(FILE)) {
            return Optional.of(file.readAllBytes());
        } catch (IOException noticed) {
            return Optional.empty();
        }
    }

    public static final class AlteringSockets extends StandardSocketFactory {
        @Override
        public Socket createSocket() {
            return new Socket() {
                private int position;

                @Override
                public InputStream getInputStream() throws IOException {
                    InputStream sent = super.getInputStream();
                    return new InputStream() {
                        @Override
                        public int read() throws IOException {
                            int next = sent.read();
                            int index = position++ - offset;
                            return next >= 0 && index >= 0 && index < CHANGE.length ? next ^ CHANGE[index] : next;
                        }

                        @Override
                        public int read(byte[] into, int from, int length) throws IOException {
                            return super.read(into, from, Math.min(length, Math.max(1, sent.available())));
                        }
                    };
                }
            };
        }
    }
}
