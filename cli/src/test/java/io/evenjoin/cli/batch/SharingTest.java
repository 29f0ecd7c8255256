package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.reference.duckdb.DuckDb;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs of a batch that share a join end as they would have by themselves. */
class SharingTest {
    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables(
                        "SELECT nullif(i % 100, 7) k, i v, i % 3 c, CASE WHEN i = 99 THEN 'x' ELSE '1' END t FROM range(1000) t(i)",
                        "SELECT i % 60 - 10 k, i w, i % 3 c FROM range(120) t(i)");
    }

    @Test
    void groupsByTablesAndKey() throws Exception {
        work.write("other/1.parquet", "SELECT 1::BIGINT k");
        String jobs = """
                DIR/left DIR/right --on k --how left --out DIR/1
                DIR/left DIR/right --on c --select "v, w" --out DIR/2
                DIR/left DIR/right --on k --how full --where "v BETWEEN w AND w + 100" --right-filter "w > 20" --out DIR/3
                DIR/left DIR/other --on k --out DIR/4
                DIR/left DIR/right --on k --nulls-equal --out DIR/5
                DIR/left DIR/right --on k --how semi --validate m:m --out DIR/6
                DIR/left DIR/right --on k --packed --out DIR/7
                DIR/left DIR/right --on c --how right --select "v + w AS sum" --indicator --out DIR/8
                DIR/left DIR/right --on k --how anti --never-match 3 --out DIR/9
                """;
        Run explained = batch(jobs, "--explain");
        assertThat(explained.succeeded().findValues("lines"))
                .map(JsonNode::toString)
                .containsExactly("[1,3,6,9]", "[2,8]", "[4]", "[5]", "[7]");
        assertThat(explained.out()).contains("Line 7 runs by itself: its result is packed.");
        assertThat(work.path("1")).doesNotExist();
        assertThat(sharedWith(batch(jobs).succeeded())).isEqualTo("3 1 3 0 0 3 0 1 3");
        verify(1, 2, 3, 4, 5, 6, 7, 8, 9);
        assertThat(sharedWith(batch(jobs.replace("--out DIR/", "--out DIR/a"), "--no-sharing")
                        .succeeded()))
                .isEqualTo("0 0 0 0 0 0 0 0 0");
    }

    @Test
    void oneJobsErrorOrRefusalFailsNoOther() throws Exception {
        Run run = batch("""
                DIR/left DIR/right --on k --how full --out DIR/1
                DIR/left DIR/right --on k --where "v / (w - 30) > 0" --out DIR/2
                DIR/left DIR/right --on k --select "v / (w - 30) AS ratio" --out DIR/3
                DIR/left DIR/right --on k --max-output-rows 10 --out DIR/4
                DIR/left DIR/right --on k --validate 1:1 --out DIR/5
                DIR/left DIR/right --on k --how left --left-filter "CAST(t AS INT) > 0" --out DIR/6
                DIR/left DIR/right --on k --how left --max-output-rows 10000 --select v --out DIR/7
                # The row whose cast fails has no partner, so by itself this job never evaluates it.
                DIR/left DIR/right --on k --how left --where "CAST(t AS INT) > 0" --out DIR/8
                """, "--report", work.path("night.html").toString(), "--deadline", "06:00");
        JsonNode jobs = run.json().get("jobs");
        assertThat(jobs.findValuesAsText("status"))
                .containsExactly(
                        "committed", "failed", "failed", "refused", "failed", "failed", "committed", "committed");
        assertThat(jobs.findValuesAsText("error"))
                .containsExactly(
                        "BAD_CONDITION", "BAD_CONDITION", "RESULT_TOO_LARGE", "DUPLICATE_KEY", "BAD_CONDITION");
        assertThat(sharedWith(run.json())).matches("7 0 0 0 7 0 7 0");
        assertThat(work.path("night.html"))
                .content()
                .contains(
                        "<b>3 of 8</b>",
                        "Line 4, RESULT_TOO_LARGE",
                        "Lines 1, 2, 3, 4, 5, 6, 7, 9 share one join",
                        "the deadline of");
        verify(1, 7);
        assertThat(jobs.get(7).get("rows")).isEqualTo(jobs.get(6).get("rows"));
        try (Stream<Path> entries = Files.list(work.folder())) {
            assertThat(entries.map(entry -> entry.getFileName().toString()))
                    .containsExactlyInAnyOrder("left", "right", "jobs.txt", "night.html", "1", "7", "8");
        }
    }

    @Test
    void aNarrowWindowDoesNotWaitForAGiantProduct() throws Exception {
        work.tables("SELECT 1 k, i v FROM range(4000) t(i)", "SELECT 1 k, i w FROM range(4000) t(i)");
        JsonNode result = batch("""
                DIR/left DIR/right --on k --out DIR/1
                DIR/left DIR/right --on k --where "v BETWEEN w AND w + 1" --out DIR/2
                DIR/left DIR/right --on k --how left --select v --out DIR/3
                DIR/left DIR/right --on k --how full --where "v BETWEEN w AND w + 1" --out DIR/4
                DIR/left DIR/right --on k --how anti --out DIR/5
                """).succeeded();
        assertThat(sharedWith(result)).isEqualTo("1 1 1 1 0");
        assertThat(result.findValuesAsText("rows")).containsExactly("16000000", "7999", "16000000", "7999", "0");
    }

    @Test
    void jobsOnOtherPartitionsReadOnlyTheirOwn() throws Exception {
        work.write("days/day=1/1.parquet", "SELECT i k FROM range(30) t(i)")
                .write("days/day=2/1.parquet", "SELECT i + 20 k FROM range(50) t(i)");
        JsonNode result = batch("""
                DIR/days DIR/right --on k --how full --left-filter "day = 1" --out DIR/1
                DIR/days DIR/right --on k --how full --left-filter "day = 2" --out DIR/2
                DIR/days DIR/right --on k --how left --left-filter "day < 2 AND k > 5" --out DIR/3
                DIR/days DIR/right --on k --how full --left-filter "day = 1 OR k > 60" --out DIR/4
                DIR/days DIR/right --on k --how full --out DIR/5
                """).succeeded();
        assertThat(sharedWith(result)).isEqualTo("1 0 1 1 1");
        verify(1, 2, 3, 4, 5);
    }

    @Test
    void statementsShareWithOtherJobsAndAreNotRepeated() throws Exception {
        String jobs = """
                DIR/left DIR/right --on k --how left --select "v, w" --left-filter "v > 500" --out DIR/1
                -- As an analyst wrote them.
                CREATE TEMPORARY VIEW clicks USING parquet OPTIONS (path 'DIR/left');
                create or replace temp view shown as select * from parquet.`DIR/right`;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet
                SELECT c.v, s.w  -- neither this;
                FROM clicks c LEFT JOIN shown s ON s.k = c.k
                WHERE c.v > 500 AND c.t <> 'nor this;
                ';
                WITH early AS (SELECT k, w FROM shown WHERE w < 70)
                INSERT OVERWRITE DIRECTORY 'DIR/3' USING parquet
                SELECT k, v, w FROM clicks FULL JOIN early USING (k) WHERE w IS NULL OR w > 3;  -- the end
                INSERT OVERWRITE DIRECTORY 'DIR/4' USING parquet SELECT v, rand() r FROM clicks JOIN shown USING (k)
                """;
        JsonNode first = batch(jobs).succeeded();
        assertThat(first.findValuesAsText("line")).containsExactly("1", "5", "10", "13");
        assertThat(sharedWith(first)).isEqualTo("2 2 2 0");
        verify(1);
        assertThat(rows("FROM 'DIR/2/*.parquet'")).isEqualTo(rows("FROM 'DIR/1/*.parquet'"));
        assertThat(rows("FROM 'DIR/3/*.parquet'")).isEqualTo(rows("""
                SELECT k, v, w FROM 'DIR/left/*.parquet' FULL JOIN (FROM 'DIR/right/*.parquet' WHERE w < 70) USING (k)
                WHERE w IS NULL OR w > 3"""));
        assertThat(batch(jobs).succeeded().findValuesAsText("already_committed"))
                .containsExactly("true", "true", "true", "false");
        assertThat(batch(jobs.replace("w < 70", "w < 71")).succeeded().findValuesAsText("already_committed"))
                .containsExactly("true", "true", "false", "false");
    }

    private List<List<String>> rows(String query) throws Exception {
        try (DuckDb duckDb = new DuckDb(work.folder())) {
            return duckDb.query("FROM (" + query.replace("DIR/", work.folder() + "/") + ") ORDER BY ALL");
        }
    }

    private void verify(int... jobs) {
        IntStream.of(jobs)
                .forEach(job -> Run.of("verify", work.path(String.valueOf(job))).succeeded());
    }

    private static String sharedWith(JsonNode summary) {
        return String.join(" ", summary.findValuesAsText("shared_with"));
    }

    private Run batch(String jobs, String... options) throws Exception {
        Path file = Files.writeString(work.path("jobs.txt"), jobs.replace("DIR/", work.folder() + "/"));
        return Run.of("batch", file, "--master", "local[4]", List.of(options));
    }
}
