package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site's settings for privacy hold in what our write stores. */
class PrivateResultTest {
    private static final String JOIN =
            "SELECT a, b FROM l JOIN r ON concat('user-', l.k) = concat('user-', r.k) AND hash(a, 'salt-1') < b";

    private static TestSessions sessions;
    private final SparkSession spark = sessions.newSession();

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @Test
    void byDefaultTheManifestHasNoKeyAndNoConstant() throws IOException {
        assertThat(manifest()).contains("l.k").doesNotContain("user-", "salt-1");
    }

    @Test
    void itHasKeysOnRequest() throws IOException {
        spark.conf().set(Setting.SHOWN_KEYS.key(), 5);

        assertThat(manifest()).contains("user-0").doesNotContain("salt-1");
    }

    @Test
    void aRedactionPatternKeepsThemOutEvenThen() throws IOException {
        spark.conf().set(Setting.SHOWN_KEYS.key(), 5);
        spark.conf().set("spark.sql.redaction.string.regex", "user-\\d+|salt-\\d+");

        assertThat(manifest()).doesNotContain("user-0", "salt-1");
    }

    @Test
    void hadoopsUmaskHoldsOnALocalDisk() throws IOException {
        spark.conf().set("fs.permissions.umask-mode", "077");
        Path parent = folder.resolve("parent");

        spark.sql("SELECT * FROM l JOIN r USING (k)").write().partitionBy("day").parquet(parent + "/out");

        assertThat(parent.resolve("out/_manifest.json")).exists();
        try (Stream<Path> paths = Files.walk(parent)) {
            assertThat(paths.toList())
                    .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                            .as("%s", path)
                            .isEqualTo(Files.isDirectory(path) ? "rwx------" : "rw-------"));
        }
    }

    private String manifest() throws IOException {
        spark.sql(JOIN).write().parquet(folder + "/out");
        return Files.readString(folder.resolve("out/_manifest.json"));
    }
}
