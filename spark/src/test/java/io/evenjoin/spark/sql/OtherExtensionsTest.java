package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.runtime.BoxedUnit;

/** Statements beside the {@link OffloadingRule}, which is named before evenjoin or after it. */
class OtherExtensionsTest {
    private static final List<String> WRITTEN_JOINS = List.of(
            "SELECT k, l.id + r.id n FROM l FULL JOIN r USING (k) WHERE nvl(l.id + r.id, 1) % 3 > 0",
            "SELECT /*+ BROADCAST(d) */ l.id, d.k FROM l JOIN r USING (k) LEFT JOIN r d ON l.id + r.id = d.id",
            "SELECT * FROM l LEFT JOIN (SELECT k, count(*) n FROM r GROUP BY k) USING (k)");

    @TempDir
    static Path folder;

    private static SparkSession stock;

    @BeforeAll
    static void start() {
        stock = SparkLine.create(SparkSession.builder()
                .master("local[2]")
                .config("spark.log.level", "OFF")
                .config("spark.rdd.compress", false)
                .config("spark.sql.shuffle.partitions", 2)
                .config("spark.sql.autoBroadcastJoinThreshold", -1)
                .config(Setting.MODE.key(), "always"));
        stock.sql("SELECT id, id % 40 k FROM range(200)")
                .write()
                .parquet(folder.resolve("l").toString());
        stock.sql("SELECT id, id % 50 + 5 k FROM range(100)")
                .write()
                .parquet(folder.resolve("r").toString());
        withTables(stock);
    }

    @AfterAll
    static void stop() {
        stock.stop();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "true, false"})
    void aWrittenJoinStaysOurs(boolean isNamedFirst, boolean isAdaptive) {
        SparkSession spark = session(isNamedFirst);
        spark.conf().set("spark.sql.adaptive.enabled", isAdaptive);
        for (String query : WRITTEN_JOINS) {
            Path out = folder.resolve(UUID.randomUUID().toString());
            spark.sql(query).write().parquet(out.toString());

            assertThat(out.resolve("_manifest.json")).exists();
            assertRowsOf(query, stock.read().parquet(out.toString()));
        }
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "true, false"})
    void aTruncatedBlockOfACacheIsFound(boolean isNamedFirst, boolean isAdaptive) throws Exception {
        SparkSession spark = session(isNamedFirst);
        spark.conf().set("spark.sql.adaptive.enabled", isAdaptive);
        Dataset<Row> side = spark.range(0, 20, 1, 2).toDF().persist(StorageLevel.DISK_ONLY());
        Dataset<Row> derived = side.selectExpr("id * 2").cache();
        try {
            assertThat(side.join(spark.table("r"), "id").collectAsList()).hasSize(20);
            int cache = spark.sparkContext()
                    .getPersistentRDDs()
                    .values()
                    .find(rdd -> String.valueOf(rdd.name()).contains("Range (0, 20"))
                    .get()
                    .id();
            Path block = SparkEnv.get()
                    .blockManager()
                    .diskBlockManager()
                    .getFile(new RDDBlockId(cache, 0))
                    .toPath();
            Files.write(block, Arrays.copyOf(Files.readAllBytes(block), (int) Files.size(block) / 2));

            assertThatThrownBy(() -> side.join(spark.table("r"), "id")
                            .write()
                            .parquet(
                                    folder.resolve(UUID.randomUUID().toString()).toString()))
                    .hasStackTraceContaining("shorter on disk");
            assertThatThrownBy(() -> side.selectExpr("id + 1").collectAsList())
                    .hasStackTraceContaining("shorter on disk");
            assertThatThrownBy(() -> derived.selectExpr("*").collectAsList())
                    .hasStackTraceContaining("shorter on disk");
        } finally {
            derived.unpersist(true);
            side.unpersist(true);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJoinRunsBetweenItsOperators(boolean isNamedFirst) {
        SparkSession spark = session(isNamedFirst);
        for (String query : List.of(
                WRITTEN_JOINS.get(0),
                WRITTEN_JOINS.get(2),
                "SELECT k, sum(r.id) FROM l JOIN r USING (k) WHERE l.id < r.id GROUP BY k")) {
            Dataset<Row> rows = spark.sql(query);

            assertRowsOf(query, rows);
            assertThat(rows.queryExecution().executedPlan().toString()).contains("EvenJoin", "Offloaded");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sparksOverwriteStillBeginsAfterTheJoin(boolean isNamedFirst) {
        String out = folder.resolve(UUID.randomUUID().toString()).toString();
        stock.range(7).write().json(out);
        Dataset<Row> failing = session(isNamedFirst)
                .sql("SELECT k, id FROM l JOIN (SELECT if(id < 99, k, raise_error('bad row')) k FROM r) USING (k)");

        assertThatThrownBy(() -> failing.write().mode("overwrite").json(out)).hasStackTraceContaining("bad row");
        assertThat(stock.read().json(out).count()).isEqualTo(7);
    }

    private static void assertRowsOf(String query, Dataset<Row> rows) {
        assertThat(rows.collectAsList())
                .as(query)
                .containsExactlyInAnyOrderElementsOf(stock.sql(query).collectAsList());
    }

    private static SparkSession session(boolean isNamedFirst) {
        return withTables(SparkLine.create(SparkSession.builder().withExtensions(extensions -> {
            if (isNamedFirst) {
                extensions.injectColumnar(any -> new OffloadingRule());
            }
            new EvenJoinExtensions().apply(extensions);
            if (!isNamedFirst) {
                extensions.injectColumnar(any -> new OffloadingRule());
            }
            return BoxedUnit.UNIT;
        })));
    }

    private static SparkSession withTables(SparkSession spark) {
        for (String table : List.of("l", "r")) {
            spark.read().parquet(folder.resolve(table).toString()).createOrReplaceTempView(table);
        }
        return spark;
    }
}
