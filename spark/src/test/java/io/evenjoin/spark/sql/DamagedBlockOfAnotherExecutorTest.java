package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.EvenJoinExtensions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import scala.reflect.ClassTag;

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
                assertTruncationIsNoticed(ids, List.of(file));
            }
            // For a block with several copies, a task must ask the driver how long they are.
            for (Path file : files.values()) {
                assertTruncationIsNoticed(ids, List.of(file, copiedToDriver(file)));
            }
        }
    }

    private static void assertTruncationIsNoticed(Dataset<Long> ids, List<Path> copies) throws IOException {
        assertThat(ids.coalesce(1).collectAsList()).hasSize(2000);
        Map<Path, byte[]> contents = new HashMap<>();
        for (Path file : copies) {
            byte[] whole = Files.readAllBytes(file);
            contents.put(file, whole);
            Files.write(file, Arrays.copyOf(whole, whole.length - 1));
        }

        assertThatThrownBy(() -> ids.coalesce(1).collectAsList())
                .hasStackTraceContaining(
                        "[CORRUPT_INPUT] The cached block " + copies.get(0).getFileName());
        for (Path file : copies) {
            Files.write(file, contents.get(file));
        }
    }

    private static Path copiedToDriver(Path file) throws IOException {
        BlockManager store = SparkEnv.get().blockManager();
        BlockId block = BlockId.apply(file.getFileName().toString());
        var batches = store.get(block, ClassTag.AnyRef()).get().data();
        store.putIterator(block, batches, StorageLevel.DISK_ONLY(), /* tellMaster= */ true, ClassTag.AnyRef());
        assertThat(store.master().getLocations(block).size()).isEqualTo(2);
        Path copy = store.diskBlockManager().getFile(block).toPath();
        assertThat(copy).hasSize(Files.size(file));
        return copy;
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
