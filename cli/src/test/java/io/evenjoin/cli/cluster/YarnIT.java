package io.evenjoin.cli.cluster;

import static io.evenjoin.cli.cluster.KerberizedHadoop.installedJars;
import static io.evenjoin.cli.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command line on a site's YARN and HDFS under Kerberos, which it finds through {@code SPARK_HOME} alone. */
class YarnIT {
    private static final long ROWS = 300_000L * 3 + 100_000;
    private static final String CLUSTER_MODE = "--deploy-mode=cluster";

    @AutoClose
    private static KerberizedHadoop site;

    @BeforeAll
    static void start(@TempDir Path scratch) throws Exception {
        site = new KerberizedHadoop(scratch);
        site.start(2, Duration.ofDays(1));
        Workspace tables = new Workspace(scratch.resolve("tables"))
                .tables(
                        "SELECT i, CASE WHEN i < 300000 THEN i % 100 ELSE i END k FROM range(400000) t(i)",
                        "SELECT i % 100 k FROM range(300) t(i)");
        site.shell("-put", tables.folder(), "/user/analyst/tables");
    }

    /** Each node first downloads over 200 jars, one by one. On a busy machine that outlasts the job's wait for workers, so Spark's start awaits them. */
    @Test
    void joinsInClientModeAfterKinitWithNothingInstalledOnTheCluster() throws Exception {
        JsonNode summary = site.evenjoin(
                        site.ticketOf("analyst"),
                        joinInto("client"),
                        "--queue=nightly",
                        "--min-workers=2",
                        "--conf=spark.scheduler.maxRegisteredResourcesWaitingTime=5min")
                .finish()
                .succeeded();

        assertThat(summary.get("workers")).hasSize(2);
        assertExact("client");
        assertThat(site.applications("-list", "-appStates", "FINISHED"))
                .containsPattern("evenjoin\\s+SPARK\\s+analyst\\s+(root\\.)?nightly\\s+FINISHED\\s+SUCCEEDED");
    }

    @Test
    void joinsInClusterModeThoughItsDriverIsKilled() throws Exception {
        TestCluster.Started job = asAnalyst(joinInto("cluster"), CLUSTER_MODE, napping());
        eventually("the executors", () -> site.containers("ExecutorBackend").size() == 2);
        List<ProcessHandle> driver = site.containers("ApplicationMaster");
        assertThat(driver).hasSize(1).allMatch(ProcessHandle::destroyForcibly);

        assertThat(job.finish().succeeded().get("rows").asLong()).isEqualTo(ROWS);
        assertExact("cluster");
        JsonNode again =
                asAnalyst(joinInto("cluster"), CLUSTER_MODE, napping()).finish().succeeded();
        assertThat(again.get("already_committed").asBoolean()).isTrue();
    }

    @Test
    void joinsUnderDynamicAllocationFromZeroThoughAnExecutorIsKilled() throws Exception {
        TestCluster.Started job = asAnalyst(
                joinInto("elastic"),
                napping(),
                "--conf=spark.executor.instances=0",
                "--conf=spark.dynamicAllocation.enabled=true",
                "--conf=spark.dynamicAllocation.maxExecutors=3");
        eventually("the executors", () -> site.containers("ExecutorBackend").size() > 1);
        site.containers("ExecutorBackend").get(0).destroyForcibly();

        job.finish().succeeded();
        assertExact("elastic");
    }

    @Test
    void argumentsReachTheContainerAsTheyWereGiven() throws Exception {
        String name = "a\\\\b}}$HOME";

        Run run = asAnalyst(joinInto("quoted"), CLUSTER_MODE, "--select=left.`" + name + "`")
                .finish();

        run.failed(2, "UNKNOWN_COLUMN", name);
    }

    @Test
    void anErrorInTheContainerIsTheCommands() throws Exception {
        Run run = asAnalyst(joinInto("wrong"), CLUSTER_MODE, "--select=nope").finish();

        run.failed(2, "UNKNOWN_COLUMN", "nope", "is FAILED");
        assertThat(site.shell("-ls", "/user/analyst/.sparkStaging")).doesNotContain("evenjoin-");
    }

    @Test
    void aSignalEndsTheWaitInAQueue() throws Exception {
        for (String mode : List.of("client", "cluster")) {
            TestCluster.Started job = site.evenjoin(
                    site.ticketOf("analyst"),
                    joinInto("never"),
                    "--queue=paused",
                    "--deploy-mode=" + mode,
                    installedJars());
            eventually("the application", () -> site.applications("-list").contains("paused"));
            TestCluster.signal("TERM", job.process().pid());

            assertThat(job.finish().exitCode()).isEqualTo(mode.equals("client") ? 4 : 5);
            assertThat(site.applications("-list")).doesNotContain("paused");
        }
    }

    @Test
    void refusesAStranger() throws Exception {
        for (String mode : List.of("--deploy-mode=client", CLUSTER_MODE)) {
            site.evenjoin(Map.of(), joinInto("stolen"), "--queue=nightly", mode)
                    .finish()
                    .failed(2, "NOT_AUTHENTICATED", "kinit", "--keytab");
        }
        site.evenjoin(
                        Map.of(),
                        joinInto("stolen"),
                        "--principal=analyst",
                        site.keytabOf("stranger").get(1))
                .finish()
                .failed(2, "NOT_AUTHENTICATED", "stranger.keytab");
        for (String where : List.of("--master=local", "--deploy-mode=client", CLUSTER_MODE)) {
            site.evenjoin(site.ticketOf("stranger"), joinInto("stolen"), "--queue=nightly", where)
                    .finish()
                    .failed(2, "BAD_OPTION", "Permission denied: user=stranger");
        }
        assertThat(site.shell("-ls", "/user/analyst")).doesNotContain("stolen");
    }

    @Test
    void namesAQueueThatMayNotBeUsed() throws Exception {
        site.evenjoin(site.ticketOf("analyst"), joinInto("queued"), "--queue=default", installedJars())
                .finish()
                .failed(2, "BAD_OPTION", "permission to submit", "--queue");
        site.evenjoin(site.ticketOf("analyst"), joinInto("queued"), "--queue=nighly", CLUSTER_MODE, installedJars())
                .finish()
                .failed(2, "BAD_OPTION", "nighly");
    }

    /** Makes the job last long enough for a fault to hit it. */
    private static String napping() {
        return "--select=left.*, if(i = 0, reflect('java.lang.Thread', 'sleep', 3000L), NULL) AS nap";
    }

    private static TestCluster.Started asAnalyst(List<String> join, String... more) throws IOException {
        return site.evenjoin(
                Map.of(), join, site.keytabOf("analyst"), "--queue=nightly", installedJars(), List.of(more));
    }

    private static List<String> joinInto(String out) {
        String home = "/user/analyst/";
        return List.of(
                "join", home + "tables/left", home + "tables/right", "--on=k", "--how=full", "--out=" + home + out);
    }

    private static void assertExact(String out) throws Exception {
        List<String> ignored = out.equals("client") ? List.of() : List.of("--ignore=nap");
        Run verify =
                site.evenjoin(site.ticketOf("analyst"), "verify", out, ignored).finish();
        assertThat(verify.succeeded().get("rows").asLong()).isEqualTo(ROWS);
    }
}
