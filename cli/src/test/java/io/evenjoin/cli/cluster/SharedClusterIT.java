package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static io.evenjoin.cli.cluster.TestCluster.signal;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.cluster.TestCluster.Started;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedClusterIT {
    @AutoClose
    private TestCluster cluster;

    @Test
    void jobsTakeTurnsAndAFrozenClientLosesItsOwn(@TempDir Path scratch) throws Exception {
        cluster = new TestCluster(scratch);
        cluster.run("cluster", "up", "--workers=3", "--memory=1g").succeeded();
        cluster.run("generate", "nightly", "--scale=0.01", "--out=/").succeeded();

        Started frozen = startJoin("/frozen");
        eventually("an executor", () -> cluster.node("worker-0").get("pids").size() > 3);
        signal("STOP", frozen.process().pid());
        Started first = startJoin("/first");
        Started second = startJoin("/second");

        for (Started join : new Started[] {first, second}) {
            JsonNode summary = join.finish().succeeded();
            assertThat(join.errSoFar()).contains("Waiting for the workers");
            assertThat(summary.get("workers")).hasSize(3);
            cluster.run("verify", summary.get("out").asText()).succeeded();
        }
    }

    private Started startJoin(String out) throws IOException {
        return cluster.startOnCluster("join", "/left", "/right", "--on=device_id", "--how=full", "--out", out);
    }
}
