package io.evenjoin.resilience.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.net.Peer;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.security.token.Token;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real HDFS in a network namespace of its own, where a firewall drops the packets to one data node while its heartbeats go on. HDFS's
 * own time-outs are an hour, so whatever waits for one never ends.
 */
@Tag("slow")
class BrokenLinksTest {
    private static final String NAMESPACE = "unshare --map-root-user --net";
    private static final Path FILE = new Path("/file");

    /** More than the kernel holds for a reader. */
    private static final byte[] BYTES = new byte[32 << 20];

    @Test
    void noReadOrWriteWaitsForATimeOut(@TempDir File scratch) throws Exception {
        assumeTrue(
                shell(NAMESPACE + " nft list tables").start().waitFor() == 0, "needs network namespaces and nftables");
        File log = new File(scratch, "log");
        ProcessBuilder command =
                shell(NAMESPACE + " \"$JAVA\" -Xmx1g " + getClass().getName() + " \"$SCRATCH\"");
        command.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        command.environment().put("SCRATCH", new File(scratch, "hdfs").toString());
        Process child = command.redirectErrorStream(true).redirectOutput(log).start();
        try {
            boolean passed = child.waitFor(5, TimeUnit.MINUTES) && child.exitValue() == 0;
            Files.readAllLines(log.toPath()).stream()
                    .filter(line -> !passed || line.endsWith(" ms"))
                    .forEach(System.out::println);
            assertThat(passed).isTrue();
        } finally {
            child.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        try {
            inNamespace(new File(arguments[0]));
            System.exit(0);
        } catch (Throwable failure) {
            failure.printStackTrace();
            System.exit(1);
        }
    }

    private static void inNamespace(File folder) throws Exception {
        run("ip link set lo up");
        new Random(1).nextBytes(BYTES);
        Configuration hadoop = new Configuration();
        hadoop.set("dfs.client.block.write.replace-datanode-on-failure.policy", "NEVER");
        hadoop.setInt("dfs.client.socket-timeout", 3_600_000);
        hadoop.setInt("dfs.datanode.socket.write.timeout", 3_600_000);
        hadoop.setInt("dfs.client.socketcache.capacity", 0);
        MiniDFSCluster cluster =
                new MiniDFSCluster.Builder(hadoop, folder).numDataNodes(4).build();
        ResilientFileSystem hdfs = new ResilientFileSystem();
        hdfs.initialize(cluster.getURI(), hadoop);

        writeWhileALinkBreaks(hdfs, FILE, 3);
        readWhileALinkBreaks(hdfs);
        readOverABrokenLink(hdfs);
        writeWhileALinkBreaks(hdfs, new Path("/two-copies"), 2);
        readFromASlowNode(hdfs);
    }

    private static void writeWhileALinkBreaks(ResilientFileSystem hdfs, Path path, int copies) throws Exception {
        try (FSDataOutputStream file = hdfs.create(path, (short) copies)) {
            DFSOutputStream stream = (DFSOutputStream) file.getWrappedStream();
            file.write(BYTES, 0, 1 << 20);
            file.hsync();
            DatanodeID second = stream.getPipeline()[1];
            cutOff("a write of " + copies + " copies", second, () -> {
                file.write(BYTES, 1 << 20, BYTES.length - (1 << 20));
                file.hsync();
            });
            assertThat(stream.getPipeline()).hasSize(copies - 1).noneMatch(second::equals);
        }
        try (FSDataInputStream file = hdfs.open(path)) {
            assertThat(file.readAllBytes()).isEqualTo(BYTES);
        }
    }

    private static void readWhileALinkBreaks(ResilientFileSystem hdfs) throws Exception {
        try (HdfsDataInputStream file = (HdfsDataInputStream) hdfs.open(FILE)) {
            byte[] read = new byte[BYTES.length];
            file.readFully(read, 0, 1);
            cutOff("a read that had begun", file.getCurrentDatanode(), () -> file.readFully(read, 1, read.length - 1));
            assertThat(read).isEqualTo(BYTES);
        }
    }

    private static void readOverABrokenLink(ResilientFileSystem hdfs) throws Exception {
        try (HdfsDataInputStream file = (HdfsDataInputStream) hdfs.open(FILE)) {
            DatanodeID first = file.getAllBlocks().get(0).getLocations()[0];
            cutOff("a new read", first, () -> {
                assertThat(file.readAllBytes()).isEqualTo(BYTES);
                assertThat(DataNodeExclusion.isAvoided(
                                file.getAllBlocks().get(0).getLocations()[0]))
                        .isTrue();
            });
        }
    }

    /** It accepts connections, and sends its first byte after three seconds. */
    private static void readFromASlowNode(ResilientFileSystem hdfs) throws Exception {
        try (ServerSocket slow = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            int port = slow.getLocalPort();
            DatanodeID node = new DatanodeID("127.0.0.1", "localhost", "slow", port, 0, 0, port);
            try (Peer peer = hdfs.getClient()
                            .newConnectedPeer(new InetSocketAddress(slow.getInetAddress(), port), new Token<>(), node);
                    Socket accepted = slow.accept()) {
                CompletableFuture<Integer> read = CompletableFuture.supplyAsync(() -> firstByte(peer));
                Thread.sleep(3000);
                accepted.getOutputStream().write(7);
                assertThat(read.get()).isEqualTo(7);
            }
        }
    }

    private static int firstByte(Peer peer) {
        try {
            return peer.getInputStream().read();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private interface Work {
        void run() throws IOException;
    }

    private static void cutOff(String what, DatanodeID node, Work work) throws Exception {
        String ports = "{ " + node.getXferPort() + ", " + node.getIpcPort() + " }";
        run(
                "nft 'table ip cut { chain in { type filter hook input priority 0; tcp dport %s drop; tcp sport %s drop; }; }'"
                        .formatted(ports, ports));
        long startNanos = System.nanoTime();
        work.run();
        System.out.println(what + " took " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
        run("nft delete table ip cut");
        assertThat(BrokenLinks.probe(node)).isTrue();
    }

    private static void run(String command) throws IOException, InterruptedException {
        assertThat(shell(command).inheritIO().start().waitFor()).as(command).isZero();
    }

    private static ProcessBuilder shell(String command) {
        return new ProcessBuilder("sh", "-c", "exec " + command);
    }
}
