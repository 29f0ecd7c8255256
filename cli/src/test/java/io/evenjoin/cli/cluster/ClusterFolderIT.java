package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenjoin.cli.cluster.TestCluster.Started;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.cluster.client.ClusterClient;
import io.evenjoin.cluster.client.ClusterFolder;
import io.evenjoin.cluster.layout.Leaders;
import io.evenjoin.cluster.layout.Leaders.NameNode;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.core.KnownBug;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What happens to a cluster's folder over its life: it is created, grown, copied and restored. */
class ClusterFolderIT {
    private static final String COORDINATOR = "coordinator-0";
    private static final String WORKER = "worker-0";

    @TempDir
    private Path scratch;

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void create() {
        cluster = new TestCluster(scratch);
    }

    @Test
    void aFirstUpThatWasKilledIsFinishedByTheNext() throws Exception {
        Started first = cluster.startOnCluster("cluster", "up", "--workers=1", "--memory=1g");
        eventually("the formatting", () -> Files.exists(cluster.folderOf("coordinator-0")));
        first.process().destroyForcibly().waitFor();

        up(1);

        cluster.save("/file");
        cluster.assertHolds("/file");
    }

    @Test
    void initTakesTheFolderOfACoordinatorThatWasStartedFirst() throws Exception {
        Path folder = scratch.resolve("node");
        Files.writeString(Files.createDirectories(folder.resolve("store")).resolve("coordinators"), "3");

        cluster.start("node", "init", "--dir", folder).finish().succeeded();
    }

    @Test
    void aClusterThatGrowsKeepsThreeCopiesOfOldAndNewFiles() throws Exception {
        up(1);
        cluster.save("/old");

        up(3);
        cluster.save("/new");

        assertThat(workersHolding("/old")).isEqualTo(3);
        eventually("the third copy", () -> workersHolding("/new") == 3);
    }

    /** With the numbers changed by hand, {@code up} only starts the nodes, as an operator of several machines does. */
    @Test
    void nodesThatStartWithMoreCopiesGiveThemToOldFiles() throws Exception {
        up(1);
        cluster.save("/old");
        down();
        Path description = cluster.folder().resolve("cluster.json");
        ObjectNode grown = (ObjectNode) new ObjectMapper().readTree(description.toFile());
        Files.writeString(description, grown.put("workers", 3).put("copies", 3).toString());

        up(3);

        eventually("the third copy", () -> workersHolding("/old") == 3);
    }

    /** HDFS copies only a few blocks a second here. */
    @Test
    void upReturnsOnlyOnceANewDiskHasItsCopies() throws Exception {
        Path files = Files.createDirectory(scratch.resolve("files"));
        for (int number = 0; number < 60; number++) {
            Files.writeString(files.resolve("file-" + number), "content " + number);
        }
        up(2);
        cluster.run("cluster", "put", files, "/files").succeeded();
        cluster.wipe(WORKER);

        JsonNode status = cluster.run("cluster", "up").succeeded();

        assertThat(IntStream.range(0, 60)).allMatch(number -> holds(storeOf(WORKER), "content " + number));
        assertThat(status.get("blocks_lacking_copies")).hasToString("0");
    }

    /** HDFS credits a data node with its copies for 30 s after its end, or until its successor has listed its own. */
    @Test
    void statusCountsNoCopyOnADiskThatIsGoneOrOld() throws Exception {
        up(2);
        cluster.save("/old");
        backUp(WORKER, "backup");
        cluster.save("/new");
        eventually("all copies", this::statusHasAllCopies);

        cluster.kill(WORKER);
        restore(WORKER, "backup");
        assertThat(statusHasAllCopies()).isFalse();
        Started restart = cluster.startOnCluster("cluster", "up");
        eventually("all copies", this::statusHasAllCopies);

        assertThat(workersHolding("/new")).isEqualTo(2);
        restart.finish().succeeded();
    }

    private boolean statusHasAllCopies() {
        return cluster.status().get("blocks_lacking_copies").asText().equals("0");
    }

