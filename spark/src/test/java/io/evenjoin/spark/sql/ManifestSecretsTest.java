package io.evenjoin.spark.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestSecretsTest {
    private static final String KEY = "0123456789abcdef";

    @Test
    void theKeyOfACipherIsNotStored(@TempDir Path folder) throws IOException {
        try (TestSessions sessions = new TestSessions(folder)) {
            sessions.newSession()
                    .sql("SELECT /*+ EVENJOIN(r) */ a, b FROM l JOIN r ON l.k = r.k"
                            + " AND length(aes_encrypt(text || b, '" + KEY + "', 'ECB')) > 0")
                    .write()
                    .parquet(folder + "/out");
        }

        assertThat(Files.readString(folder.resolve("out/_manifest.json")))
                .doesNotContainIgnoringCase(KEY, HexFormat.of().formatHex(KEY.getBytes(UTF_8)));
    }
}
