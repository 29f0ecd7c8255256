package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusalTest {
    private static final String TABLE =
            "SELECT if(i %% 2 = 0, 'no device', i::VARCHAR) k, i AS t, md5(i::VARCHAR) payload FROM range(%d) t(i)";

    private Workspace work;

    @BeforeEach
    void start(@TempDir Path folder) {
        work = new Workspace(folder);
    }

    @Test
    void refusesOneRowOverTheLimitAndNotOneRowFewer() throws Exception {
        tables(2000);
        work.join("--on=k", "--max-output-rows=1000999")
                .failed(
                        3,
                        "RESULT_TOO_LARGE",
                        "at least 1,001,000 rows",
                        "'no device': 1,000 left rows x 1,000 right rows",
                        "evenjoin join " + work.path("left"),
                        "--max-output-rows=1000999 --packed",
                        "--never-match 'no device'",
                        "evenjoin sql '--master=local[3]' --table l=" + work.path("left"),
                        "/*+ EVENJOIN */ COLUMN, count(*) FROM l INNER JOIN r ON l.k = r.k GROUP BY ALL'");
        assertThat(work.folder().toFile().list()).containsExactlyInAnyOrder("left", "right");
        work.join("--on=k", "--max-output-rows=1.001e6").succeeded();
    }

    @Test
    void letsAConditionPruneTheProduct() throws Exception {
        tables(2000);
        work.join("--on=k", "--where=left.t = right.t + 0 * left.t", "--max-output-rows=2000")
                .succeeded();
    }

    @Test
    @Tag("slow")
    void stopsAConditionalJoinThatReallyExceedsTheLimit() throws Exception {
        tables(200_000);
        // Too few pairs pass for a sample to prove anything.
        work.join("--on=k", "--where=(left.t + right.t) % 1000 = 0", "--max-output-rows=1e6")
                .failed(3, "RESULT_TOO_LARGE", "passed the limit of 1,000,000 rows", "'no device'", "Narrow");
        assertThat(work.folder().toFile().list()).containsExactlyInAnyOrder("left", "right");
    }

    @Test
    @Tag("slow")
    void explainsAndRefusesAConditionThatMostPairsPass() throws Exception {
        tables(200_000);
        JsonNode explained = Run.of(
                        "explain",
                        work.path("left"),
                        work.path("right"),
                        "--on=k",
                        "--where=right.t <= left.t",
                        "--max-output-rows=1e9",
                        "--master=local[2]")
                .succeeded();
        assertThat(explained.get("estimated_rows").asDouble()).isBetween(4e9, 6e9);
        assertThat(explained.get("would_be_refused").asBoolean()).isTrue();
        work.join("--on=k", "--where=right.t <= left.t", "--max-output-rows=1e9")
                .failed(3, "RESULT_TOO_LARGE", "would have at least", "'no device'", "Narrow");
        assertThat(work.folder().toFile().list()).containsExactlyInAnyOrder("left", "right");
    }

    @Test
    void predictsTheBytesThatAreWritten() throws Exception {
        tables(200_000);
        JsonNode explained = Run.of("explain", work.path("left"), work.path("right"), "--on=k", "--master=local[1]")
                .succeeded();
        Run.of("join", work.path("left"), work.path("right"), "--on=k", "--master=local[1]", "--out", work.out())
                .succeeded();
        assertThat(explained.get("estimated_bytes").asDouble() / PathUtils.sizeOfDirectory(work.out()))
                .isBetween(0.4, 1.2);
    }

    private void tables(int rows) throws Exception {
        work.tables(TABLE.formatted(rows), TABLE.formatted(rows));
    }
}
