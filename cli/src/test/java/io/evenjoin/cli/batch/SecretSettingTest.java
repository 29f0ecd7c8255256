package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretSettingTest {
    @Test
    void theKeyOfACipherInAJoinsConditionIsNotStored(@TempDir Path folder) throws Exception {
        assertKeyIsNotStored(folder, "--validate=m:m");
    }

    @Test
    void norIsItLoggedByTheCheckOfUniqueKeys(@TempDir Path folder) throws Exception {
        assertKeyIsNotStored(folder, "--validate=m:1");
    }

    @Test
    void aWithheldSaltStillTellsJobsApartAndVerifyAsksForIt(@TempDir Path folder) throws Exception {
        Workspace work = Night.in(folder).work();
        String select = "--select=md5(concat(v, '|', 'marked-value')) AS h";
        work.join("--on=k", select).succeeded();

        assertThat(work.path("out/_manifest.json")).content().doesNotContain("marked-value");
        assertThat(work.join("--on=k", select)
                        .succeeded()
                        .get("already_committed")
                        .asBoolean())
                .isTrue();
        work.join("--on=k", select.replace("marked", "other")).failed(2, "OUTPUT_EXISTS", "other options");
        Run.of("verify", work.out()).failed(2, "BAD_CONDITION", "the key or the salt");
        Run.of("verify", work.out(), select).succeeded();
    }

    @Test
    void aSecretThatABatchSetsIsRedactedInTheEventLog(@TempDir Path folder) throws Exception {
        Path events = Files.createDirectory(folder.resolve("events"));

        Night.in(folder)
                .run(
                        Night.TABLES + """
                        SET fs.s3a.secret.key=marked-value;
                        SET fs.azure.account.key.ours=marked-value;
                        SET fs.azure.sas.ours=marked-value;
                        SET spark.sql.catalog.ours.credential=marked-value;
                        CREATE TABLE t USING parquet AS SELECT * FROM l JOIN r USING (k);
                        CREATE TABLE u USING parquet AS SELECT * FROM l;
                        """,
                        "--conf=spark.eventLog.enabled=true",
                        "--conf=spark.sql.catalog.ours.credential=other",
                        "--conf=spark.eventLog.compress=false",
                        "--conf=spark.eventLog.rolling.enabled=false",
                        "--conf=spark.eventLog.dir=" + events.toUri())
                .succeeded();

        assertThat(events.toFile().listFiles(file -> !file.isHidden()))
                .singleElement()
                .satisfies(log ->
                        assertThat(log).content().contains("SQLExecutionStart").doesNotContain("marked-value"));
    }

    @Test
    void aSecretThatSparkWouldNotRedactIsRefused(@TempDir Path folder) throws Exception {
        Run run = Night.in(folder)
                .run(
                        "SET spark.sql.catalog.ours.password=marked-value;\nCREATE TABLE t USING parquet AS SELECT 1 k;",
                        "--conf=spark.eventLog.enabled=true",
                        "--conf=spark.eventLog.dir=" + folder.toUri());

        run.failed(2, "BAD_OPTION", "spark.sql.catalog.ours.password", "--conf");
        assertThat(run.out() + run.err()).doesNotContain("marked-value");
    }

    private static void assertKeyIsNotStored(Path folder, String cardinality) throws Exception {
        Workspace work = Night.in(folder).work();
        Path events = Files.createDirectory(folder.resolve("events"));

        work.join(
                        "--on=k",
                        cardinality,
                        "--where=length(aes_encrypt(string(v + w), '0123456789abcdef', 'ECB')) > 0",
                        "--right-filter=md5(concat(w, '0123456789abcdef')) <> ''",
                        "--conf=spark.eventLog.enabled=true",
                        "--conf=spark.eventLog.compress=false",
                        "--conf=spark.eventLog.rolling.enabled=false",
                        "--conf=spark.eventLog.dir=" + events.toUri())
                .succeeded();

        assertThat(work.path("out/_manifest.json")).content().doesNotContain("0123456789abcdef");
        assertThat(events.toFile().listFiles(file -> !file.isHidden())[0])
                .content()
                .contains("\"sun.java.command\":\"*********(redacted)")
                .doesNotContain("0123456789abcdef");
    }
}
