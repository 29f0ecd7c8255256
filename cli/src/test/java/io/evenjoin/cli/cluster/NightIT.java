package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.cluster.TestCluster.Started;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs that share joins, on a cluster that fails. */
class NightIT {
    private static final String WINDOW = "--where \"clicked_at BETWEEN shown_at AND shown_at + INTERVAL 1 HOUR\"";
    private static final List<String> OPTIONS = List.of(
            "--how full",
            "--how left --select click_id,bid " + WINDOW,
            "--how full --right-filter viewable",
            "--how anti " + WINDOW);

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path scratch) throws Exception {
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--workers=4", "--memory=1g").succeeded();
        cluster.run("generate", "analysts", "--scale=0.02", "--out=/").succeeded();
    }

    /** With one group at a time, the first loses a worker and the second its driver. */
    @Test
    void survivesAWorkerAndRedoesOnlyWhatAKilledDriverLeft(@TempDir Path scratch) throws Exception {
        Path jobs = jobs(scratch, "/night", "device_id", "campaign_id");
        Started first = startUntilItWrites(jobs);
        for (JsonNode pid : cluster.node("worker-1").get("pids")) {
            ProcessHandle.of(pid.asLong()).ifPresent(ProcessHandle::destroyForcibly);
        }
        eventually("the first group", () -> first.errSoFar().contains("4 committed, 0 failed"));
        first.process().destroyForcibly().waitFor();

        JsonNode second = cluster.run("batch", jobs).succeeded();
        assertThat(String.join(" ", second.findValuesAsText("already_committed")))
                .isEqualTo("true true true true false false false false");
        assertThat(String.join(" ", second.findValuesAsText("shared_with"))).isEqualTo("0 0 0 0 3 3 3 3");
        verifyAll(second);
    }

    private static Started startUntilItWrites(Path jobs) throws Exception {
        Started batch = cluster.startWith(
                Map.of("EVENJOIN_LOG", "info"), "batch", jobs, "--jobs=1", "--cluster", cluster.folder());
        eventually("the join stage", () -> batch.errSoFar().contains("Round 1 joins"));
        return batch;
    }

    private static Path jobs(Path scratch, String out, String... keys) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String key : keys) {
            OPTIONS.forEach(options ->
                    lines.add("/left /right --on %s %s --out %s/%d".formatted(key, options, out, lines.size())));
        }
        return Files.write(scratch.resolve("jobs"), lines);
    }

    private static void verifyAll(JsonNode summary) throws Exception {
        for (String out : summary.findValuesAsText("out")) {
            cluster.run("verify", out).succeeded();
        }
    }
}
