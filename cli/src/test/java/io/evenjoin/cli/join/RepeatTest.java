package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeating a command's text does not always repeat its join: the time and the settings matter too. */
class RepeatTest {
    private Workspace work;

    /** A row for every 10 ms of the next ten minutes, so that a later "now" gives other rows. */
    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables("SELECT 1 k, now() + to_milliseconds(10 * i) t FROM range(60000) t(i)", "SELECT 1 k, now() u");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t < current_timestamp()",
                "t BETWEEN u AND now()",
                "t < TIMESTAMP 'now'",
                "t < 'now'",
                "t < nvl(NULL, localtimestamp())"
            })
    void aResultOfAnEarlierTimeIsStaleAndStillVerifies(String where) {
        JsonNode first = work.join("--on=k", "--where", where).succeeded();

        work.join("--on=k", "--where", where)
                .failed(2, "STALE_RESULT", "This command committed " + first.get("rows") + " rows");
        work.verify().succeeded();
    }

    @Test
    void aConditionThatStillMeansTheSameIsCommitted() throws Exception {
        String[] options = {"--on=k", "--where=string(left.k) <> current_user() AND year(t) > sign(unix_timestamp())"};
        work.join(options).succeeded();
        assertThat(work.join(options).succeeded().get("already_committed").asBoolean())
                .isTrue();

        Path manifest = work.out().resolve("_manifest.json");
        Files.writeString(manifest, Files.readString(manifest).replaceFirst("= '\\w+'", "= 'someone else'"));
        work.join(options).failed(2, "STALE_RESULT", "someone else");
    }

    @Test
    void aResultOfAnOlderVersionStandsForNoRepeatAndStillVerifies() throws Exception {
        String jobId = "(?s).*\"jobId\" : (\\S+).*";
        work.join("--on=k").succeeded();
        Path manifest = work.out().resolve("_manifest.json");
        String old = Files.readString(manifest).replaceFirst(",\\s*\"revision\" : \\d+", "");
        Files.writeString(manifest, old);

        work.verify().succeeded();
        work.join("--on=k").failed(2, "OUTPUT_EXISTS", "older evenjoin", "--overwrite");
        String line = work.path("left") + " " + work.path("right") + " --on k --overwrite --out " + work.out();
        Run.of("batch", Files.writeString(work.path("night"), line), "--master=local[2]")
                .succeeded();
        assertThat(Files.readString(manifest).replaceFirst(jobId, "$1")).isNotEqualTo(old.replaceFirst(jobId, "$1"));
    }

    @Test
    void aSettingThatMayChangeRowsMakesAnotherJoin() {
        work.join("--on=k").succeeded();

        work.join("--on=k", "--conf=spark.sql.shuffle.partitions=7", "--conf=spark.sql.ansi.enabled=true")
                .succeeded();
        work.join("--on=k", "--conf=spark.sql.ansi.enabled=false").failed(2, "OUTPUT_EXISTS", "other options");
        work.join("--on=k", "--conf=spark.sql.legacy.timeParserPolicy=LEGACY")
                .failed(2, "OUTPUT_EXISTS", "other options");
    }

    @Test
    void aStaleLineOfABatchStopsNoOtherAndIsRedoneIfItOverwrites() throws Exception {
        String line = work.path("left") + " " + work.path("right") + " --on k --where t<now() --out ";
        String two = line + work.path("kept") + "\n" + line + work.path("redone") + " --overwrite\n";
        batch(two).succeeded();

        JsonNode jobs = batch(two + line + work.path("new")).json().get("jobs");

        assertThat(jobs.get(0).get("error").asText()).isEqualTo("STALE_RESULT");
        assertThat(jobs.findValuesAsText("status")).containsExactly("failed", "committed", "committed");
        assertThat(jobs.findValuesAsText("already_committed")).containsExactly("false", "false");
    }

    private Run batch(String lines) throws Exception {
        return Run.of("batch", Files.writeString(work.path("jobs"), lines), "--master=local[2]");
    }
}
