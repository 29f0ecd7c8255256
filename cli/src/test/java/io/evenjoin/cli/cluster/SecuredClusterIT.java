package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.cli.cluster.TestCluster.Started;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.cluster.client.ClusterClient;
import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.cluster.layout.Port;
import io.evenjoin.storage.store.ReplicaCheck;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.net.Peer;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.datatransfer.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.datatransfer.Sender;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.server.datanode.CachingStrategy;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.util.DataChecksum;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes started one by one, as on several machines. The first worker's folder serves as --cluster. */
class SecuredClusterIT {
    private static final int FIRST_PORT = 9000;
    private static final int SPARKS_REST_PORT = 6066;
    private static final List<String> JOIN = List.of("join", "/left", "/right", "--on=device_id");
    private static final int DRIVERS_PAGE_PORT = 9500;
    private static final List<String> DRIVERS_PAGE =
            List.of("--conf=spark.ui.enabled=true", "--conf=spark.ui.port=" + DRIVERS_PAGE_PORT);

    private final String secret = UUID.randomUUID().toString();

    @TempDir
    private Path scratch;

    @TempDir
    private Path secrets;

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new TestCluster(scratch);
        Path right = Files.writeString(Files.createTempFile(secrets, "right", ""), secret + "\n");
        cluster.start("node", "init", "--dir", scratch.resolve("1")).finish().succeeded();
        startNode("coordinator", 1, scratch.resolve("1"), right);
        startNode("worker", 2, cluster.folder(), right);
        startNode("worker", 3, scratch.resolve("3"), right);
        startNode(
                "worker",
                4,
                scratch.resolve("4"),
                Files.writeString(Files.createTempFile(secrets, "wrong", ""), "x" + secret));
        eventually("two workers", () -> cluster.run("cluster", "status").out().contains("\"workers\": 2"));
    }

    @Test
    void theSecretKeepsOthersOutAndIsNeverExposed() throws Exception {
        cluster.run("generate", "nightly", "--scale=0.01", "--out=/").succeeded();
        Started stranger = cluster.start(JOIN, "--out=/strangers", "--cluster", scratch.resolve("4"));
        try (RecordingProxy proxy = new RecordingProxy(LocalCluster.subnetFor(scratch))) {
            Started join = cluster.startHeldAt(host(200), JOIN, "--out=/joined", proxy.options(), DRIVERS_PAGE);
            eventually("an executor", () -> cluster.node(host(2)).get("pids").size() > 3);
            eventually("its command line", () -> shownToOthers().contains("CoarseGrainedExecutorBackend"));
            assertThat(shownToOthers()).contains("CoarseGrainedExecutorBackend").doesNotContain(secret);
            assertNoJobIsSubmittedOrKilledThroughTheWeb();
            new Stranger(new InetSocketAddress(host(200), DRIVERS_PAGE_PORT)).isRefusedPages("http");

            assertThat(join.finish().succeeded().get("workers")).hasSize(2);
            assertThat(proxy.recordedOnEachPort())
                    .allMatch(heard -> heard.length() > 10_000 && !heard.contains("org.apache.spark"));
        }
        cluster.run("verify", "/joined").succeeded();
        Configuration hadoop =
                SparkSettings.defaultsFor(new ClusterClient(cluster.folder())).hadoop();
        assertThat(hadoop.get(ReplicaCheck.SPREAD_SETTING)).isEqualTo("2");
        assertARelayLearnsNothingOfABlock(hadoop);
        assertNoBlockComesThroughAnotherAddress(hadoop);
        assertNoPipelineGoesThroughAnotherAddress(hadoop);
        stranger.finish().failed(2, "BAD_OPTION", "refuses the secret");
        Path strangersLog = scratch.resolve("4/logs/node.log");
        eventually("a refusal", () -> read(strangersLog).contains("refuses the secret"));
        Path strangersDataNode = scratch.resolve("4/logs/data-node.log");
        eventually("a refusal by HDFS", () -> read(strangersDataNode).contains("GSS initiate failed"));
        assertThat(cluster.status().get("workers").asInt()).isEqualTo(2);
        assertThat(cluster.status().get("data_nodes").asInt()).isEqualTo(2);
        assertNoFileHoldsTheSecret();
    }

    /** At the data node's own address, as somebody who can overhear the network. */
    private void assertARelayLearnsNothingOfABlock(Configuration hadoop) throws IOException {
        DFSClient hdfs = ((DistributedFileSystem) FileSystem.get(hadoop)).getClient();
        LocatedBlock block = hdfs.getLocatedBlocks("/joined/_manifest.json", 0).get(0);
        DatanodeInfo holder = block.getLocations()[0];
        InetSocketAddress target = NetUtils.createSocketAddr(holder.getXferAddr());
        ByteArrayOutputStream recorded = new ByteArrayOutputStream();
        try (ServerSocket relay = RecordingProxy.relay(holder.getIpAddr(), 0, target, recorded);
                Peer peer = hdfs.newConnectedPeer(
                        (InetSocketAddress) relay.getLocalSocketAddress(), block.getBlockToken(), holder)) {
            int bytes = (int) block.getBlockSize();
            new Sender(new DataOutputStream(peer.getOutputStream()))
                    .readBlock(
                            block.getBlock(),
                            block.getBlockToken(),
                            "reader",
                            0,
                            bytes,
                            false,
                            CachingStrategy.newDefaultStrategy());

            assertThat(peer.getInputStream().readNBytes(bytes))
                    .asString(ISO_8859_1)
                    .contains("device_id");
            assertThat(recorded.toString(ISO_8859_1)).hasSizeGreaterThan(bytes).doesNotContain("device_id");
        }
        // A data node whose clock is a year ahead would still take it.
        assertThat(block.getBlockToken().decodeIdentifier().getExpiryDate())
                .isGreaterThan(Instant.now().plus(Duration.ofDays(365)).toEpochMilli());
    }

    /** Whoever has taken a stopped data node's port can pass its callers on to another that has the same block. */
    private void assertNoBlockComesThroughAnotherAddress(Configuration hadoop) throws IOException {
        DFSClient hdfs = ((DistributedFileSystem) FileSystem.get(hadoop)).getClient();
        LocatedBlock block = hdfs.getLocatedBlocks("/joined/_manifest.json", 0).get(0);
        DatanodeInfo holder = block.getLocations()[0];
        InetSocketAddress target = NetUtils.createSocketAddr(holder.getXferAddr());
        try (ServerSocket relay =
                RecordingProxy.relay(host(202), target.getPort(), target, new ByteArrayOutputStream())) {
            InetSocketAddress stopped = (InetSocketAddress) relay.getLocalSocketAddress();

            assertThatThrownBy(() -> hdfs.newConnectedPeer(stopped, block.getBlockToken(), holder))
                    .hasStackTraceContaining("has answered in the place of");
        }
    }

    /** The first data node of a write calls the second. */
    private void assertNoPipelineGoesThroughAnotherAddress(Configuration hadoop) throws IOException {
        assertThat(badLinkOfAPipeline(hadoop, DatanodeInfo::getIpAddr)).isEmpty();
        assertThat(badLinkOfAPipeline(hadoop, second -> host(202))).startsWith(host(202));
    }

    /** Opens a pipeline with a relay before its second data node. Returns the address that the first gives up on, if any. */
    private String badLinkOfAPipeline(Configuration hadoop, Function<DatanodeInfo, String> relayHost)
            throws IOException {
        DFSClient hdfs = ((DistributedFileSystem) FileSystem.get(hadoop)).getClient();
        String file = "/" + UUID.randomUUID();
        long id = ((DFSOutputStream) hdfs.create(file, false)).getFileId();
        LocatedBlock block = hdfs.getNamenode().addBlock(file, hdfs.getClientName(), null, null, id, null, null);
        DatanodeInfo first = block.getLocations()[0];
        DatanodeInfo second = block.getLocations()[1];
        String host = relayHost.apply(second);
        InetSocketAddress target = NetUtils.createSocketAddr(second.getXferAddr());
        try (ServerSocket relay = RecordingProxy.relay(host, 0, target, new ByteArrayOutputStream());
                Peer peer = hdfs.newConnectedPeer(
                        NetUtils.createSocketAddr(first.getXferAddr()), block.getBlockToken(), first)) {
            DatanodeInfo relayed = new DatanodeInfo.DatanodeInfoBuilder()
                    .setNodeID(new DatanodeID(host, host, second.getDatanodeUuid(), relay.getLocalPort(), 0, 0, 0))
                    .build();
            new Sender(new DataOutputStream(peer.getOutputStream()))
                    .writeBlock(
                            block.getBlock(),
                            block.getStorageTypes()[0],
                            block.getBlockToken(),
                            hdfs.getClientName(),
                            new DatanodeInfo[] {first, relayed},
                            block.getStorageTypes(),
                            /* source= */ null,
                            BlockConstructionStage.PIPELINE_SETUP_CREATE,
                            /* pipelineSize= */ 2,
                            /* minBytesRcvd= */ 0,
                            /* maxBytesRcvd= */ 0,
                            /* latestGenerationStamp= */ 0,
                            DataChecksum.newDataChecksum(DataChecksum.Type.CRC32C, 512),
                            CachingStrategy.newDefaultStrategy(),
                            /* allowLazyPersist= */ false,
                            /* pinning= */ false,
                            new boolean[2],
                            block.getStorageIDs()[0],
                            block.getStorageIDs());
            return BlockOpResponseProto.parseDelimitedFrom(peer.getInputStream())
                    .getFirstBadLink();
        } finally {
            hdfs.delete(file, false);
            hdfs.closeAllFilesBeingWritten(/* abort= */ true);
        }
    }

    private void assertNoJobIsSubmittedOrKilledThroughTheWeb() throws IOException {
        assertThatThrownBy(() -> new Socket(host(1), SPARKS_REST_PORT).close()).isInstanceOf(ConnectException.class);

        String job = cluster.http()
                .json(host(1), Port.MASTER_WEB, "/json/")
                .orElseThrow()
                .at("/activeapps/0/id")
                .asText();
        assertThat(job).startsWith("app-");
        // A request to kill needs a token, which the master gives out only with its button.
        try (InputStream page = cluster.http().open(host(1), Port.MASTER_WEB, "/")) {
            assertThat(page).asString(ISO_8859_1).contains(job).doesNotContain("app/kill", "csrfToken");
        }
    }

    private void startNode(String role, int number, Path folder, Path secretFile) throws IOException {
        Stream<String> size = role.equals("worker") ? Stream.of("--cores=1", "--memory=1g") : Stream.of();
        Stream<String> options = Stream.of(
                "node",
                role,
                "--dir=" + folder,
                "--host=" + host(number),
                "--coordinators=" + host(1),
                "--port=" + FIRST_PORT,
                "--secret-file=" + secretFile);
        cluster.start(Stream.concat(options, size).toArray());
    }

    private String host(int number) {
        return LocalCluster.subnetFor(scratch) + "." + number;
    }

    /** Every command line, and the web pages that show settings. */
    private String shownToOthers() throws IOException {
        StringBuilder shown = new StringBuilder();
        for (ProcessHandle process : ProcessHandle.current().descendants().toList()) {
            shown.append(read(Path.of("/proc/" + process.pid() + "/cmdline")));
        }
        try (InputStream master = cluster.http().open(host(1), Port.MASTER_WEB, "/environment/");
                InputStream worker = cluster.http().open(host(2), Port.WORKER_WEB, "/json/")) {
            return shown
                    + new String(master.readAllBytes(), ISO_8859_1)
                    + new String(worker.readAllBytes(), ISO_8859_1);
        }
    }

    /** That covers logs, settings, the master's memory of jobs, and the manifest in its blocks. */
    private void assertNoFileHoldsTheSecret() throws IOException, InterruptedException {
        cluster.close();
        try (Stream<Path> files = Files.walk(scratch)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                assertThat(read(file).contains(secret))
                        .as("the secret is in %s", file)
                        .isFalse();
            }
        }
    }

    private static String read(Path file) throws IOException {
        try {
            return new String(Files.readAllBytes(file), ISO_8859_1);
        } catch (NoSuchFileException gone) {
            return "";
        }
    }
}
