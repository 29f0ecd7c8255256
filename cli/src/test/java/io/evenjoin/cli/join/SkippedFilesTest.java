package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One file is in its folder's list, but the system will not describe it, as on a bad disk. Here its path is too long. */
class SkippedFilesTest {
    private Workspace work;
    private Path table;

    @BeforeEach
    void writeTable(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .write("left/day=1/1.parquet", "SELECT 1 k")
                .write("left/day=1/" + "2".repeat(240) + ".parquet", "SELECT 1 k")
                .write("right/1.parquet", "SELECT 1 k");
        Path deep = folder;
        while (deep.toString().length() < 3850) {
            deep = deep.resolve("d".repeat(50));
        }
        table = Files.move(work.path("left"), Files.createDirectories(deep).resolve("left"));
    }

    @AfterEach
    void letItBeDeleted() throws Exception {
        Files.move(table, work.path("left"));
    }

    @Test
    void aJoinFails() {
        Run.of("join", table, work.path("right"), "--on=k", "--out", work.out(), "--master=local[2]")
                .failed(2, "MISSING_INPUT", "222.parquet");
    }

    @Test
    void aStatementOverSparksListingFails() throws Exception {
        Path batch = Files.writeString(work.path("night.sql"), """
                CREATE TEMPORARY VIEW t USING parquet OPTIONS (path '%s');
                INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT * FROM t;
                """.formatted(table, work.out()));

        Run run = Run.of("batch", batch, "--master=local[2]");

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.err()).contains("222.parquet");
        assertThat(work.out()).doesNotExist();
    }
}
