package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretSettingTest {
    @Test
    void aSecretThatABatchSetsIsRedactedInTheEventLog(@TempDir Path folder) throws Exception {
        Path events = Files.createDirectory(folder.resolve("events"));

        Night.in(folder)
                .run(
                        Night.TABLES + """
                        SET fs.s3a.secret.key=marked-value;
                        CREATE TABLE t USING parquet AS SELECT * FROM l JOIN r USING (k);
                        """,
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
