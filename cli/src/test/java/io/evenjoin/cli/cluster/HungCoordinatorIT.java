package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungCoordinatorIT {
    @TempDir
    private Path scratch;

    @AutoClose
    private TestCluster cluster;

    /** A write to a named pipe without a reader hangs, so the node's probe takes the disk for hung. */
    @Test
    void aCoordinatorWhoseDiskHangsGivesUpTheLeadAndEndsIfThatDiskIsReplaced() throws Exception {
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--coordinators=3", "--workers=1", "--memory=1g")
                .succeeded();
        String hung = cluster.nodeWithActive("name-node");
        ProcessHandle nameNode =
                ProcessHandle.of(cluster.daemon(hung, "name-node")).orElseThrow();
        ProcessHandle node = nameNode.parent().orElseThrow();

        Path pipe = scratch.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(pipe, cluster.folderOf(hung).resolve("store/evenjoin-probe"), ATOMIC_MOVE);

        eventually("the end of its name node", () -> !nameNode.isAlive());
        eventually(
                "another name node", () -> !cluster.nodeWithActive("name-node").matches("|" + hung));
        cluster.save("/after");
        cluster.assertHolds("/after");

        Path store = cluster.folderOf(hung).resolve("store");
        Files.move(store, scratch.resolve("removed"));
        Files.createDirectories(store);
        eventually("the end of its node", () -> node.info().command().isEmpty());
    }
}
