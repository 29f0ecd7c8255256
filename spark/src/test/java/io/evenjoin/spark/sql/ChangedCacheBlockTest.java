package io.evenjoin.spark.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.columnar.InMemoryRelation$;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One byte of a cached side changes on disk. The join must fail, or have the rows that were cached. */
class ChangedCacheBlockTest {
    @TempDir
    private Path folder;

    @Test
    void theChecksumOfACompressedBlockShowsIt() throws IOException {
        assertNoRowChanges(true, side -> side.persist(StorageLevel.DISK_ONLY()));
    }

    @Test
    void itIsNoticedInAnUncompressedBlockToo() throws IOException {
        assertNoRowChanges(false, side -> side.persist(StorageLevel.DISK_ONLY()));
    }

    @Test
    @KnownBug("K5")
    void andInOneOfAnRdd() throws IOException {
        assertNoRowChanges(false, ChangedCacheBlockTest::asPersistedRdd);
    }

    private static Dataset<Row> asPersistedRdd(Dataset<Row> side) {
        return side.sparkSession().createDataFrame(side.javaRDD().persist(StorageLevel.DISK_ONLY()), side.schema());
    }

    private void assertNoRowChanges(boolean compressed, UnaryOperator<Dataset<Row>> caching) throws IOException {
        // A JVM keeps the serializer of its first cache.
        InMemoryRelation$.MODULE$.clearSerializer();
        try (SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.log.level", "OFF")
                .config("spark.rdd.compress", compressed)
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .getOrCreate()) {
            Dataset<Row> side = caching.apply(spark.range(0, 20, 1, 1).selectExpr("id", "'sound' AS word"));
            side.count();
            int cache = spark.sparkContext().getPersistentRDDs().values().head().id();
            Path file = SparkEnv.get()
                    .blockManager()
                    .diskBlockManager()
                    .getFile(new RDDBlockId(cache, 0))
                    .toPath();
            byte[] bytes = Files.readAllBytes(file);
            bytes[new String(bytes, ISO_8859_1).indexOf("sound")] = 'w';
            Files.write(file, bytes);
            String out = folder.resolve("out").toString();

            if (catchThrowable(() -> side.join(spark.range(20), "id").write().parquet(out)) == null) {
                assertThat(spark.read().parquet(out).where("word = 'sound'").count())
                        .isEqualTo(20);
            }
        }
    }
}
