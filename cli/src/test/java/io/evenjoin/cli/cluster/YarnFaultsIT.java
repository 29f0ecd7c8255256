package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.cli.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three machines fails, with its data node, its node manager and its containers, while a skewed join writes its result. */
class YarnFaultsIT {
    @AutoClose
    private KerberizedHadoop site;

    @BeforeEach
    void start(@TempDir Path scratch) throws Exception {
        site = new KerberizedHadoop(scratch);
        site.start(3, Duration.ofDays(1));
        Run.of("generate", "nightly", "--scale=0.05", "--seed=1", "--out", scratch.resolve("tables"))
                .succeeded();
        site.shell("-put", scratch.resolve("tables"), "/user/analyst/tables");
    }

    @Test
    void anExecutorsMachineIsKilled() throws Exception {
        TestCluster.Started job = startWriting("client");

        site.machineOf(site.containers("ExecutorBackend").get(0)).forEach(ProcessHandle::destroyForcibly);

        assertCommittedOnceAfter(Instant.now(), job);
    }

    @Test
    void theDriversMachineIsFrozenUntilAnotherDriverRuns() throws Exception {
        TestCluster.Started job = startWriting("cluster");
        List<ProcessHandle> machine =
                site.machineOf(site.containers("ApplicationMaster").get(0));

        signal("STOP", machine);
        eventually("a second driver", () -> site.containers("ApplicationMaster").size() == 2);
        Instant thawed = Instant.now();
        signal("CONT", machine);

        assertCommittedOnceAfter(thawed, job);
    }

    /** Returns once a task has a file. A dozen of the pairs sleep, so that the fault comes before the commit. */
    private TestCluster.Started startWriting(String mode) throws IOException {
        TestCluster.Started job = site.evenjoin(
                Map.of(),
                List.of("join", "tables/left", "tables/right", "--on=device_id", "--how=full", "--out=joined"),
                "--select=left.*, right.*, if(xxhash64(left.click_id, right.impression_id) % 2000000 = 0,"
                        + " reflect('java.lang.Thread', 'sleep', 3000L), NULL) AS nap",
                List.of("--deploy-mode=" + mode, "--queue=nightly", "--conf=spark.executor.instances=3"),
                site.keytabOf("analyst"),
                KerberizedHadoop.installedJars());
        eventually(
                "a staged file",
                () -> site.shell("-ls", "-R", "/user/analyst").matches("(?s).*\\.staging/\\S*/part-.*"));
        return job;
    }

    private void assertCommittedOnceAfter(Instant fault, TestCluster.Started job) throws Exception {
        long rows = job.finish().succeeded().get("rows").asLong();
        // The manifest's time is taken before the commit begins.
        JsonNode manifest = new ObjectMapper().readTree(site.shell("-cat", "/user/analyst/joined/_manifest.json"));
        assertThat(Instant.parse(manifest.get("committedAt").asText())).isAfter(fault);
        Run verify = site.evenjoin(site.ticketOf("analyst"), "verify", "joined", "--ignore=nap")
                .finish();
        assertThat(verify.succeeded().get("rows").asLong()).isEqualTo(rows);
    }

    /** A short-lived helper of the node manager may have ended since it was listed. */
    private static void signal(String signal, List<ProcessHandle> processes) throws Exception {
        for (ProcessHandle process : processes) {
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                    .start()
                    .waitFor();
        }
    }
}
