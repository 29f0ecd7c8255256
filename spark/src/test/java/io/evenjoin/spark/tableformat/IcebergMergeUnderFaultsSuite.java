package io.evenjoin.spark.tableformat;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.evenjoin.spark.LocalCluster;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An executor dies under a MERGE whose join is ours: while the join runs, or after the shuffle by row id, so that both shuffles are computed
 * again. The table must end with the rows that a calm Spark gives its twin.
 */
@Timeout(600)
class IcebergMergeUnderFaultsSuite {
    private static final int WORKERS = 3;
    private static final String ROWS =
            "SELECT id, IF(id %% 2 = 0, 0, id + %d) AS k, id * 7919 %% 4000 AS n, 0L AS v FROM range(0, 4000, 1, 6)";
    private static final String MERGE = """
        MERGE INTO %s t USING source s ON t.k = s.k AND %s
        WHEN MATCHED AND s.id %% 3 = 0 THEN DELETE
        WHEN MATCHED AND %s THEN UPDATE SET v = t.v + s.id + 1
        WHEN NOT MATCHED THEN INSERT *""";
    private static final String DIES = "dies_once(t.id + s.id)";

    private static LocalCluster cluster;
    private static SparkSession spark;
    private static int tables;

    @TempDir
    static Path warehouse;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        assumeTrue(SparkLine.isAtLeast("4.1"), "One line of Spark is enough for a test of a minute");
        Map<String, Object> settings = new HashMap<>(Format.ICEBERG.settings(warehouse.toString()));
        settings.putAll(Map.of(
                "spark.sql.shuffle.partitions",
                6,
                "spark.sql.autoBroadcastJoinThreshold",
                -1,
                "spark.shuffle.io.maxRetries",
                0));
        cluster = new LocalCluster(WORKERS, settings);
        spark = cluster.spark();
        spark.sql(ROWS.formatted(50)).createOrReplaceTempView("source");
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @BeforeEach
    void declareFault() throws InterruptedException {
        cluster.awaitExecutors(WORKERS);
        File died = folder.resolve("died").toFile();
        UDF1<Object, Boolean> dying = any -> {
            if (TaskContext.getPartitionId() >= TaskContext.get().numPartitions() / 2 && died.createNewFile()) {
                Runtime.getRuntime().halt(1);
            }
            return true;
        };
        spark.udf().register("dies_once", udf(dying, BooleanType));
    }

    @ParameterizedTest
    @CsvSource({"copy-on-write, true", "copy-on-write, false", "merge-on-read, true", "merge-on-read, false"})
    void leavesSparksRows(String way, boolean inJoin) {
        String on = "t.n ^ s.n = 6";
        String twin = table(way);
        spark.conf().set(Setting.MODE.key(), "never");
        spark.sql(MERGE.formatted(twin, on, "true"));

        String table = table(way);
        String merge = inJoin ? MERGE.formatted(table, on + " AND " + DIES, "true") : MERGE.formatted(table, on, DIES);
        assertThat(spark.sql("EXPLAIN " + merge).first().getString(0)).contains("MatchesTogether", "EvenJoin");
        spark.sql(merge);

        assertThat(folder.resolve("died")).exists();
        assertThat(digest(table)).isEqualTo(digest(twin));
    }

    @Test
    void aRowThatMatchesInTwoTilesIsStillAnError() {
        String table = table("copy-on-write");
        Row before = digest(table);
        String on = DIES + " AND t.id + s.id * (3998 - s.id) = 4";

        assertThatThrownBy(() -> spark.sql(MERGE.formatted(table, on, "true")))
                .hasStackTraceContaining("MERGE_CARDINALITY_VIOLATION");
        assertThat(folder.resolve("died")).exists();
        assertThat(digest(table)).isEqualTo(before);
    }

    /** Makes a table, after which joins are ours. */
    private static String table(String way) {
        String name = "default.t" + tables++;
        spark.sql("CREATE TABLE %s USING iceberg TBLPROPERTIES (write.merge.mode = '%s') AS %s"
                .formatted(name, way, ROWS.formatted(0)));
        spark.conf().set(Setting.MODE.key(), "always");
        return name;
    }

    private static Row digest(String table) {
        return spark.sql("SELECT count(*), sum(hash(*)), count_if(v > 0) FROM " + table)
                .first();
    }
}
