package io.evenjoin.spark;

import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.StageSpan;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Manifest;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Forces the paths of very large jobs on a small table, on real executors. */
@Tag("slow")
@Timeout(240)
class LargeJobPathsTest {
    private static final int WORKERS = 2;

    private static LocalCluster cluster;
    private static String table;

    private SparkSession spark;

    @TempDir
    Path folder;

    /** A fiftieth of the rows have one of 20 frequent keys. */
    @BeforeAll
    static void start(@TempDir Path tables) throws Exception {
        cluster = new LocalCluster(WORKERS, Map.of("spark.shuffle.io.maxRetries", 0));
        table = tables.resolve("t").toString();
        cluster.spark()
                .range(0, 40_000, 1, 4)
                .selectExpr("id", "if(id % 50 = 0, -1 - id div 50 % 20, id) AS k", "id % 5 AS day")
                .write()
                .parquet(table);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void forceThePaths() throws InterruptedException {
        cluster.awaitExecutors(WORKERS);
        spark = cluster.spark().newSession();
        List.of(Setting.MODE, Setting.HOST_SHUFFLE, Setting.FOOTERS_ON_WORKERS, Setting.REGROUP_SMALL_FILES)
                .forEach(setting -> spark.conf().set(setting.key(), "always"));
        spark.conf().set(Setting.MIN_TASK_ROWS.key(), 100);
        spark.conf().set(Setting.CORES.key(), 4);
        spark.read().parquet(table).where("id > 10").createOrReplaceTempView("t");
    }

    @Test
    void aPartitionedWriteSurvivesTheDeathOfAnExecutor() {
        File died = folder.resolve("died").toFile();
        spark.udf().register("kills", (UDF1<Long, Boolean>) sum -> sum != 2 * 30_001 || haltOnce(died), BooleanType);
        String query =
                "SELECT l.id, r.id AS partner, int(l.day) AS day FROM t l FULL JOIN t r ON l.k = r.k AND kills(l.id + r.id)";
        Path out = folder.resolve("out");

        spark.sql(query).write().partitionBy("day").parquet(out.toString());

        Manifest manifest = Manifest.read(new Configuration(), new org.apache.hadoop.fs.Path(out.toUri()));
        assertThat(died).exists();
        assertThat(manifest.report().stages()).map(StageSpan::name).containsSubsequence("route 0", "route 1", "join 1");
        assertThat(manifest.files()).hasSize(5);
        assertThat(sorted(spark.read().parquet(out.toString()), row -> row.mkString(" ")))
                .isEqualTo(sparksRows(query));
    }

    @Test
    void aLazyJoinRunsBothPassesAgainAfterTheDeathOfAnExecutor() {
        File died = folder.resolve("died").toFile();
        String query = "SELECT l.id, r.id AS partner FROM t l JOIN t r ON l.k = r.k";
        Dataset<Row> joined = spark.sql(query);

        List<String> rows = sorted(joined, row -> row.getLong(0) != 30_001 || haltOnce(died) ? row.mkString(" ") : "");

        assertThat(died).exists();
        assertThat(joined.queryExecution().executedPlan().toString()).contains("EvenJoin");
        assertThat(rows).isEqualTo(sparksRows(query));
    }

    private List<String> sparksRows(String query) {
        spark.conf().set(Setting.MODE.key(), "never");
        return sorted(spark.sql(query), row -> row.mkString(" "));
    }

    private static List<String> sorted(Dataset<Row> rows, Function<Row, String> text) {
        return rows.javaRDD().map(text).collect().stream().sorted().toList();
    }

    private static boolean haltOnce(File marker) throws IOException {
        if (marker.createNewFile()) {
            Runtime.getRuntime().halt(1);
        }
        return true;
    }
}
