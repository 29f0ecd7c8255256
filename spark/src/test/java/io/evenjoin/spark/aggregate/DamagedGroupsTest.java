package io.evenjoin.spark.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The groups of an aggregate over a join are damaged while they wait on disk. */
class DamagedGroupsTest {
    private static final String QUERY =
            "SELECT l.id % 500 g, count(*), sum(r.id) FROM t l JOIN t r ON l.k = r.k GROUP BY 1";

    private static SparkSession spark;
    private static List<Row> expected;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[2,2]")
                .config("spark.log.level", "OFF")
                .config("spark.rdd.compress", false)
                .config("spark.sql.adaptive.enabled", false)
                .config("spark.sql.shuffle.partitions", 2)
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "never")
                .config(Setting.MIN_TASK_ROWS.key(), 100)
                .getOrCreate();
        spark.range(2000).selectExpr("id", "id % 7 k").createOrReplaceTempView("t");
        expected = spark.sql(QUERY).collectAsList();
        spark.conf().set(Setting.MODE.key(), "always");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @AfterEach
    void removeBlocks() throws IOException {
        for (File block : blocks()) {
            Files.deleteIfExists(block.toPath());
        }
    }

    private static List<File> blocks() {
        return asJava(SparkEnv.get().blockManager().diskBlockManager().getAllFiles()).stream()
                .filter(file -> file.getName().startsWith("rdd_"))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"halved", "emptied", "flipped"})
    void theyAreComputedAgainIfTheirFilesAre(String damage) throws IOException {
        Dataset<Row> report = spark.sql(QUERY);
        report.queryExecution().toRdd(); // This joins the tiles, and leaves their groups on disk.
        List<File> blocks = blocks();
        assertThat(blocks).isNotEmpty();
        for (File block : blocks) {
            byte[] bytes = Files.readAllBytes(block.toPath());
            bytes[bytes.length / 2] ^= 4;
            int kept = damage.equals("flipped") ? bytes.length : damage.equals("halved") ? bytes.length / 2 : 0;
            Files.write(block.toPath(), Arrays.copyOf(bytes, kept));
        }

        assertThat(report.collectAsList()).containsExactlyInAnyOrderElementsOf(expected);
    }
}
