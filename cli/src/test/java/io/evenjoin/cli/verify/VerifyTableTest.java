package io.evenjoin.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyTableTest {
    @Test
    void aTableWithOddNamesIsVerifiedUntilAnInputDiffers(@TempDir Path folder) throws Exception {
        String properties = "uri=jdbc:sqlite:" + folder.resolve("catalog.db") + "\nwarehouse=" + folder.resolve("lake");
        String catalog = "--catalog=" + Files.writeString(folder.resolve("catalog.properties"), properties);
        Workspace workspace = new Workspace(folder)
                .tables("SELECT 1 AS k, {'in ner': [1]} AS \"odd name\"", "SELECT 1 AS k, 'a' AS v");
        Run.of(
                        "join",
                        workspace.path("left"),
                        workspace.path("right"),
                        "--on=k",
                        "--out-table=ads.odd",
                        "--master=local[2]",
                        catalog)
                .succeeded();

        Run.of("verify", "iceberg:ads.odd", catalog).succeeded();
        workspace.write("right/1.parquet", "SELECT 1 AS k, 'b' AS v");
        assertThat(Run.of("verify", "iceberg:ads.odd", catalog)
                        .json()
                        .get("status")
                        .asText())
                .isEqualTo("mismatch");
    }
}
