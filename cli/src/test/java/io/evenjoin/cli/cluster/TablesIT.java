package io.evenjoin.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TablesIT {
    @TempDir
    private static Path scratch;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--workers=2", "--memory=1g").succeeded();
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

    /** The sample is too small to find the 100 heavy keys, so every bucket defers some to the second round. */
    @Test
    void aSecondRoundDoesNotFetchItsBucketsAgain() throws Exception {
        String rows = "SELECT i AS %s, CASE WHEN i < 30000 THEN i %% 100 ELSE i END k FROM range(400000) t(i)";
        Workspace tables = new Workspace(scratch.resolve("rare"))
                .write("left/1.parquet", rows.formatted("a"))
                .write("right/1.parquet", rows.formatted("b"));
        cluster.run("cluster", "put", tables.folder(), "/rare").succeeded();

        var summary = cluster.run(
                        "join",
                        "/rare/left",
                        "/rare/right",
                        "--on=k",
                        "--out=/rare/joined",
                        "--conf",
                        "spark.evenjoin.sampleStride=1000000")
                .succeeded();

        assertThat(summary.get("rounds").asInt()).isEqualTo(2);
        assertThat(summary.get("sent_ratio").asDouble()).isLessThanOrEqualTo(1.5);
        assertThat(cluster.run("verify", "/rare/joined").succeeded().get("rows").asLong())
                .isEqualTo(9_370_000);
    }

    /** Through the launcher, since neither it nor the workers have Iceberg's jars unless a command has a catalog. */
    @Test
    void anIcebergTableOnHdfsIsWrittenReadReplacedAndVerified() throws Exception {
        String properties = "uri=jdbc:sqlite:" + scratch.resolve("catalog.db") + "\nwarehouse=/warehouse\n";
        String catalog = "--catalog=" + Files.writeString(scratch.resolve("catalog.properties"), properties);
        cluster.run("generate", "uniform", "--scale=0.002", "--out=/").succeeded();

        cluster.run("join", "/left", "/right", "--on=device_id", "--how=semi", "--out-table=ads.seen", catalog)
                .succeeded();
        cluster.run(
                        "join",
                        "iceberg:ads.seen",
                        "/right",
                        "--on=device_id",
                        "--how=full",
                        "--indicator",
                        "--out-table=ads.seen",
                        "--overwrite",
                        catalog)
                .succeeded();

        assertThat(cluster.run("verify", "iceberg:ads.seen", catalog)
                        .succeeded()
                        .get("rows")
                        .asLong())
                .isPositive();
        cluster.run("report", "iceberg:ads.seen", "--out", scratch.resolve("report.html"), catalog)
                .succeeded();
        cluster.run("verify", "iceberg:ads.seen").failed(2, "BAD_OPTION", "--catalog");
    }
}
