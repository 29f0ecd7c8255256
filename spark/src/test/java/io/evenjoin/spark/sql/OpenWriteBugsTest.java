package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;

/** The writes that can still lose a committed result, or show a part of one. */
class OpenWriteBugsTest {
    private static final String JOIN = "SELECT a, day FROM l JOIN r ON a = b";
    private static final String FAILING = "SELECT IF(a + b = 14, raise_error('bad'), a) a, day FROM l JOIN r ON a = b";
    private static final String OLD = "SELECT 1L a, 0L day";

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();
    private final String table = "t" + UUID.randomUUID().toString().replace("-", "");

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @Test
    @KnownBug("K14")
    void aFailedOverwriteThatSparkCommitsKeepsTheOldRows() {
        overwrite(OLD).options(TestSessions.SPARKS_COMMIT).saveAsTable(table);
        requireFailure(() -> overwrite(FAILING).insertInto(table));
        assertThat(sorted(sessions.newSession().table(table))).containsExactly("[1,0]");
    }

    @Test
    void theRetryOfASaveAsTableWhoseFolderIsGoneLeavesALaterTable(@TempDir Path folder) throws IOException {
        Runnable monday = () -> ofMonday()
                .sql(JOIN)
                .write()
                .mode("overwrite")
                .option("path", folder + "/monday")
                .saveAsTable(table);
        monday.run();
        overwrite(OLD).option("path", folder + "/tuesday").saveAsTable(table);
        FileUtils.deleteDirectory(folder.resolve("monday").toFile());
        Throwable unused = catchThrowable(monday::run);
        assertThat(sessions.newSession().table(table).count()).isOne();
    }

    @Test
    @KnownBug("K26")
    void aTableSurvivesACrashWhileItsColumnsAreReplaced() throws IllegalAccessException {
        dieWhileReplacingTheColumns();
        assertThat(spark.catalog().tableExists(table)).isTrue();
    }

    @Test
    void aCreationUnderARunIdLeavesTheFilesOfSuchATable() throws IllegalAccessException {
        dieWhileReplacingTheColumns();
        assertThatThrownBy(() -> ofMonday().sql("CREATE TABLE IF NOT EXISTS " + table + " USING parquet AS " + OLD))
                .hasMessageContaining("LOCATION_ALREADY_EXISTS");
    }

    private void dieWhileReplacingTheColumns() throws IllegalAccessException {
        overwrite("SELECT 1 other").saveAsTable(table);
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.inNextWrite(
                    spark,
                    (method, arguments) -> method.equals("createTable")
                            && ((CatalogTable) arguments[0])
                                    .identifier()
                                    .table()
                                    .equals(table),
                    OpenWriteBugsTest::die);
            requireFailure(() -> overwrite(JOIN).saveAsTable(table));
        }
    }

    @Test
    @KnownBug("K25")
    void theCatalogHasAllPartitionsOfAnOverwriteThatDiedAfterItsSwap() throws IllegalAccessException {
        overwrite(OLD).partitionBy("day").saveAsTable(table);
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.beforeFirst("createPartitions", OpenWriteBugsTest::die);
            requireFailure(() -> overwrite(JOIN).insertInto(table));
        }
        assertThat(spark.sharedState()
                        .externalCatalog()
                        .listPartitionNames("default", table, Option.empty())
                        .size())
                .isEqualTo(3);
    }

    @Test
    void aCrashJustAfterTheCommitLeavesNoManifestAmongFilesOfJson(@TempDir Path folder) throws IllegalAccessException {
        overwrite(OLD)
                .format("json")
                .option("path", folder.resolve("t").toString())
                .saveAsTable(table);
        spark.conf().set("spark.sql.statistics.size.autoUpdate.enabled", true);
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.beforeFirst("alterTableStats", OpenWriteBugsTest::die);
            requireFailure(() -> overwrite(JOIN).insertInto(table));
        }
        assertThat(folder.resolve("t/_manifest.json")).doesNotExist();
    }

    @Test
    @KnownBug("reruns-without-a-fix")
    void theRerunOfAnAppendThatDiedJustAfterItsCommitAddsNothing() {
        overwrite(OLD).saveAsTable(table);
        // A driver that dies then leaves just what this one does.
        spark.sql("INSERT INTO " + table + " " + JOIN);
        Throwable unused = catchThrowable(() -> sessions.newSession().sql("INSERT INTO " + table + " " + JOIN));
        assertThat(sessions.newSession().table(table).count()).isEqualTo(2001);
    }

    @Test
    @KnownBug("K13")
    void aFailedSaveAsTableIntoAFolderOfItsOldOneKeepsTheTable(@TempDir Path folder) {
        overwrite(OLD).option("path", folder.toString()).saveAsTable(table);
        requireFailure(() -> overwrite(FAILING).option("path", folder + "/next").saveAsTable(table));
        assertThat(spark.catalog().tableExists(table)).isTrue();
    }

    @Test
    void aPartitionThatIsDroppedAfterAnOverwriteDiedInItsOwnDropStaysAway(@TempDir Path folder)
            throws IllegalAccessException {
        overwrite("SELECT 1L a, 9L day")
                .option("path", folder.toString())
                .partitionBy("day")
                .saveAsTable(table);
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.beforeFirst("dropPartitions", OpenWriteBugsTest::die);
            requireFailure(() -> overwrite(JOIN).insertInto(table));
        }
        spark.sql("INSERT INTO " + table + " VALUES (-1, 9)");
        spark.sql("ALTER TABLE " + table + " DROP PARTITION (day = 9)");
        assertThat(sessions.newSession().table(table).where("day = 9").count()).isZero();
    }

    @Test
    @KnownBug("two-scans")
    void twoScansOfAQuerySeeTheSameCommits(@TempDir Path folder) {
        overwrite(OLD).parquet(folder.toString());
        var first = spark.read().parquet(folder.toString());
        sessions.newSession().sql(JOIN).write().mode("append").parquet(folder.toString());
        var both = spark.read().parquet(folder.toString()).exceptAll(first);
        assertThat(both.count()).isZero();
    }

    @Test
    @KnownBug("success-marker")
    void aWriteLeavesItsMarkerOutIfHadoopsSettingSaysSo(@TempDir Path folder) {
        overwrite(JOIN)
                .option("mapreduce.fileoutputcommitter.marksuccessfuljobs", false)
                .parquet(folder + "/t");
        assertThat(folder.resolve("t/_SUCCESS")).doesNotExist();
    }

    private DataFrameWriter<Row> overwrite(String query) {
        return spark.sql(query).write().mode("overwrite");
    }

    private static SparkSession ofMonday() {
        SparkSession run = sessions.newSession();
        run.conf().set(Setting.RUN_ID.key(), "monday");
        return run;
    }

    private static void die() {
        throw new LinkageError("the driver dies");
    }

    /** A failed assertion would count as the known bug. */
    private static void requireFailure(Runnable write) {
        if (catchThrowable(write::run) == null) {
            throw new IllegalStateException("The write did not fail");
        }
    }
}
