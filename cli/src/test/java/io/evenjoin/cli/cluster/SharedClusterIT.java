package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static io.evenjoin.cli.cluster.TestCluster.signal;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.cluster.TestCluster.Started;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedClusterIT {
    private static final List<String> JOIN = List.of("join", "/left", "/right", "--on=device_id", "--how=full");

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path scratch) throws Exception {
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--workers=3", "--memory=1g").succeeded();
        cluster.run("generate", "nightly", "--scale=0.01", "--out=/").succeeded();
    }

    @Test
    void jobsQueueAndAFrozenClientLosesItsWorkers() throws Exception {
        Started frozen = cluster.startHeld(JOIN, "--out", "/frozen");
        eventually("an executor", () -> cluster.node("worker-0").get("pids").size() > 3);
        for (ProcessHandle client : frozen.process().descendants().toList()) {
            signal("STOP", client.pid());
        }
        Started first = startJoin("/first");
        Started second = startJoin("/second");

        for (Started join : new Started[] {first, second}) {
            JsonNode summary = join.finish().succeeded();
            assertThat(join.errSoFar()).contains("Waiting for the workers");
            assertThat(summary.get("workers")).hasSize(3);
            cluster.run("verify", summary.get("out").asText()).succeeded();
        }
    }

    /**
     * The large job has thousands of tasks and minutes of work. A small job that waited for one of its stages would end
     * after it.
     */
    @Test
    void smallJobsOfABatchOvertakeALargeOne(@TempDir Path scratch) throws Exception {
        Path jobs = Files.writeString(scratch.resolve("jobs"), """
                /left /left --on country --where "crc32(concat(left.click_id, right.click_id)) < 0" --out /giant
                /right /right --on impression_id --out /small/1
                /right /right --on impression_id --out /small/2
                /right /right --on impression_id --out /small/3
                /right /right --on impression_id --out /small/4
                """);
        Started batch =
                cluster.startOnCluster("batch", jobs, "--jobs=2", "--no-sharing", "--conf=spark.evenjoin.cores=3000");
        eventually(
                "the small jobs, or the giant",
                () -> batch.errSoFar().lines().anyMatch(line -> line.matches("line [15]: .*")));
        signal("TERM", batch.process().pid());

        Run stopped = batch.finish();
        assertThat(stopped.json().get("jobs").findValuesAsText("status"))
                .as(stopped.err())
                .containsExactly("failed", "committed", "committed", "committed", "committed");
        assertThat(stopped.exitCode()).isEqualTo(4);
    }

    private Started startJoin(String out) throws IOException {
        return cluster.startOnCluster(JOIN, "--out", out);
    }
}
