package io.evenjoin.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Workspace;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs on YARN that have a task which sleeps for longer than a delegation token of HDFS lives, and then writes. */
class ExpiringTokensIT {
    private static final Duration TOKEN_LIFETIME = Duration.ofSeconds(60);

    @Test
    void aJobOutlastsItsTokensOnlyWithAKeytab(@TempDir Path scratch) throws Exception {
        try (KerberizedHadoop site = new KerberizedHadoop(scratch)) {
            site.start(2, TOKEN_LIFETIME);
            Workspace tables = new Workspace(scratch.resolve("tables"))
                    .tables("SELECT i, i k FROM range(1000) t(i)", "SELECT i k FROM range(2000) t(i)");
            site.shell("-put", tables.folder(), "/user/analyst/tables");

            List<String> keytab = site.keytabOf("analyst");
            TestCluster.Started client = site.evenjoin(Map.of(), joinInto("client"), keytab);
            TestCluster.Started cluster = site.evenjoin(Map.of(), joinInto("cluster"), keytab, "--deploy-mode=cluster");
            TestCluster.Started ticket = site.evenjoin(site.ticketOf("analyst"), joinInto("ticket"));

            client.finish().succeeded();
            cluster.finish().succeeded();
            ticket.finish().failed(2, "NOT_AUTHENTICATED", "--keytab");
            for (String out : List.of("client", "cluster")) {
                TestCluster.Started verify = site.evenjoin(Map.of(), "verify", out, "--ignore=nap", keytab);
                assertThat(verify.finish().succeeded().get("rows").asLong()).isEqualTo(2000);
            }
            assertThat(site.shell("-ls", "/user/analyst")).doesNotContain("ticket");
        }
    }

    private static List<String> joinInto(String out) {
        long napMillis = TOKEN_LIFETIME.plusSeconds(2).toMillis();
        return List.of(
                "join",
                "tables/left",
                "tables/right",
                "--on=k",
                "--how=full",
                "--select=left.*, if(i = 0, reflect('java.lang.Thread', 'sleep', " + napMillis + "L), NULL) AS nap",
                "--out=" + out,
                "--queue=nightly",
                "--conf=spark.executor.instances=1",
                // No retry may hide a task that was refused.
                "--conf=spark.task.maxFailures=1",
                KerberizedHadoop.installedJars());
    }
}
