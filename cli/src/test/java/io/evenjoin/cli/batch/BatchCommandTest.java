package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCommandTest {
    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables("SELECT i % 100 k, i v FROM range(1000) t(i)", "SELECT i k FROM range(50) t(i)");
    }

    @Test
    void goesOnAfterAFailureAndRedoesOnlyWhatIsNotCommitted() throws Exception {
        String jobs = """
                # The second fails only once it reads its rows.
                DIR/left DIR/right --on k --out DIR/a
                DIR/left DIR/right --on k --out DIR/b --where "left.v / right.k > %s"

                DIR/left DIR/right --on k --how anti \\
                    --out DIR/c
                """;

        Run first = batch(jobs.formatted("0"));
        assertThat(first.exitCode()).isEqualTo(2);
        assertThat(first.json().get("jobs").findValuesAsText("status"))
                .containsExactly("committed", "failed", "committed");
        assertThat(first.err()).contains("line 3: FAILED", "2 committed, 1 failed, 0 running, 0 waiting");

        Run second = batch(jobs.replace("left.v / right.k", "left.v").formatted("0"));
        assertThat(second.succeeded().findValuesAsText("already_committed")).containsExactly("true", "false", "true");
        for (String out : List.of("a", "b", "c")) {
            Run.of("verify", work.path(out)).succeeded();
        }
    }

    @Test
    void overwritesOnlyWhatIsOutOfDate() throws Exception {
        String jobs = """
                DIR/left DIR/right --on k --out DIR/a --overwrite
                DIR/left DIR/other --on k --out DIR/b --overwrite
                """;
        work.write("other/1.parquet", "SELECT 1::BIGINT k");
        batch(jobs).succeeded();

        work.write("other/2.parquet", "SELECT 2::BIGINT k");
        JsonNode second = batch(jobs).succeeded();

        assertThat(second.findValuesAsText("already_committed")).containsExactly("true", "false");
        assertThat(second.findValuesAsText("rows")).containsExactly("500", "20");
    }

    @Test
    void namesEveryMistakeAndStartsNothing() throws Exception {
        work.write("taken/1.parquet", "SELECT 1");
        batch("""
                DIR/left DIR/right --on k --out DIR/a
                DIR/left DIR/right --on key --out DIR/b
                DIR/left DIR/right --on k --hwo left --out DIR/c
                DIR/left DIR/right --on k --how left --out DIR/a
                DIR/left DIR/right --on k --out DIR/taken
                """)
                .failed(
                        2,
                        "BAD_OPTION",
                        "4 of 5",
                        "Line 2: The left table has no column 'key'",
                        "Line 3: Unknown option",
                        "Line 4: It and line 1",
                        "taken exists");

        assertThat(work.path("a")).doesNotExist();
    }

    @Test
    void splitsWordsLikeAShell() {
        assertThat(BatchFile.parse(List.of("a 'b \"c' --d=\"e #f\" '' # g"))
                        .lines()
                        .get(0)
                        .words())
                .containsExactly("a", "b \"c", "--d=e #f", "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT r'\\'",
                "SELECT R\"\\\"",
                "SELECT 1 FROM t WHERE a OR'\\';\n'",
                "SELECT 'a\\\n'",
                "SELECT /* /* a */ it's;\n */ 1",
                "SELECT /* a /*+ b */ 1",
                "SET folder=/a/*",
                "SET words=it's"
            })
    void findsTheEndOfAStatementAsSparkWould(String first) {
        String second = "SELECT /*+ a */ 'b', \"c\"";

        assertThat(BatchFile.parse((first + ";\n" + second + ";").lines().toList())
                        .lines())
                .extracting(line -> line.statement().orElse("a join"))
                .containsExactly(first, second);
    }

    @Test
    void comparesTheExpectedFinishWithTomorrowsDeadline() {
        ZonedDateTime start = ZonedDateTime.parse("2027-01-04T23:00Z");
        Deadline six = Deadline.next(LocalTime.of(6, 0), start);

        assertThat(six.against(start.plusHours(5))).isEqualTo("2 h 0 min before the deadline of Tuesday 06:00");
        assertThat(six.against(start.plusHours(8))).isEqualTo("1 h 0 min AFTER the deadline of Tuesday 06:00");
    }

    @Test
    void expectsLargeJobsToTakeTimeByTheirSizeAndTinyOnesByTheirNumber() {
        Duration hour = Duration.ofHours(1);
        WorkEstimate large = WorkEstimate.ofJob(1L << 40, 4, 1).plus(WorkEstimate.ofJob(3L << 40, 4, 0));
        WorkEstimate tiny = WorkEstimate.ofJob(1000, 4, 1).plus(WorkEstimate.ofJob(3000, 4, 0));

        assertThat(large.remaining(hour).orElseThrow()).isCloseTo(Duration.ofHours(3), Duration.ofMinutes(1));
        assertThat(tiny.remaining(hour).orElseThrow()).isCloseTo(hour, Duration.ofMinutes(1));
    }

    private Run batch(String jobs) throws Exception {
        Path file = Files.writeString(
                work.path("jobs.txt"), jobs.replace("DIR", work.folder().toString()));
        return Run.of("batch", file, "--master", "local[4]", "--deadline", "06:00");
    }
}
