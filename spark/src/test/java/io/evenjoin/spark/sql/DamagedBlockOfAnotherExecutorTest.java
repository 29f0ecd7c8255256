package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.EvenJoinExtensions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two executors on one host read each other's files directly. Here those are encrypted, which makes them longer. */
@Tag("slow")
class DamagedBlockOfAnotherExecutorTest {
    private static final int BLOCKS = 4;

    @Test
    void aTaskNoticesAMissingByteWhicheverExecutorHasTheBlock() throws IOException, InterruptedException {
        Files.createDirectories(Path.of(System.getenv("SPARK_HOME"), "jars"));
        try (SparkSession spark = SparkSession.builder()
                .master("local-cluster[2,1,1024]")
                .config("spark.log.level", "OFF")
                .config("spark.executor.extraClassPath", System.getProperty("java.class.path"))
                .config("spark.executor.extraJavaOptions", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC")
                .config("spark.executorEnv.SPARK_SCALA_VERSION", System.getProperty("scala.binary.version"))
                .config("spark.io.encryption.enabled", true)
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .getOrCreate()) {
            while (spark.sparkContext().getExecutorMemoryStatus().size() < 3) {
                Thread.sleep(100);
            }
            Dataset<Long> ids = spark.range(0, 2000, 1, BLOCKS);
            Map<BlockManagerId, Path> files;
            do {
                ids.unpersist(true).persist(StorageLevel.DISK_ONLY()).count();
                files = aFileOfEachExecutor(spark);
            } while (files.size() < 2);

            for (Path file : files.values()) {
                assertThat(ids.coalesce(1).collectAsList()).hasSize(2000);
                byte[] whole = Files.readAllBytes(file);
                Files.write(file, Arrays.copyOf(whole, whole.length - 1));

                assertThatThrownBy(() -> ids.coalesce(1).collectAsList())
                        .hasStackTraceContaining("[CORRUPT_INPUT] The cached block " + file.getFileName());
                Files.write(file, whole);
            }
        }
    }

    private static Map<BlockManagerId, Path> aFileOfEachExecutor(SparkSession spark) {
        BlockManager store = SparkEnv.get().blockManager();
        Map<BlockManagerId, Path> files = new HashMap<>();
        for (int partition = 0; partition < BLOCKS; partition++) {
            RDDBlockId block = new RDDBlockId(
                    spark.sparkContext().getPersistentRDDs().values().head().id(), partition);
            BlockManagerId holder = store.master().getLocations(block).head();
            String[] folders = store.master()
                    .getLocationsAndStatus(block, holder.host())
                    .get()
                    .localDirs()
                    .get();
            files.put(
                    holder, Path.of(ExecutorDiskUtils.getFilePath(folders, store.subDirsPerLocalDir(), block.name())));
        }
        return files;
    }
}
