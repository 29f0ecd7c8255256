package io.evenjoin.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.cluster.client.ClusterFolder;
import io.evenjoin.cluster.client.LocalNode;
import io.evenjoin.cluster.client.LocalNodes;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Role;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFolderTest {
    @TempDir
    private Path root;

    private Process node;
    private Process bystander;

    /** Stands for a node. It ends with its standard input. */
    public static final class Claimer {
        public static void main(String[] args) throws IOException {
            try (Closeable claim = new NodeFolder(Path.of(args[0])).claim()) {
                System.out.println("claimed");
                System.in.readAllBytes();
            }
        }

        private Claimer() {}
    }

    @BeforeEach
    void start() throws IOException {
        bystander = new ProcessBuilder("cat").start();
        node = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        // So much memory makes its end slow.
                        "-Xms500m",
                        "-XX:+AlwaysPreTouch",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Claimer.class.getName(),
                        root.toString())
                .start();
        assertThat(node.inputReader().readLine()).isEqualTo("claimed");
    }

    @AfterEach
    void stop() {
        node.destroyForcibly();
        bystander.destroyForcibly();
    }

    @Test
    void downEndsTheNode() throws Exception {
        down();

        assertThat(node.waitFor()).isNotZero();
    }

    /** A killed process gives back its memory first, and its locks only then. `cluster up` would take it for a node that runs. */
    @RepeatedTest(10)
    void downReturnsOnlyWhenTheFolderIsFree() throws Exception {
        down();

        assertThat(new NodeFolder(root).isClaimed()).isFalse();
    }

    /** Like a frozen daemon, these do not notice that their node has ended. */
    @Test
    void downEndsTheDaemonsThatADeadNodeHasLeft(@TempDir Path otherFolder) throws Exception {
        ProcessBuilder daemon = new ProcessBuilder("sh", "-c", "read line", "-Devenjoin.daemon=data-node");
        Process own = daemon.directory(root.toFile()).start();
        Process others = daemon.directory(otherFolder.toFile()).start();
        Process shell = daemon.command("sh").directory(root.toFile()).start();
        try {
            node.destroyForcibly().waitFor();

            down();

            assertThat(own.info().command()).isEmpty();
            assertThat(others.info().command()).isPresent();
            assertThat(shell.info().command()).isPresent();
        } finally {
            List.of(own, others, shell).forEach(Process::destroyForcibly);
        }
    }

    /** A node in a container, or on another machine that mounts the folder, writes such a pid. */
    @Test
    void downSparesAProcessThatOnlyHasTheNodesPid() throws IOException {
        Files.writeString(root.resolve("node.pid"), bystander.pid() + "\n");

        Throwable refusal = catchThrowable(this::down);

        assertThat(bystander.info().command()).isPresent();
        assertThat(refusal).hasMessageContaining("container");
    }

    @Test
    void aCopyByHardLinksDoesNotPassForTheOriginal(@TempDir Path copy) throws IOException {
        Files.createLink(copy.resolve("node.pid"), root.resolve("node.pid"));

        assertThat(new NodeFolder(copy).isClaimed()).isFalse();
        assertThat(new NodeFolder(root).isClaimed()).isTrue();
    }

    @Test
    void othersMayNoLongerWriteInAClaimedFolder(@TempDir Path open) throws IOException {
        Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rwxrwxrwx"));

        new NodeFolder(open).claim().close();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(open)))
                .isEqualTo("rwxr-xr-x");
    }

    @Test
    void aFolderOfAllUsersIsRefusedAndStaysOpen(@TempDir Path shared) throws IOException {
        Files.setAttribute(shared, "unix:mode", 01777);

        assertThat(catchThrowable(new NodeFolder(shared)::claim)).hasMessageContaining("shared by all users");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(shared)))
                .isEqualTo("rwxrwxrwx");
    }

    private void down() throws IOException {
        Node worker = new Node(Role.WORKER, "127.0.0.1", new Cluster(List.of("127.0.0.1"), 7000, 3, null));
        new LocalNodes(new ClusterFolder(root, worker, List.of(new LocalNode("worker", worker, new NodeFolder(root)))))
                .stop();
    }
}
