package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static io.evenjoin.cli.cluster.TestCluster.signal;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.cluster.TestCluster.Started;
import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.cluster.layout.Port;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage after which Spark's and HDFS's own daemons would never serve again. */
class RejoinIT {
    private static final String DFS_ADMIN = "org.apache.hadoop.hdfs.tools.DFSAdmin";

    @TempDir
    private static Path scratch;

    @AutoClose
    private static TestCluster cluster;

    /** This master forgets a silent worker within seconds. With the usual settings that takes an hour. */
    @BeforeAll
    static void start() throws Exception {
        cluster = new TestCluster(scratch, "-Dspark.worker.timeout=4", "-Dspark.dead.worker.persistence=0");
        cluster.run("cluster", "up", "--workers=1", "--memory=1g").succeeded();
    }

    @Test
    void aWorkerThatWasUnreachableUntilTheMasterForgotItRejoins() throws Exception {
        String master = cluster.node("coordinator-0").get("host").asText();
        long deaf = cluster.daemon("worker-0", "worker");
        signal("STOP", deaf);
        eventually(
                "no memory of it",
                () -> cluster.http()
                        .json(master, Port.MASTER_WEB, "/json/")
                        .filter(state -> state.get("workers").isEmpty())
                        .isPresent());
        signal("CONT", deaf);

        eventually("its return", () -> cluster.status().get("workers").asInt() == 1);
        assertThat(cluster.folderOf("coordinator-0").resolve("logs/master.log"))
                .content()
                .contains("never registered, so ignoring the heartbeat");
    }

    @Test
    void aWorkerStaysOutWhileItHasNowhereToPutAnExecutor() throws Exception {
        Path jobs = cluster.folderOf("worker-0").resolve("scratch/jobs");
        Files.move(jobs, scratch.resolve("jobs"));
        Files.createFile(jobs);
        eventually("its leaving", () -> cluster.status().get("workers").asInt() == 0);

        Files.delete(jobs);
        eventually("its return", () -> cluster.status().get("workers").asInt() == 1);
    }

    @Test
    void aNodeWhoseFolderIsReplacedEndsSoThatItCanBeStartedAgain() throws Exception {
        ProcessHandle node = ProcessHandle.of(cluster.daemon("worker-0", "worker"))
                .flatMap(ProcessHandle::parent)
                .orElseThrow();
        Path folder = cluster.folderOf("worker-0");
        Path old = Files.move(folder, scratch.resolve("old-disk"));
        Files.move(old.resolve("store"), Files.createDirectories(folder).resolve("store"));

        eventually("its end", () -> node.info().command().isEmpty());
        cluster.run("cluster", "up").succeeded();
        cluster.save("/on-the-new-disk");
        cluster.assertHolds("/on-the-new-disk");
    }

    /** A folder of 0.2.0 has none, and its nodes may still run. */
    @Test
    void aClusterWithoutASecretGetsOneAndKeepsItsFiles() throws Exception {
        cluster.save("/old");
        long master = cluster.daemon("coordinator-0", "master");
        Files.delete(cluster.folder().resolve("secret"));

        cluster.run("cluster", "up").succeeded();

        assertThat(cluster.daemon("coordinator-0", "master")).isNotEqualTo(master);
        cluster.assertHolds("/old");
    }

    /** Holds a folder as a node of 0.2.0 does. */
    public static final class EarlierNode {
        public static void main(String[] args) throws Exception {
            Path pidFile = Files.writeString(
                    Path.of(args[0], "node.pid"), ProcessHandle.current().pid() + "\n");
            try (FileChannel channel = FileChannel.open(pidFile, StandardOpenOption.WRITE)) {
                channel.lock(0, 2, false);
                System.err.println("locked");
                System.in.readAllBytes();
            }
        }

        private EarlierNode() {}
    }

    @Test
    void nodesOfAnEarlierVersionAreNamedAndThenRestarted() throws Exception {
        cluster.kill("worker-0");
        Started earlier = cluster.launch(new ProcessBuilder(
                Installation.current().java().toString(),
                "-cp",
                Path.of("target/test-classes").toAbsolutePath().toString(),
                EarlierNode.class.getName(),
                cluster.folderOf("worker-0").toString()));
        eventually("its lock", () -> earlier.errSoFar().contains("locked"));

        cluster.run("cluster", "status").failed(2, "BAD_OPTION", "An earlier version", "cluster up");
        cluster.run("cluster", "get", "/", scratch.resolve("none")).failed(2, "BAD_OPTION", "An earlier version");
        cluster.run("cluster", "up").succeeded();

        eventually("its end", () -> !earlier.process().isAlive());
    }

    @Test
    void aNodeThatEndsWhileUpWaitsIsStartedToo() throws Exception {
        long ending = cluster.node("worker-0").get("pids").get(0).asLong();
        signal("STOP", ending);
        signal("KILL", cluster.daemon("worker-0", "data-node"));
        eventually("its closed port", () -> !cluster.node("worker-0").get("up").asBoolean());
        Started up = cluster.startOnCluster("cluster", "up");
        eventually("its first look", () -> up.errSoFar().contains("Starting 0 of 2"));

        signal("KILL", ending);

        up.finish().succeeded();
    }

    @Test
    void aNameNodeWhoseCheckpointWasTornLosesNothing() throws Exception {
        cluster.save("/before");
        for (String step : List.of("-safemode enter", "-saveNamespace", "-safemode leave")) {
            Run admin = cluster.runHadoop("coordinator-0", (DFS_ADMIN + " " + step).split(" ", -1));
            assertThat(admin.exitCode()).as(admin.err()).isZero();
        }
        cluster.save("/after");

        // What a power loss leaves of a file that was not forced.
        cluster.kill("coordinator-0");
        try (Stream<Path> files = Files.list(cluster.folderOf("coordinator-0").resolve("store/name-node/current"))) {
            Path newest = files.filter(file -> file.getFileName().toString().matches("fsimage_\\d+"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
            Files.write(newest, new byte[0]);
        }

        cluster.run("cluster", "up").succeeded();
        cluster.assertHolds("/before", "/after");
    }
}
