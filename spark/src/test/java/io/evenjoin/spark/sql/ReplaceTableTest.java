package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.execution.datasources.PartitioningUtils;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;

/** {@code saveAsTable} over a table has the guards of any other overwrite. */
class ReplaceTableTest {
    private static final String FROM = " FROM l JOIN r ON a = b";

    @AutoClose
    private static TestSessions sessions;

    private static volatile CountDownLatch running;
    private static volatile CountDownLatch released;

    private final SparkSession spark = sessions.newSession();
    private final String table = "t" + UUID.randomUUID().toString().replace("-", "");

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @ParameterizedTest
    @CsvSource({"price, false", "cost, false", "price, true"})
    void aQueryThatFailsLeavesTheOldTable(String column, boolean moves) {
        save("SELECT 1L price, 1L day", false).saveAsTable(table);
        assertThatThrownBy(() -> save("SELECT IF(a + b = 14, raise_error('bad'), a) " + column + ", day" + FROM, moves)
                        .saveAsTable(table))
                .hasStackTraceContaining("bad");
        assertThat(sorted(sessions.newSession().table(table))).containsExactly("[1,1]");
    }

    @Test
    void sparkStillDropsWhatIsLeftToIt() {
        save("SELECT 1L price, 1L day", false).saveAsTable(table);
        save("SELECT 'x' name, 2L day", false).saveAsTable(table);
        assertThat(sorted(spark.table(table))).containsExactly("[x,2]");
        spark.sql("DROP TABLE " + table);
        assertThat(spark.catalog().tableExists(table)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"price, false", "cost, false", "price, true"})
    void aRowThatIsInsertedMeanwhileStays(String column, boolean moves) throws InterruptedException {
        save("SELECT 1L price, 1L day", false).saveAsTable(table);
        running = new CountDownLatch(1);
        released = new CountDownLatch(1);
        spark.udf().register("held", (UDF1<Long, Long>) ReplaceTableTest::held, DataTypes.LongType);
        CompletableFuture<Void> overwrite = CompletableFuture.runAsync(
                () -> save("SELECT held(a + b) " + column + ", day" + FROM + " WHERE a = 7", moves)
                        .saveAsTable(table));
        running.await();
        sessions.newSession().sql("INSERT INTO " + table + " VALUES (2, 2)");
        released.countDown();
        assertThatThrownBy(overwrite::join).hasMessageContaining("OUTPUT_EXISTS");
        assertThat(sorted(sessions.newSession().table(table))).containsExactly("[1,1]", "[2,2]");
        assertThat(sorted(spark.sql("DESCRIBE EXTENDED " + table))).contains("[Type,MANAGED,]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"price", "cost"})
    void aReaderGetsAllPartitionsBeforeTheCatalogHasThem(String column) throws IllegalAccessException {
        save("SELECT 1L price, 1L day", false).saveAsTable(table);
        long[] seen = {-1};
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.inNextWrite(
                    spark,
                    (method, arguments) -> method.equals("createPartitions") && arguments[1].equals(table),
                    () -> seen[0] = CompletableFuture.supplyAsync(
                                    () -> sessions.newSession().table(table).count())
                            .join());
            save("SELECT a " + column + ", day" + FROM, false).saveAsTable(table);
        }
        assertThat(seen[0]).isEqualTo(2000);
        assertThat(sorted(spark.sql("SHOW PARTITIONS " + table))).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCrashLeavesNoNewRowsUnderTheOldColumnsAndTheRerunSucceeds(boolean isExternal) throws IllegalAccessException {
        save("SELECT 1L price, 1L day", isExternal).saveAsTable(table);
        crashBeforeTheNewDefinition(isExternal);
        SparkSession reader = sessions.newSession();
        assertThat(reader.catalog().tableExists(table) ? sorted(reader.table(table)) : List.<String>of())
                .isSubsetOf("[1,1]");
        save("SELECT a cost, day" + FROM, isExternal).saveAsTable(table);
        assertThat(sorted(spark.table(table))).isEqualTo(sessions.sparksRows("SELECT a, day" + FROM));
        assertThat(spark.sql("SHOW TABLES LIKE 'evenjoin*" + table + "'").isEmpty())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {FROM, " FROM l"})
    void aRetryDoesNotSaveAgain(String from) {
        Set<Set<String>> files = new HashSet<>();
        for (int attempt = 0; attempt < 2; attempt++) {
            SparkSession run = sessions.newSession();
            run.conf().set(Setting.RUN_ID.key(), "monday");
            run.sql("SELECT a" + from).write().mode("overwrite").saveAsTable(table);
            files.add(Set.of(run.table(table).inputFiles()));
        }
        assertThat(files).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"true, 2001", "false, 2000"})
    void asInSparkOnlyAnExternalTableKeepsOtherPartitionsInTheDynamicMode(boolean isExternal, long rows) {
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        for (String mode : List.of("never", "auto")) {
            spark.conf().set(Setting.MODE.key(), mode);
            save("SELECT 1L a, 9L day", isExternal).saveAsTable(table);
            save("SELECT a, day" + FROM, isExternal).saveAsTable(table);
            assertThat(spark.table(table).count()).as(mode).isEqualTo(rows);
        }
    }

    @Test
    void anAppendOutlivesTheLateDropOfItsPartitionByAnOverwriteThatThenDies() throws IllegalAccessException {
        save("SELECT 1L a, 9L day", false).saveAsTable(table);
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.beforeFirst("dropPartitions", () -> {
                CompletableFuture.runAsync(() -> sessions.newSession().sql("INSERT INTO " + table + " VALUES (-1, 9)"))
                        .join();
                var ninth = Option.apply(PartitioningUtils.parsePathFragment("day=9"))
                        .toList();
                spark.sharedState().externalCatalog().dropPartitions("default", table, ninth, true, false, true);
                throw new LinkageError("the driver dies");
            });
            assertThatThrownBy(() -> spark.sql("INSERT OVERWRITE " + table + " SELECT a, day" + FROM))
                    .hasStackTraceContaining("the driver dies");
        }
        assertThat(sessions.newSession().table(table).count()).isEqualTo(2001);
    }

