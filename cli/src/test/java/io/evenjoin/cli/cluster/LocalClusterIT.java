package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static io.evenjoin.cli.cluster.TestCluster.signal;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterIT {
    @TempDir
    private Path scratch;

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--workers=3").succeeded();
        cluster.save("/file");
    }

    @Test
    void daemonsAreRestartedAndEndWithTheirNode() throws Exception {
        long nameNode = daemon("coordinator-0", "name-node");
        signal("KILL", nameNode);
        JsonNode orphans = cluster.node("worker-0").get("pids");
        signal("KILL", orphans.get(0).asLong());
        cluster.wipe("worker-1");

        for (JsonNode orphan : orphans) {
            eventually(
                    "the end of " + orphan,
                    () -> ProcessHandle.of(orphan.asLong())
                            .flatMap(process -> process.info().command())
                            .isEmpty());
        }
        assertThat(cluster.node("worker-0").get("up").asBoolean()).isFalse();
        long untouched = daemon("worker-2", "data-node");
        cluster.run("cluster", "up").succeeded();

        assertThat(daemon("coordinator-0", "name-node")).isNotEqualTo(nameNode);
        assertThat(daemon("worker-2", "data-node")).isEqualTo(untouched);
        cluster.assertHolds("/file");
    }

    @Test
    void nothingFormatsOverAStoreOrStartsEmptyInItsPlace() throws Exception {
        Path coordinator = cluster.folderOf("coordinator-0");
        cluster.run("cluster", "put", scratch.resolve("cluster/cluster.json"), "/file")
                .failed(2, "OUTPUT_EXISTS", "/file");
        cluster.kill("coordinator-0");
        cluster.start("node", "init", "--dir", coordinator).finish().failed(2, "BAD_OPTION", "already holds a store");

        Path disk = Files.move(coordinator, scratch.resolve("disk"));
        cluster.run("cluster", "up").failed(2, "BAD_OPTION", "coordinator-0", "holds no store");
        assertThat(coordinator.resolve("store")).doesNotExist();

        Files.move(disk.resolve("store"), coordinator.resolve("store"));
        cluster.run("cluster", "up").succeeded();
        cluster.assertHolds("/file");
    }

    @Test
    void joinsAndVerifiesPartitionedTablesOnHdfs() throws Exception {
        Workspace tables = new Workspace(scratch.resolve("tables"))
                .write("left/day=1/1.parquet", "SELECT i % 10 k FROM range(1000) t(i)")
                .write("left/day=2/1.parquet", "SELECT 99::BIGINT k")
                .write("right/1.parquet", "SELECT i % 20 k FROM range(1000) t(i)");
        cluster.run("cluster", "put", tables.folder(), "/tables").succeeded();

        cluster.run("join", "/tables/left", "/tables/right", "--on=k", "--how=full", "--out=/joined")
                .succeeded();
        assertThat(cluster.run("verify", "/joined").succeeded().get("rows").asLong())
                .isEqualTo(50_501);

        cluster.run("cluster", "put", tables.path("right/1.parquet"), "/tables/right/2.parquet")
                .succeeded();
        assertThat(cluster.run("verify", "/joined").exitCode()).isOne();
    }

    private long daemon(String node, String daemon) {
        return cluster.node(node).get("daemons").get(daemon).asLong();
    }
}
