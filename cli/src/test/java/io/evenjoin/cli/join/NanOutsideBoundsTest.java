package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code other-writers.py} wrote x = 4, NaN, 4 for k = 1, 2, 3. Both bounds of x are 4. */
class NanOutsideBoundsTest {
    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).write("right/1.parquet", "FROM range(4) t(k)");
        try (InputStream file = getClass().getResourceAsStream("nan-outside-bounds.parquet")) {
            Files.copy(file, work.path("left"));
        }
    }

    @Test
    void theJoinAndTheReferenceFindIt() throws Exception {
        work.join("--on=k", "--left-filter=x <> 4", "--select=k").succeeded();

        assertThat(work.rows()).containsExactly("2");
        work.verify().succeeded();
    }

    @Test
    void aQueryWithoutAJoinFindsIt() {
        Run run = Run.of("sql", "SELECT k FROM l WHERE x > 4", "--table=l=" + work.path("left"), "--master=local[1]");

        assertThat(run.out().lines()).startsWith("k", "2");
    }
}
