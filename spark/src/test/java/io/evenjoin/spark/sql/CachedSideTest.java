package io.evenjoin.spark.sql;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A cached side of random ids is joined with itself before it has been read. It has one partition, and each of the two
 * executors has one core. So if two tasks ask for that partition at once, each executor computes it.
 */
@Tag("slow")
@Timeout(300)
class CachedSideTest {
    private static final int ROWS = 100;

    @AutoClose
    private static LocalCluster cluster;

    @TempDir
    private Path folder;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        cluster = new LocalCluster(
                2, Map.of("spark.sql.autoBroadcastJoinThreshold", -1, "spark.sql.shuffle.partitions", 2));
    }

    /** With the second condition, the two uses read other columns, and so cannot share a shuffle. */
    @ParameterizedTest
    @CsvSource({"true, true", "false, y.spare >= 0"})
    void itIsComputedOnce(boolean adaptive, String condition, @TempDir File computations) {
        SparkSession spark = cluster.spark().newSession();
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        spark.udf().register("draw", udf(draw(computations), LongType).asNondeterministic());
        spark.sql("SELECT id k, id % 7 spare, draw(id) id FROM range(0, " + ROWS + ", 1, 1)")
                .cache()
                .createOrReplaceTempView("numbered");

        Path out = folder.resolve("out");
        spark.sql("SELECT x.id p, y.id q FROM numbered x JOIN numbered y ON x.k = y.k AND " + condition)
                .write()
                .parquet(out.toString());

        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(computations.list()).hasSize(1);
        assertThat(spark.read().parquet(out.toString()).where("p = q").count()).isEqualTo(ROWS);
    }

    /** The first row waits a second for another computation to begin, so that it is not cached before that is submitted. */
    private static UDF1<Long, Long> draw(File computations) {
        return row -> {
            if (row == 0) {
                File.createTempFile("computation", null, computations);
                for (int wait = 0; wait < 20 && computations.list().length < 2; wait++) {
                    Thread.sleep(50);
                }
            }
            return ThreadLocalRandom.current().nextLong();
        };
    }
}
