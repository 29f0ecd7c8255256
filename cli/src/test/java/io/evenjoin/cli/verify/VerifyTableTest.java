package io.evenjoin.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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

    @Test
    void aBatchFillsPartitionsOfANewTableAndEachIsVerifiedAlone(@TempDir Path folder) throws Exception {
        String properties = "uri=jdbc:sqlite:" + folder.resolve("catalog.db") + "\nwarehouse=" + folder.resolve("lake");
        String catalog = "--catalog=" + Files.writeString(folder.resolve("catalog.properties"), properties);
        Workspace workspace = new Workspace(folder)
                .tables("SELECT i AS k FROM range(5) t(i)", "SELECT i + 3 AS k, 'a' AS v FROM range(4) t(i)");
        String join =
                workspace.path("left") + " " + workspace.path("right") + " --on=k --indicator --out-table=ads.daily ";
        Map<String, String> kinds = Map.of("2027-01-04", "inner", "2027-01-05", "full", "2027-01-06", "left");
        Path batch = Files.write(
                folder.resolve("jobs.txt"),
                kinds.keySet().stream()
                        .map(day ->
                                join + "--how=" + kinds.get(day) + " --partition=day=" + day + " --partition=at=9:00/a")
                        .toList());
        Run.of("batch", batch.toString(), "--master=local[2]", catalog).succeeded();

        for (String day : kinds.keySet()) {
            Run verified = Run.of("verify", "iceberg:ads.daily/day=" + day + "/at=9%3A00%2Fa", catalog);
            verified.succeeded();
            assertThat(verified.json().get("rows").asInt())
                    .isEqualTo(Map.of("inner", 2, "full", 7, "left", 5).get(kinds.get(day)));
        }
        Run.of("verify", "iceberg:ads.daily", catalog).failed(2, "MISSING_INPUT", "COLUMN=VALUE");
        Run.of((Object[]) ("join " + join + "--partition=day=monday --partition=at=1 --master=local[2] " + catalog)
                        .split(" ", -1))
                .failed(2, "BAD_OPTION", "date", "'monday'");
    }

    @Test
    void thePartitionOfTheEmptyStringIsNotThatOfNull(@TempDir Path folder) throws Exception {
        String properties = "uri=jdbc:sqlite:" + folder.resolve("catalog.db") + "\nwarehouse=" + folder.resolve("lake");
        String catalog = "--catalog=" + Files.writeString(folder.resolve("catalog.properties"), properties);
        Workspace workspace = new Workspace(folder)
                .tables("SELECT i AS k FROM range(5) t(i)", "SELECT i + 3 AS k, 'a' AS v FROM range(4) t(i)");
        String join = "join %s %s --on=k --out-table=ads.sites --overwrite --master=local[2] %s "
                .formatted(workspace.path("left"), workspace.path("right"), catalog);
        Run.of((Object[]) (join + "--how=full --partition=site=__HIVE_DEFAULT_PARTITION__").split(" ", -1))
                .succeeded();
        Run.of((Object[]) (join + "--how=inner --partition=site=").split(" ", -1))
                .succeeded();

        Run ofNull = Run.of("verify", "iceberg:ads.sites/site=__HIVE_DEFAULT_PARTITION__", catalog);
        assertThat(ofNull.succeeded().get("rows").asInt()).isEqualTo(7);
        Run ofEmpty = Run.of("verify", "iceberg:ads.sites/site=", catalog);
        assertThat(ofEmpty.succeeded().get("rows").asInt()).isEqualTo(2);
        Run.of(
                        "join",
                        "iceberg:ads.sites/site",
                        workspace.path("right"),
                        "--on=k",
                        "--out=" + folder.resolve("out"),
                        "--master=local[2]",
                        catalog)
                .failed(2, "BAD_OPTION", "COLUMN=VALUE");
    }
}
