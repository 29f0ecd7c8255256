package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.cluster.TestCluster.Started;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldCoordinatorDiskIT {
    private static final String A = "coordinator-0";
    private static final String B = "coordinator-1";
    private static final String C = "coordinator-2";

    @TempDir
    private Path scratch;

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--coordinators=3", "--workers=3").succeeded();
    }

    /** A coordinator returns with an old disk while another lags. HDFS alone would lose the file. */
    @Test
    void anOldDiskAndOneThatLagsDoNotOutvoteTheOnlyCopy() throws Exception {
        Path store = cluster.folderOf(A).resolve("store");
        Path oldStore = scratch.resolve("old-store");
        cluster.kill(A, C);
        FileUtils.copyDirectory(store.toFile(), oldStore.toFile());
        cluster.startCoordinator(A, "--lost", cluster.node(C).get("host").asText());
        cluster.save("/on-a-and-b");

        cluster.kill(A, B);
        FileUtils.deleteDirectory(store.toFile());
        Files.move(oldStore, store);
        for (Started node : new Started[] {cluster.startCoordinator(A), cluster.startCoordinator(C)}) {
            String waiting = cluster.node(B).get("host").asText() + " does not answer";
            eventually("waiting for B", () -> node.errSoFar().contains(waiting));
        }
        assertThat(cluster.node(A).get("daemons")).isEmpty();
        assertThat(cluster.node(C).get("daemons")).isEmpty();

        // B stays only until both have caught up, so that nothing but their own disks can answer.
        cluster.startCoordinator(B);
        eventually(
                "A and C",
                () -> !cluster.node(A).get("daemons").isEmpty()
                        && !cluster.node(C).get("daemons").isEmpty());
        cluster.wipe(B);
        cluster.assertHolds("/on-a-and-b");
    }
}
