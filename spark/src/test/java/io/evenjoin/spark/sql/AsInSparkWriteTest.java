package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.apache.spark.sql.functions.struct;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.DropTablePreEvent;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogWithListener;
import org.apache.spark.sql.types.Metadata;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unusual writes, each once with us and once with Spark alone. Their files, catalogs, caches and errors must agree. */
class AsInSparkWriteTest {
    private static final String JOIN = "SELECT a, b, int(day) AS day FROM l JOIN r USING (k) WHERE day < 2 AND k > 0";
    private static final AtomicInteger TABLES = new AtomicInteger();

    @AutoClose
    private static TestSessions sessions;

    @TempDir
    private Path folder;

    private interface Case {
        /** @param name one for a new table, and for a new folder in the test's own */
        Object outcome(SparkSession spark, String name) throws IOException;
    }

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @ParameterizedTest
    @ValueSource(strings = {"dynamc", "", "Dynamic", "STATIC"})
    void theOverwriteModeIsReadAsSparkReadsIt(String mode) throws IOException {
        compare((spark, name) -> {
            old(spark).write().partitionBy("day").parquet(path(name));
            String error = errorOf(() -> spark.sql(JOIN)
                    .write()
                    .mode("overwrite")
                    .option("partitionOverwriteMode", mode)
                    .partitionBy("day")
                    .parquet(path(name)));
            return List.of(error, rows(spark, name));
        });
    }