    @Test
    void aCopyOfTheFolderDoesNotReachTheOriginal() throws Exception {
        up(1);
        Path copy = scratch.resolve("copy");
        cluster.run("cluster", "down").succeeded();
        copyWithModes(cluster.folder(), copy);
        up(1);

        try {
            cluster.start("cluster", "put", copy.resolve("cluster.json"), "/file", "--cluster", copy)
                    .finish()
                    .failed(2, "BAD_OPTION", "Another cluster");
            cluster.start(
                            "cluster",
                            "put",
                            copy.resolve("cluster.json"),
                            "/file",
                            "--cluster",
                            copy.resolve("worker-0"))
                    .finish()
                    .failed(2, "BAD_OPTION", "Another cluster");
            cluster.start("cluster", "up", "--dir", copy).finish().failed(2, "BAD_OPTION", "Another cluster");

            // The original's worker would join the copy's coordinator.
            cluster.kill("coordinator-0");
            cluster.start("cluster", "up", "--dir", copy).finish().failed(2, "BAD_OPTION", "Another cluster");
            assertThat(new NodeFolder(copy.resolve("coordinator-0")).isClaimed())
                    .isFalse();
        } finally {
            cluster.start("cluster", "down", "--dir", copy).finish().succeeded();
        }
    }

    @Test
    void aCoordinatorFromABackupGivesTheFilesThatItKnowsAndTakesNoOthers() throws Exception {
        Path store = cluster.folderOf("coordinator-0").resolve("store");
        up(1);
        cluster.save("/old");
        copyWithModes(store, scratch.resolve("backup"));
        cluster.save("/new");
        cluster.run("cluster", "down").succeeded();
        FileUtils.deleteDirectory(store.toFile());
        Files.move(scratch.resolve("backup"), store);
        assertThat(cluster.status().get("blocks_lacking_copies")).hasToString("null");

        cluster.run("cluster", "up").failed(2, "BAD_OPTION", "older than the workers'", "cluster get");

        assertThat(cluster.status().get("blocks_lacking_copies")).hasToString("null");
        cluster.assertHolds("/old");
        cluster.run("cluster", "put", store, "/more").failed(2, "BAD_OPTION", "older than the workers'");
    }

    @Test
    @KnownBug("O2")
    void aBackupThatLacksOnlyARenameIsRefused() throws Exception {
        up(1);
        cluster.save("/staged");
        backUp(COORDINATOR, "backup");
        cluster.runHadoop(COORDINATOR, "org.apache.hadoop.fs.FsShell", "-mv", "/staged", "/committed");
        down();
        restore(COORDINATOR, "backup");

        cluster.run("cluster", "up").failed(2, "BAD_OPTION", "older than the workers'");
    }

    @Test
    void aBackupThatLacksOnlyACommitsRenameIsRefused() throws Exception {
        up(1);
        cluster.save("/staged");
        backUp(COORDINATOR, "backup");
        Configuration hadoop =
                SparkSettings.defaultsFor(new ClusterClient(cluster.folder())).hadoop();
        Store root = Store.at(FileSystem.getDefaultUri(hadoop).resolve("/"), () -> hadoop);
        // These are the last steps of every commit.
        assertThat(root.rename("staged", "committed")).isTrue();
        root.force("");
        down();
        restore(COORDINATOR, "backup");

        cluster.run("cluster", "up").failed(2, "BAD_OPTION", "older than the workers'");
    }

    /** HDFS does that by itself after its disk was nearly full. */
    @Test
    void aCoordinatorFromABackupHarmsNoBlockIfItIsTakenOutOfSafeMode() throws Exception {
        up(1);
        cluster.save("/old");
        backUp(COORDINATOR, "backup");
        cluster.save("/new");
        down();
        restore(COORDINATOR, "backup");
        assertTakesNoWrites();

        assertThat(cluster.runHadoop(COORDINATOR, "org.apache.hadoop.hdfs.tools.DFSAdmin", "-safemode", "leave")
                        .exitCode())
                .isZero();

        assertThat(cluster.run("cluster", "put", cluster.folder().resolve("cluster.json"), "/more")
                        .exitCode())
                .isNotZero();
        assertThat(holds(storeOf(WORKER), "/new")).isTrue();
    }

