package io.evenjoin.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Through the launcher, since neither it nor the workers have Iceberg's jars unless a command has a catalog. */
class IcebergIT {
    @AutoClose
    private TestCluster cluster;

    @Test
    void aTableOnHdfsIsWrittenReadReplacedAndVerified(@TempDir Path scratch) throws Exception {
        String properties = "uri=jdbc:sqlite:" + scratch.resolve("catalog.db") + "\nwarehouse=/warehouse\n";
        String catalog = "--catalog=" + Files.writeString(scratch.resolve("catalog.properties"), properties);
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--workers=2", "--memory=1g").succeeded();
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
