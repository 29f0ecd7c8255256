package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.storage.packed.PackedLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedTest {
    /** Key 0 is giant; key 1 is cold, but large enough to be packed as a tile; the others match once or not at all. */
    private static final String TABLE =
            "SELECT i id, CASE WHEN i < 300000 THEN 0 WHEN i < 301500 THEN 1 ELSE i + %d END k FROM range(400000) t(i)";

    private static final long ROWS = 300_000L * 300_000 + 1500 * 1500 + 98_500 + 500;

    private static Workspace committed;
    private static JsonNode summary;
    private Workspace work;

    @BeforeAll
    static void join(@TempDir Path folder) throws Exception {
        committed = new Workspace(folder).tables(TABLE.formatted(0), TABLE.formatted(500));
        summary = committed.join("--on=k", "--how=full", "--packed").succeeded();
    }

    @BeforeEach
    void copyTheResult(@TempDir Path folder) throws Exception {
        work = new Workspace(folder);
        PathUtils.copyDirectory(committed.out(), work.out());
    }

    @Test
    void storesEachRowOfAProductOnce() {
        assertThat(summary.get("rows").asLong()).isEqualTo(ROWS);
        assertThat(summary.get("stored_rows").asLong()).isEqualTo(2 * 301_500 + 99_000);
        assertThat(summary.at("/workers/0/rows_out")).isEqualTo(summary.get("stored_rows"));
        assertThat(work.verify().succeeded().get("rows").asLong()).isEqualTo(ROWS);
    }

    @Test
    void failsAPlainReader() {
        assertThatThrownBy(work::rows).hasMessageContaining("this-result-is-packed");
        Run.of("join", work.out(), work.out(), "--on=k", "--out", work.path("again"), "--master=local")
                .failed(2, "MISSING_INPUT", "out is a packed result", "sql --result");
    }

    @Test
    void isAResultLikeAnyOtherToALaterJob() throws Exception {
        work.tables("SELECT 1 k", "SELECT 1 k");
        work.join("--on=k", "--packed", "--overwrite").succeeded();
        assertThat(work.join("--on=k", "--packed")
                        .succeeded()
                        .get("already_committed")
                        .asBoolean())
                .isTrue();
        work.join("--on=k").failed(2, "OUTPUT_EXISTS", "other options");
        work.join("--on=k", "--overwrite").succeeded();
        assertThat(work.rows()).containsExactly("1 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FROM chunks WHERE k <> 1                                           | -2250000
            FROM chunks UNION ALL FROM chunks WHERE k = 1                      | 2250000
            FROM chunks WHERE id NOT BETWEEN 1000 AND 1999                     | -300000000
            FROM chunks UNION ALL FROM chunks WHERE id BETWEEN 1000 AND 1999   | 300000000
            SELECT * REPLACE (if(id = 7, 8, id) AS id) FROM chunks             | 0
            """)
    void verifyCatchesADroppedOrDoubledTileAndAnAlteredRow(String query, long surplus) throws Exception {
        List<Path> files = leftChunks();
        work.write("all", "WITH chunks AS (FROM read_parquet('" + work.out() + "/_left-*')) " + query);
        for (Path file : files) {
            work.write("out/" + file.getFileName(), "FROM read_parquet('" + work.path("all") + "') LIMIT 0");
        }
        Files.move(work.path("all"), files.get(0), StandardCopyOption.REPLACE_EXISTING);

        Run run = work.verify();

        assertThat(run.exitCode()).as(run.err()).isEqualTo(1);
        assertThat(run.json().get("rows").asLong()).isEqualTo(ROWS + surplus);
    }

    @Test
    void theDocumentedViewIsTheOneThatIsTested() throws Exception {
        assertThat(Files.readString(Path.of("../docs/packed.md"))).contains(PackedLayout.DUCKDB_QUERY.strip());
    }

    private List<Path> leftChunks() throws Exception {
        try (Stream<Path> files = Files.list(work.out())) {
            return files.filter(file -> file.getFileName().toString().startsWith("_left-"))
                    .toList();
        }
    }
}