    @Test
    void aCatalogNeedNotRenameTables() throws IllegalAccessException {
        save("SELECT 1L price, 1L day", false).saveAsTable(table);
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.inNextWrite(spark, (method, arguments) -> method.equals("renameTable"), () -> {
                throw new UnsupportedOperationException("no renames");
            });
            save("SELECT a cost, day" + FROM, false).saveAsTable(table);
            assertThat(faults.hasStruck()).isTrue();
        }
        assertThat(sorted(spark.table(table))).isEqualTo(sessions.sparksRows("SELECT a, day" + FROM));
    }

    @Test
    void aDynamicOverwriteListsThePartitionsThatWereWrittenByPath() {
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        save("SELECT 1L a, 8L day", true).saveAsTable(table);
        save("SELECT 1L a, 9L day", true).save();
        save("SELECT a, day" + FROM, true).saveAsTable(table);
        assertThat(spark.table(table).count()).isEqualTo(2002);
    }

    @Test
    void aDynamicOverwriteForgetsAPartitionWhoseFolderIsGone() throws IOException {
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        for (String mode : List.of("never", "auto")) {
            spark.conf().set(Setting.MODE.key(), mode);
            save("SELECT 1L a, 9L day", true).saveAsTable(table);
            FileUtils.deleteDirectory(folder.resolve(table + "/day=9").toFile());
            save("SELECT a, day" + FROM, true).saveAsTable(table);
            assertThat(sorted(spark.sql("SHOW PARTITIONS " + table)))
                    .as(mode)
                    .containsExactly("[day=0]", "[day=1]", "[day=2]");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " PARTITION (day = 1)"})
    void theOldTablesStatisticsDoNotCarryOver(String part) {
        for (String mode : List.of("never", "auto")) {
            spark.conf().set(Setting.MODE.key(), mode);
            save("SELECT 1L a, 1L day", false).saveAsTable(table);
            spark.sql("ANALYZE TABLE " + table + part + " COMPUTE STATISTICS");
            assertThat(sorted(spark.sql("DESCRIBE EXTENDED " + table + part))).anyMatch(row -> row.contains(" 1 rows"));
            save("SELECT a, day" + FROM, false).saveAsTable(table);
            assertThat(sorted(spark.sql("DESCRIBE EXTENDED " + table + part)))
                    .as(mode)
                    .noneMatch(row -> row.contains(" 1 rows"));
        }
    }

    @Test
    void aManagedTableLosesAllItsPartitionsToAnExternalOneInItsFolder() {
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        save("SELECT 1L a, 9L day", false).saveAsTable(table);
        save("SELECT a, day" + FROM, false).option("path", defaultFolder()).saveAsTable(table);
        assertThat(spark.table(table).count()).isEqualTo(2000);
    }

    @Test
    void aManagedTableDoesNotTakeTheFolderOfAnExternalOne() {
        save("SELECT 1L a, 9L day", false).option("path", defaultFolder()).saveAsTable(table);
        assertThatThrownBy(() -> save("SELECT a, day" + FROM, false).saveAsTable(table))
                .hasStackTraceContaining("LOCATION_ALREADY_EXISTS");
        assertThat(sorted(spark.table(table))).containsExactly("[1,9]");
    }

    private String defaultFolder() {
        return spark.sessionState()
                .catalog()
                .defaultTablePath(new TableIdentifier(table))
                .toString();
    }

    @Test
    void aRetryDoesNotMoveTheTableBackToItsFolder() {
        Consumer<String> night = day -> {
            SparkSession run = sessions.newSession();
            run.conf().set(Setting.RUN_ID.key(), day);
            run.sql("SELECT a" + FROM)
                    .write()
                    .mode("overwrite")
                    .option("path", folder.resolve(day).toString())
                    .saveAsTable(table);
        };
        List.of("monday", "tuesday").forEach(night);
        assertThatThrownBy(() -> night.accept("monday")).hasMessageContaining("AMBIGUOUS_RERUN");
        assertThat(spark.table(table).inputFiles()).isNotEmpty().allMatch(file -> file.contains("tuesday"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theRetryOfARunThatDiedAfterItsCommitDefinesTheTable(boolean createsItFirst) throws IllegalAccessException {
        String first = createsItFirst
                ? "CREATE TABLE IF NOT EXISTS %s (price LONG, day LONG) USING parquet PARTITIONED BY (day) LOCATION '%s'"
                        .formatted(table, folder.resolve(table))
                : "SELECT 1";
        SparkSession retry = sessions.newSession();
        List.of(spark, retry).forEach(run -> run.conf().set(Setting.RUN_ID.key(), "monday"));
        spark.sql(first);
        crashBeforeTheNewDefinition(createsItFirst);

        retry.sql(first);
        save(retry, "SELECT a cost, day" + FROM, createsItFirst).saveAsTable(table);

        assertThat(sorted(retry.table(table))).isEqualTo(sessions.sparksRows("SELECT a, day" + FROM));
        assertThat(retry.catalog().tableExists("evenjoin_old_" + table)).isFalse();
    }

    @Test
    void aNewManagedTableDoesNotTakeAFolderOfOtherFiles() {
        String place = spark.conf().get("spark.sql.warehouse.dir") + "/" + table;
        spark.range(3).write().parquet(place);
        spark.conf().set(Setting.RUN_ID.key(), "monday");

        assertThatThrownBy(() -> save("SELECT a, day" + FROM, false).saveAsTable(table))
                .hasMessageContaining("LOCATION_ALREADY_EXISTS");

        assertThat(spark.read().parquet(place).count()).isEqualTo(3);
    }

    private void crashBeforeTheNewDefinition(boolean isExternal) throws IllegalAccessException {
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.inNextWrite(
                    spark,
                    (method, arguments) -> (method.equals("dropTable") && arguments[1].equals(table))
                            || (method.equals("createTable")
                                    && ((CatalogTable) arguments[0])
                                            .identifier()
                                            .table()
                                            .equals(table)),
                    () -> {
                        throw new IllegalStateException("the driver dies");
                    });
            assertThatThrownBy(
                            () -> save("SELECT a cost, day" + FROM, isExternal).saveAsTable(table))
                    .hasMessageContaining("the driver dies");
        }
    }

    private DataFrameWriter<Row> save(String query, boolean isExternal) {
        return save(spark, query, isExternal);
    }

    private DataFrameWriter<Row> save(SparkSession session, String query, boolean isExternal) {
        return session.sql(query)
                .write()
                .options(isExternal ? Map.of("path", folder.resolve(table).toString()) : Map.of())
                .partitionBy("day")
                .mode("overwrite");
    }

    private static Long held(Long value) throws InterruptedException {
        running.countDown();
        released.await();
        return value;
    }
}
