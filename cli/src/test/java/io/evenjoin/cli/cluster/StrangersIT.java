package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static io.evenjoin.cli.cluster.TestCluster.signal;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.cli.cluster.TestCluster.Started;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.Port;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.FailableRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lists every port of a cluster that runs a job, and of an embedded join, and tries each without the secret. */
class StrangersIT {
    private static final String OWNER_ONLY = "rwx------";

    @TempDir
    private static Path scratch;

    @AutoClose
    private static TestCluster cluster;

    private static Workspace tables;
    private static final List<InetSocketAddress> LISTENING = new ArrayList<>();

    @BeforeAll
    static void start() throws Exception {
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--coordinators=3", "--workers=1", "--memory=1g")
                .succeeded();
        tables = new Workspace(scratch.resolve("tables")).tables("SELECT 1 k", "SELECT 1 k");
        cluster.run("cluster", "put", tables.folder(), "/tables").succeeded();
        Started join = cluster.startHeld("join", "/tables/left", "/tables/right", "--on=k", "--out=/joined");
        LISTENING.addAll(portsAtTheEndOf(join));
        for (JsonNode pid :
                cluster.nodes().flatMap(node -> node.get("pids").valueStream()).toList()) {
            LISTENING.addAll(portsOf(pid.asLong()));
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyPortOfADaemonRefusesThem(Port port) throws Exception {
        assertRefusedAt(port);
    }

    /** The driver's calls and blocks, and the executor's blocks and fetch proxy. */
    @Test
    void everyOtherPortIsOfTheJobAndRefusesThem() throws Exception {
        List<InetSocketAddress> others = new ArrayList<>(LISTENING);
        Stream.of(Port.values()).map(StrangersIT::listeningAt).forEach(others::removeAll);

        assertThat(others).hasSize(4);
        for (InetSocketAddress address : others) {
            new Stranger(address).isRefusedBySpark();
        }
    }

    @Test
    void theSecretAndWhatTheNodesKeepAreOnlyTheOwners() throws IOException {
        for (String folder : List.of("access", "conf", "logs", "scratch", "store")) {
            assertThat(modeOf(cluster.folderOf("worker-0").resolve(folder))).isEqualTo(OWNER_ONLY);
            assertThat(modeOf(cluster.folderOf("coordinator-0").resolve(folder)))
                    .isEqualTo(OWNER_ONLY);
        }
        assertThat(modeOf(cluster.folder().resolve("secret"))).isEqualTo("rw-------");
    }

    @Test
    void anotherProgramGetsInWithTheFilesOfANode() throws Exception {
        cluster.save("/shared");

        Run cat = cluster.runHadoop("worker-0", "org.apache.hadoop.fs.FsShell", "-cat", "/shared");

        assertThat(cat.out()).as(cat.err()).isEqualTo("/shared");
    }

    @Test
    void soDoesASparkOnOneMachine() throws Exception {
        Run query = cluster.runEmbedded("worker-0", "sql", "--master=local[1]", "--table=l=/tables/left", "FROM l");

        assertThat(query.succeeded().get("rows").asInt()).isOne();
    }

    /** A standby reads the journal and sends its checkpoint by HTTP, usually only after ten minutes. */
    @Test
    void theNameNodesStillGetInAtEachOther() throws Exception {
        List<String> coordinators = List.of("coordinator-0", "coordinator-1", "coordinator-2");
        for (String coordinator : coordinators) {
            Path settings = cluster.folderOf(coordinator).resolve("conf/hdfs-site.xml");
            Files.writeString(settings, Files.readString(settings).replace(">600s<", ">5s<"));
            signal("KILL", cluster.daemon(coordinator, "name-node"));
        }

        eventually("a checkpoint that has arrived", () -> {
            for (String coordinator : coordinators) {
                Path log = cluster.folderOf(coordinator).resolve("logs/name-node.log");
                if (Files.readString(log).contains("Downloaded file fsimage.ckpt")) {
                    return true;
                }
            }
            return false;
        });
        cluster.run("cluster", "up").succeeded();
    }

    @Test
    void anEmbeddedJoinRefusesThemOnEveryPort() throws Exception {
        Started join = startEmbedded("ports");
        List<InetSocketAddress> ports = portsAtTheEndOf(join);

        assertThat(ports).hasSize(2);
        for (InetSocketAddress address : ports) {
            new Stranger(address).isRefusedBySpark();
        }
        join.finish().succeeded();
    }

    @Test
    void anEmbeddedJoinHidesItsShuffleFiles() throws Exception {
        Started join = startEmbedded("files");
        awaitEndOf(join);

        try (Stream<Path> folders = Files.list(scratch.resolve("files/local"))) {
            assertThat(folders.toList())
                    .anyMatch(folder -> folder.getFileName().toString().startsWith("blockmgr"))
                    .allSatisfy(folder -> assertThat(modeOf(folder)).isEqualTo(OWNER_ONLY));
        }
        join.finish().succeeded();
    }

    /** The switch has no default, so that a new port cannot go untried. */
    private static void assertRefusedAt(Port port) throws Exception {
        assertThat(listeningAt(port)).as("%s", port).isNotEmpty();
        for (InetSocketAddress address : listeningAt(port)) {
            Stranger stranger = new Stranger(address);
            FailableRunnable<Exception> attempt = switch (port) {
                case MASTER, WORKER -> stranger::isRefusedBySpark;
                case ZOOKEEPER -> stranger::isRefusedByZooKeeper;
                case ZOOKEEPER_QUORUM -> stranger::isRefusedAsFollower;
                case ZOOKEEPER_ELECTION -> stranger::isRefusedAsVoter;
                case NAME_NODE, JOURNAL_NODE, FAILOVER, DATA_NODE_CALLS -> stranger::isRefusedByHadoop;
                case COORDINATOR_KDC, WORKER_KDC -> stranger::isRefusedTickets;
                case DATA_NODE -> stranger::isRefusedBlocks;
                case MASTER_WEB,
                        WORKER_WEB,
                        NAME_NODE_WEB,
                        JOURNAL_NODE_WEB,
                        DATA_NODE_WEB,
                        DATA_NODE_LOCAL_WEB,
                        CATCH_UP -> stranger::isRefusedPages;
            };
            attempt.run();
        }
    }

    private static List<InetSocketAddress> listeningAt(Port port) {
        return LISTENING.stream()
                .filter(address -> address.getPort() == Cluster.DEFAULT_FIRST_PORT + port.ordinal())
                .toList();
    }

    private static Started startEmbedded(String name) throws IOException {
        return cluster.startHeldAnywhere(
                "join",
                tables.path("left"),
                tables.path("right"),
                "--on=k",
                "--master=local[1]",
                "--out=" + scratch.resolve(name + "/out"),
                "--conf=spark.local.dir=" + scratch.resolve(name + "/local"));
    }

    private static void awaitEndOf(Started join) {
        eventually("its commit", () -> join.errSoFar().contains("commit"));
    }

    private static List<InetSocketAddress> portsAtTheEndOf(Started join) throws IOException {
        awaitEndOf(join);
        return portsOf(join.process()
                .descendants()
                .filter(process -> process.info().command().orElse("").endsWith("/java"))
                .findFirst()
                .orElseThrow()
                .pid());
    }

    private static List<InetSocketAddress> portsOf(long pid) throws IOException {
        assertThat(ListeningPorts.udp(pid)).isEmpty();
        return ListeningPorts.tcp(pid);
    }

    private static String modeOf(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
