package io.evenjoin.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.spark.report.PlainHashJoin;
import io.evenjoin.storage.commit.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportPageTest {
    private static Workspace work;

    @BeforeAll
    static void joinOnAHostileKey(@TempDir Path folder) throws Exception {
        String table = "SELECT if(i < 20000, '<script>${job}%s', i::VARCHAR) k FROM range(30000) t(i)";
        work = new Workspace(folder).tables(table, table);
        work.join("--on", "k", "--never-match", "secret", "--conf=spark.evenjoin.shownKeys=5")
                .succeeded();
    }

    @Test
    void escapesKeysAndLoadsNothing() throws Exception {
        assertThat(page())
                .contains("&lt;script&gt;${job}%s", "400,000,000", "hot in both", "secret", "profile")
                .doesNotContain("<script", "src=", "href=");
    }

    @Test
    void saysWhereTheCoresTimeWent() throws Exception {
        assertThat(page())
                .containsPattern(
                        "</h1>\\s*<p class=\"lead\">The job took [^<]+, of which the largest part, \\d+%, went to")
                .containsPattern("<td>join 1</td>(\\s*<td>[\\d.]+</td>){4}(\\s*<td>\\d+%</td>){4}");
    }

    @Test
    void redactsKeys() throws Exception {
        assertThat(page("--redact")).contains("key 1", "400,000,000").doesNotContain("script&gt;", "secret");
    }

    @Test
    void givesAPlainHashJoinsOneWorkerTheWholeHotKey() {
        JoinReport report = Manifest.read(
                        new Configuration(),
                        new org.apache.hadoop.fs.Path(work.out().toString()))
                .report();

        assertThat(Arrays.stream(PlainHashJoin.loadRatios(report)).max().orElseThrow())
                .isCloseTo(report.workers().size(), within(0.01));
    }

    private static String page(String... options) throws Exception {
        Run.of("report", work.out(), "--out", work.path("page.html"), Arrays.asList(options))
                .succeeded();
        return Files.readString(work.path("page.html"));
    }
}