    /** HDFS leaves safe mode at once if it knows no block, and later takes the old ones for its own. */
    @Test
    void aCoordinatorFromABackupHarmsNoBlockThatItHearsOfLate() throws Exception {
        up(1);
        backUp(COORDINATOR, "empty");
        cluster.save("/one");
        down();
        backUp(COORDINATOR, "newest");

        restore(COORDINATOR, "empty");
        assertTakesNoWrites();

        // It meets a worker with an empty disk, and takes a write, before the disk with the blocks returns.
        down();
        restore(COORDINATOR, "empty");
        Files.move(storeOf(WORKER), scratch.resolve("away"));
        up(1);
        cluster.save("/two");
        down();
        restore(WORKER, "away");
        assertTakesNoWrites();

        down();
        restore(COORDINATOR, "newest");
        up(1);
        cluster.save("/three");
        cluster.assertHolds("/one", "/three");
    }

    /** The recovery of a pipeline or a lease gives replicas a new stamp before the name node has it in a block. */
    @Test
    void aStampThatACrashKeptOutOfTheLogDoesNotMakeTheDiskLookOld() throws Exception {
        up(1);
        cluster.save("/kept");
        cluster.save("/recovered");
        backUp(WORKER, "crashed");
        assertThat(cluster.runHadoop(COORDINATOR, "org.apache.hadoop.fs.FsShell", "-rm", "/recovered")
                        .out())
                .contains("Deleted");
        down();
        restore(WORKER, "crashed");
        raiseTheStampOfTheLastBlock();

        up(1);

        cluster.save("/new");
        cluster.assertHolds("/kept", "/new");
    }

    private void raiseTheStampOfTheLastBlock() throws IOException {
        try (Stream<Path> files = Files.walk(storeOf(WORKER))) {
            Path checksums = files.filter(file -> file.toString().endsWith(".meta"))
                    .max(Comparator.comparing(Path::getFileName))
                    .orElseThrow();
            String[] name = checksums.getFileName().toString().split("[_.]", -1);
            Files.move(
                    checksums,
                    checksums.resolveSibling("blk_" + name[1] + "_" + (Long.parseLong(name[2]) + 1) + ".meta"));
        }
    }

    private void assertTakesNoWrites() throws Exception {
        // It may be done a moment before the worker's report.
        cluster.run("cluster", "up");
        Leaders leaders = ClusterFolder.open(cluster.folder()).leaders();
        eventually(
                "the old disk to be noticed",
                () -> leaders.nameNode().filter(NameNode::isOutdated).isPresent());
        cluster.run("cluster", "put", cluster.folder().resolve("cluster.json"), "/more")
                .failed(2, "BAD_OPTION", "older than the workers'");
    }

    private void backUp(String node, String name) throws Exception {
        copyWithModes(storeOf(node), scratch.resolve(name));
    }

    private void restore(String node, String backup) throws Exception {
        FileUtils.deleteDirectory(storeOf(node).toFile());
        copyWithModes(scratch.resolve(backup), storeOf(node));
    }

    private Path storeOf(String node) {
        return cluster.folderOf(node).resolve("store");
    }

    private void down() throws Exception {
        cluster.run("cluster", "down").succeeded();
    }

    private void up(int workers) throws Exception {
        cluster.run("cluster", "up", "--workers=" + workers, "--memory=1g").succeeded();
    }

    private static void copyWithModes(Path from, Path to) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    private long workersHolding(String content) {
        return IntStream.range(0, 3)
                .filter(worker -> holds(cluster.folderOf("worker-" + worker).resolve("store"), content))
                .count();
    }

    private static boolean holds(Path store, String content) {
        try (Stream<Path> files = Files.walk(store)) {
            for (Path block : files.filter(file -> file.toString().matches(".*/finalized/.*/blk_\\d+"))
                    .toList()) {
                if (Files.readString(block).equals(content)) {
                    return true;
                }
            }
            return false;
        } catch (IOException | java.io.UncheckedIOException blockMoved) {
            return false;
        }
    }
}
