package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Workspace;
import io.evenjoin.core.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretSettingTest {
    @Test
    void aSecretThatABatchSetsIsRedactedInTheEventLog(@TempDir Path folder) throws Exception {
        assertIsRedacted("fs.s3a.secret.key", folder);
    }

    @Test
    @KnownBug("O4")
    void soIsAzuresKey(@TempDir Path folder) throws Exception {
        assertIsRedacted("fs.azure.account.key.ours", folder);
    }

    @Test
    @KnownBug("O4")
    void theKeyOfACipherInAJoinsConditionIsNotStored(@TempDir Path folder) throws Exception {
        Workspace work = Night.in(folder).work();

        work.join("--on=k", "--where=length(aes_encrypt(string(v + w), '0123456789abcdef', 'ECB')) > 0")
                .succeeded();

        assertThat(work.path("out/_manifest.json")).content().doesNotContain("0123456789abcdef");
    }

    private static void assertIsRedacted(String setting, Path folder) throws Exception {
        Path events = Files.createDirectory(folder.resolve("events"));

        Night.in(folder)
                .run(
                        Night.TABLES + """
                        SET %s=marked-value;
                        CREATE TABLE t USING parquet AS SELECT * FROM l JOIN r USING (k);
                        CREATE TABLE u USING parquet AS SELECT * FROM l;
                        """.formatted(setting),
                        "--conf=spark.eventLog.enabled=true",
                        "--conf=spark.eventLog.compress=false",
                        "--conf=spark.eventLog.rolling.enabled=false",
                        "--conf=spark.eventLog.dir=" + events.toUri())
                .succeeded();

        assertThat(events.toFile().listFiles(file -> !file.isHidden()))
                .singleElement()
                .satisfies(log ->
                        assertThat(log).content().contains("SQLExecutionStart").doesNotContain("marked-value"));
    }
}