    @Test
    void saveAsTableKeepsItsRowsIfTheCatalogPurgesTheOldTable() throws IOException {
        ExternalCatalogWithListener catalog =
                sessions.newSession().sharedState().externalCatalog();
        // As Hive's metastore does.
        catalog.addListener(event -> {
            if (event instanceof DropTablePreEvent drop && catalog.tableExists(drop.database(), drop.name())) {
                CatalogTable table = catalog.getTable(drop.database(), drop.name());
                if (table.properties().contains("external.table.purge")) {
                    FileUtil.fullyDelete(Path.of(table.location().getPath()).toFile());
                }
            }
        });
        compare((spark, name) -> {
            spark.sql(
                    "CREATE TABLE %s USING parquet LOCATION '%s' TBLPROPERTIES ('external.table.purge' = 'true') AS SELECT 1 a"
                            .formatted(name, path(name)));
            spark.sql(JOIN).write().mode("overwrite").option("path", path(name)).saveAsTable(name);
            return sorted(spark.table(name));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void saveAsTableSpellsItsPartitionColumnsAsTheQueryDoes(boolean external) throws IOException {
        compare((spark, name) -> {
            Map<String, String> options = external ? Map.of("path", path(name)) : Map.of();
            old(spark).write().options(options).partitionBy("day").saveAsTable(name);
            spark.sql(JOIN)
                    .write()
                    .options(options)
                    .mode("overwrite")
                    .partitionBy("DAY")
                    .saveAsTable(name);
            assertThat(folder.resolve(name + "/_catalog_pending")).doesNotExist();
            return List.of(
                    sorted(spark.sql("DESCRIBE " + name)),
                    sorted(spark.sql("SHOW PARTITIONS " + name)),
                    sorted(spark.table(name)));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void saveAsTableRefreshesWhatWasCached(boolean partitioned) throws IOException {
        String[] columns = partitioned ? new String[] {"day"} : new String[0];
        compare((spark, name) -> {
            old(spark).write().partitionBy(columns).saveAsTable(name);
            String location = spark.conf().get("spark.sql.warehouse.dir") + "/" + name;
            Dataset<Row> keys = spark.table(name).select("a").cache();
            List.of(
                            keys,
                            spark.read().parquet(location).cache(),
                            spark.table(name).cache())
                    .forEach(Dataset::count);

            spark.sql(JOIN).write().mode("overwrite").partitionBy(columns).saveAsTable(name);

            return List.of(keys.count(), sorted(spark.read().parquet(location)), sorted(spark.table(name)));
        });
    }

    @Test
    void anOverwriteOfALinkKeepsWhatItPointsTo() throws IOException {
        compare((spark, name) -> {
            old(spark).write().parquet(path(name + "v1"));
            Path link = Files.createSymbolicLink(folder.resolve(name), folder.resolve(name + "v1"));
            spark.sql(JOIN).write().mode("overwrite").parquet(path(name));
            return List.of(Files.isSymbolicLink(link), rows(spark, name), rows(spark, name + "v1"));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "overwrite"})
    void aWriteGoesThroughALinkedPartition(String mode) throws IOException {
        compare((spark, name) -> {
            old(spark)
                    .selectExpr("*", "1 AS year")
                    .write()
                    .partitionBy("year", "day")
                    .parquet(path(name));
            Path year = folder.resolve(name + "/year=1");
            Files.createSymbolicLink(year, Files.move(year, folder.resolve(name + "archive")));
            String error = errorOf(() -> spark.sql(JOIN)
                    .selectExpr("*", "int(sign(a + 1)) AS year")
                    .write()
                    .mode(mode)
                    .option("partitionOverwriteMode", "dynamic")
                    .partitionBy("year", "day")
                    .parquet(path(name)));
            return List.of(error, rows(spark, name), rows(spark, name + "archive"));
        });
    }

    /** Only Spark 3.5 knows these names. */
    @ParameterizedTest
    @ValueSource(strings = {"datetime", "int96"})
    void theOlderNamesOfTheRebaseSettingsCount(String kind) {
        SparkSession spark = session("always");
        String setting = "parquet." + kind + "RebaseModeInWrite";
        spark.conf().unset("spark.sql." + setting);
        spark.conf().set((SparkLine.isAtLeast("4.0") ? "spark.sql." : "spark.sql.legacy.") + setting, "LEGACY");
        spark.conf().set("spark.sql.parquet.outputTimestampType", "INT96");

        spark.sql(JOIN).selectExpr("a", "timestamp_seconds(b) AS at").write().parquet(path("out"));

        assertThat(folder.resolve("out/_manifest.json")).doesNotExist();
    }

    @Test
    void timestampsHaveSparksTypeByDefault() throws IOException {
        compare(this::storedTimestampType);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INT96", "TIMESTAMP_MICROS"})
    void timestampsHaveTheTypeThatIsSet(String type) throws IOException {
        compare((spark, name) -> {
            spark.conf().set("spark.sql.parquet.outputTimestampType", type);
            return storedTimestampType(spark, name);
        });
    }

    private String storedTimestampType(SparkSession spark, String name) throws IOException {
        spark.sql(JOIN).selectExpr("a", "timestamp_seconds(b) AS at").write().parquet(path(name));
        String file = spark.read().parquet(path(name)).inputFiles()[0];
        try (ParquetFileReader reader = ParquetFileReader.open(
                HadoopInputFile.fromPath(new org.apache.hadoop.fs.Path(file), new Configuration()))) {
            PrimitiveType stored =
                    reader.getFileMetaData().getSchema().getType("at").asPrimitiveType();
            return stored.getPrimitiveTypeName() + " " + stored.getLogicalTypeAnnotation();
        }
    }

    @Test
    void fieldIdsInsideAStructAreWritten() throws IOException {
        compare((spark, name) -> {
            spark.conf().set("spark.sql.parquet.fieldId.read.enabled", true);
            spark.table("l")
                    .withMetadata("a", Metadata.fromJson("{\"parquet.field.id\": 1}"))
                    .write()
                    .parquet(path(name + "input"));
            Dataset<Row> joined = spark.read().parquet(path(name + "input")).join(spark.table("r"), "k");
            joined.where("k > 0").select(struct("a").as("click")).write().parquet(path(name));
            return rows(spark, name);
        });
    }

    @Test
    void aColumnOfTheInputsMetadataIsReadBackAsItWasWritten() throws IOException {
        compare((spark, name) -> {
            Dataset<Row> input = spark.read().parquet(spark.table("l").inputFiles());
            input.selectExpr("k", "_metadata", "_metadata.file_name")
                    .join(spark.table("r"), "k")
                    .where("k > 0")
                    .write()
                    .parquet(path(name));
            return List.of(spark.read().parquet(path(name)).schema().json(), rows(spark, name));
        });
    }

    @Test
    void aMapWithCollatedKeysIsRefused() throws IOException {
        SparkLine.assumeAtLeast("4.0", "Collations");
        compare((spark, name) -> errorOf(() -> spark.sql(JOIN)
                .selectExpr("map(collate(string(a), 'UTF8_LCASE'), b) AS m")
                .write()
                .parquet(path(name))));
    }

    @Test
    void aWriteMaySetUpItsFileSystemByItsOptions() {
        Map<String, String> options = Map.of(
                "fs.viewfs.mounttable.own.link./d", folder.toUri().toString(), "fs.viewfs.impl.disable.cache", "true");
        SparkSession spark = session("always");

        spark.range(5).write().options(options).csv("viewfs://own/d/plain");
        spark.sql(JOIN).write().options(options).parquet("viewfs://own/d/joined");

        assertThat(spark.read().csv(path("plain")).count()).isEqualTo(5);
        assertThat(rows(spark, "joined")).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void hdfsMayBeServedByAnotherClass() {
        SparkSession spark = session("always");
        spark.conf().set("fs.hdfs.impl", "org.apache.hadoop.fs.viewfs.ViewFileSystemOverloadScheme");
        spark.conf().set("fs.viewfs.mounttable.mounted.link./d", folder.toUri().toString());

        spark.range(5).write().csv("hdfs://mounted/d/plain");
        spark.sql(JOIN).write().parquet("hdfs://mounted/d/joined");

        assertThat(spark.read().csv(path("plain")).count()).isEqualTo(5);
        assertThat(rows(spark, "joined")).isEqualTo(sessions.sparksRows(JOIN));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT /*+ EVENJOIN */ * FROM (SELECT DISTINCT k, day FROM l) SEMI JOIN (SELECT id k FROM range(9)) USING (k)",
                "SELECT /*+ EVENJOIN */ n FROM (SELECT k, count(*) n FROM l GROUP BY k) ANTI JOIN (SELECT id k FROM range(9)) USING (k)",
                "SELECT * FROM (SELECT k, rank() OVER (PARTITION BY k ORDER BY a) FROM l) SEMI JOIN r USING (k) WHERE k < 500",
                "SELECT * FROM (SELECT k FROM l UNION ALL SELECT a FROM l) ANTI JOIN r USING (k)",
                "WITH t AS (SELECT /*+ REPARTITION(2) */ * FROM l) SELECT a FROM t SEMI JOIN r USING (k)"
            })
    void aSemiOrAntiJoinStaysUnderItsWrite(String query) {
        session("auto").sql(query).write().parquet(path("out"));

        assertThat(folder.resolve("out/_manifest.json")).exists();
        assertThat(rows(session("auto"), "out")).isEqualTo(sessions.sparksRows(query));
    }

    @Test
    void aSemiJoinThatIsNotOursMovesAsInSpark() throws IOException {
        compare((spark, name) -> {
            spark.conf()
                    .set(
                            Setting.MODE.key(),
                            spark.conf().get(Setting.MODE.key()).replace("always", "auto"));
            spark.conf().set(Setting.WHOLE_STATEMENTS.key(), false);
            spark.sql("CREATE TABLE " + name + " (k BIGINT) USING parquet");
            String plan = TestSessions.explain(
                    spark,
                    "INSERT INTO " + name + " SELECT k FROM (SELECT DISTINCT k, day FROM l)"
                            + " SEMI JOIN (SELECT id k FROM range(9)) USING (k) WHERE day = 1");
            return plan.lines()
                    .filter(line -> line.contains("+-") && !line.contains(name) && !line.contains("AdaptiveSparkPlan"))
                    .map(line -> line.replace("RowsToWrite", "WriteFiles"))
                    .map(line -> line.replaceAll("(#|plan_id=)\\d+", ""))
                    .toList();
        });
    }

    private void compare(Case each) throws IOException {
        List<Object> outcomes = new ArrayList<>();
        for (String mode : List.of("always", "never")) {
            outcomes.add(each.outcome(session(mode), "t" + TABLES.incrementAndGet()));
        }
        assertThat(outcomes.get(0)).isEqualTo(outcomes.get(1));
    }

    private static SparkSession session(String mode) {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.MODE.key(), mode);
        return spark;
    }

    private static Dataset<Row> old(SparkSession spark) {
        return spark.range(0, 40, 1, 1).selectExpr("id AS a", "-1L AS b", "int(id % 4) AS day");
    }

    private List<String> rows(SparkSession spark, String name) {
        return sorted(spark.read().parquet(path(name)));
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }

    private static String errorOf(Runnable action) {
        Throwable failure = catchThrowable(action::run);
        return failure == null ? "none" : failure.getClass().getName();
    }
}
