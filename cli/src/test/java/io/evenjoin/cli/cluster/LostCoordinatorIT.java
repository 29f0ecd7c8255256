package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostCoordinatorIT {
    @TempDir
    private Path scratch;

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--coordinators=3", "--workers=3").succeeded();
    }

    @Test
    void theReplacementOfALostCoordinatorCanCoverTheLossOfAnother() throws Exception {
        cluster.save("/before");
        String lost = cluster.nodeWithActive("name-node");
        cluster.wipe(lost);
        cluster.save("/meanwhile");

        cluster.run("cluster", "up").succeeded();
        String second = cluster.nodeWithActive("name-node");
        assertThat(second).isNotEqualTo(lost);
        cluster.wipe(second);
        cluster.save("/after");

        cluster.assertHolds("/before", "/meanwhile", "/after");
        eventually(
                "a master with every worker",
                () -> cluster.status().get("workers").asInt() == 3);
    }
}
