package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The user has cached a side on disk, and one of its blocks is cut to nothing. */
class DamagedUserCacheTest {
    @AutoClose
    private static TestSessions sessions;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @Test
    @KnownBug("truncated-cache-of-the-user")
    void aWrittenJoinFailsOrHasEveryRow(@TempDir Path folder) throws IOException {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.MODE.key(), "always");
        Dataset<Long> side = spark.range(0, 2000, 1, 2).persist(StorageLevel.DISK_ONLY());
        side.count();
        Path block = asJava(SparkEnv.get().blockManager().diskBlockManager().getAllFiles()).stream()
                .filter(file -> file.getName().startsWith("rdd_"))
                .map(File::toPath)
                .findAny()
                .orElseThrow();
        Files.write(block, new byte[0]);
        String out = folder.resolve("out").toString();

        Throwable failure =
                catchThrowable(() -> side.join(spark.range(2000), "id").write().parquet(out));

        if (failure == null) {
            assertThat(spark.read().parquet(out).count()).isEqualTo(2000);
        }
    }
}
