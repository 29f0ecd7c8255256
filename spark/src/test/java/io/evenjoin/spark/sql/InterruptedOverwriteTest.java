package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.storage.commit.BeginResult;
import io.evenjoin.storage.commit.CommitStep;
import io.evenjoin.storage.commit.FolderOutput;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.InputDescription;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.table.LocalListing;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;

/** An overwrite of a table stops halfway, and another statement comes. The old rows have the days 0 and 1. */
class InterruptedOverwriteTest {
    private static final String JOIN = "SELECT a, int(day + 1) AS day FROM l JOIN r USING (k) WHERE k > 0";
    private static final String OLD = "SELECT id AS a, int(id % 2) AS day FROM range(0, 40, 1, 1)";
    private static final AtomicInteger TABLES = new AtomicInteger();

    @AutoClose
    private static TestSessions sessions;

    private static Path warehouse;

    private final SparkSession spark = sessions.newSession();
    private final String table = "t" + TABLES.incrementAndGet();

    @BeforeAll
    static void start(@TempDir Path tables) throws IOException {
        sessions = new TestSessions(tables);
        warehouse = tables.resolve("warehouse");
        Files.createDirectories(warehouse.resolve("empty"));
    }

    @BeforeEach
    void chooseOurWrite() {
        spark.conf().set(Setting.MODE.key(), "always");
        SparkSession.setActiveSession(spark);
    }

    @Test
    void recoveryListsAPartitionThatWasFilledSince() throws ParseException {
        fill(true);
        commitFiles(overwrite());
        spark.sql("SELECT 1L AS a")
                .write()
                .parquet(warehouse.resolve(table + "/day=7").toString());

        assertThat(sessions.newSession().table(table).where("day = 7").count()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM %s", "SHOW PARTITIONS %s", "INSERT INTO %s SELECT 1, 1 WHERE false"})
    void theNextStatementTellsTheCatalogWhatADeadOverwriteHasCommitted(String next) throws ParseException {
        fill(true);
        spark.table(table).where("a >= 0").cache().count();
        commitFiles(overwrite());

        sessions.newSession().sql(next.formatted(table)).collect();

        assertThat(warehouse.resolve(table + "/_catalog_pending")).doesNotExist();
        assertThat(rows()).isEqualTo(sessions.sparksRows(JOIN));
        assertThat(partitions()).containsExactly("[day=1]", "[day=2]", "[day=3]");
    }

    @Test
    void aDeadSaveAsTableLeavesAllOfItsRowsInTheOldTablesFolder(@TempDir Path folder) throws IllegalAccessException {
        spark.sql(OLD)
                .write()
                .option("path", folder.toString())
                .partitionBy("day")
                .saveAsTable(table);

        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.beforeFirst("createPartitions", () -> {
                throw new LinkageError("dead");
            });
            assertThatThrownBy(() -> spark.sql(JOIN)
                            .write()
                            .option("path", folder.toString())
                            .mode("overwrite")
                            .partitionBy("day")
                            .saveAsTable(table))
                    .hasStackTraceContaining("dead");
        }

        assertThat(rows()).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** The day 0 is one that the overwrite has emptied, and the day 20 is new. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void aSlowOverwriteKeepsAPartitionThatWasWrittenAfterItsCommit(int day) throws ParseException {
        fill(true);
        JoinStatement overwrite = overwrite();
        Manifest result = commitFiles(overwrite);

        spark.sql("INSERT INTO " + table + " VALUES (7, " + day + ")");
        overwrite.target().afterCommit(spark, result);

        assertThat(sorted(spark.table(table).where("day = " + day))).containsExactly("[7," + day + "]");
    }

    @Test
    void aPartitionThatAppearsAfterPlanningIsNotReplacedUnderIfNotExists() throws ParseException {
        fill(true);
        spark.conf().set("spark.sql.adaptive.enabled", false);
        SparkPlan planned = plan("INSERT OVERWRITE " + table + " PARTITION (day = 9) IF NOT EXISTS SELECT a FROM ("
                        + JOIN + ")")
                .executedPlan();
        spark.sql("INSERT INTO " + table + " VALUES (7, 9)");

        assertThatThrownBy(planned::executeCollect).hasMessageContainingAll("[OUTPUT_EXISTS]", "IF NOT EXISTS");

        assertThat(sorted(spark.table(table).where("day = 9"))).containsExactly("[7,9]");
    }

    @ParameterizedTest
    @CsvSource({"false, '', %s", "true, '', %s", "true, day=1, %s", "true, day=1, parquet.`%2$s`"})
    void aReaderPutsBackWhatADeadOverwriteHasSetAside(boolean partitioned, String partition, String source)
            throws IOException {
        fill(partitioned);
        setAside(partition);

        assertThat(sorted(sessions.newSession()
                        .sql("SELECT * FROM " + source.formatted(table, warehouse.resolve(table)))))
                .isEqualTo(sessions.sparksRows(OLD));
    }

    /** A batch commits the files of any format by our renames. */
    @ParameterizedTest
    @ValueSource(strings = {"orc", "csv"})
    void soDoesTheReaderOfATableOfAnotherFormat(String format) throws IOException {
        spark.sql("CREATE TABLE " + table + " (a BIGINT, day INT) USING " + format);
        spark.sql("INSERT INTO " + table + " " + OLD);
        setAside("");

        assertThat(rows()).isEqualTo(sessions.sparksRows(OLD));
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "parquet.`%2$s`"})
    void soDoesAReaderOfAPartitionThatWasOverwrittenByItsPath(String source) throws IOException {
        fill(true);
        setAsideWhole(warehouse.resolve(table + "/day=1"));

        assertThat(sorted(sessions.newSession()
                        .sql("SELECT * FROM " + source.formatted(table, warehouse.resolve(table)))))
                .isEqualTo(sessions.sparksRows(OLD));
    }

    /** The table's file system may be gone for good, and each look at it would then wait for minutes. */
    @ParameterizedTest
    @ValueSource(strings = {"DESCRIBE TABLE %s", "DESCRIBE TABLE %s a", "ALTER TABLE %s SET LOCATION '%s'"})
    void describingOrRepointingATableDoesNotLookAtItsFolder(String statement, @TempDir Path elsewhere)
            throws IOException {
        fill(false);
        setAside("");

        spark.sql(statement.formatted(table, elsewhere)).collect();

        assertThat(warehouse.resolve(table)).doesNotExist();
    }

    /** The name node accepts connections, and never answers. */
    @ParameterizedTest
    @ValueSource(strings = {"SHOW PARTITIONS %s", "SHOW CREATE TABLE %s", "DROP TABLE %s"})
    @Timeout(value = 45, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCommandThatNeedsNoFilesDoesNotWaitForADeadNameNode(String statement, @TempDir Path folder) throws Exception {
        spark.sql("CREATE TABLE %s (a BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '%s'"
                .formatted(table, folder));
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            // SET LOCATION would itself wait for it.
            CatalogTable stored = spark.sharedState().externalCatalog().getTable("default", table);
            URI gone = URI.create("hdfs://localhost:" + silent.getLocalPort() + "/t");
            FieldUtils.writeField(stored.storage(), "locationUri", Option.apply(gone), true);
            assertThat(spark.sql("DESCRIBE EXTENDED " + table).collectAsList().toString())
                    .contains(gone.toString());

            spark.sql(statement.formatted(table)).collect();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "parquet.`%2$s`"})
    void aReaderPutsBackADeeperPartitionThatWasOverwrittenByItsPath(String source, @TempDir Path scratch)
            throws IOException {
        spark.sql("CREATE TABLE " + table + " (a BIGINT, y INT, day INT) USING parquet PARTITIONED BY (y, day)");
        spark.sql("INSERT INTO " + table + " PARTITION (y = 1, day) " + OLD);
        Path folder = warehouse.resolve(table);
        dieBetweenTheRenames(folder.resolve("y=1/day=1"), scratch);
        assertThat(folder.resolve("y=1/day=1")).doesNotExist();

        assertThat(sorted(sessions.newSession().sql("SELECT a, day FROM " + source.formatted(table, folder))))
                .isEqualTo(sessions.sparksRows(OLD));
        assertThat(folder.toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/day=*", "/day=*/*.parquet"})
    void aGlobThatHasMissedAPartitionFailsAndThenFindsIt(String glob) throws IOException {
        fill(true);
        setAside("day=1");
        String paths = warehouse.resolve(table) + glob;

        assertThatThrownBy(() -> spark.read().parquet(paths)).hasMessageContaining("[INPUT_CHANGED]");

        assertThat(spark.read().parquet(paths).count()).isEqualTo(40);
    }

    /** The glob matches nothing in the table that lacks the partition. A second read would do, as above. */
    @Test
    void soDoesAGlobOverSeveralTables() throws IOException {
        fill(true);
        spark.sql(OLD).write().partitionBy("day").parquet(warehouse.resolve(table) + "-other");
        setAside("day=1");
        String paths = warehouse + "/{" + table + "," + table + "-other}/day=1";

        var unused = catchThrowable(() -> spark.read().parquet(paths));

        assertThat(spark.read().parquet(paths).count()).isEqualTo(40);
    }

    /** Each of the four days has 10 rows. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            eu/y=1/day=1 | */y=1/day=1           | 20 | path
            eu/y=1/day=1 | */y=1/day=1           | 20 | V2
            eu/y=1/day=1 | */y=1/day=1           | 20 | SQL
            eu/y=1/day=1 | */y=1/day=1           | 20 | IDENTIFIER
            eu/y=1/day=1 | */y=1/day=1           | 20 | table
            eu/y=1/day=1 | {eu/y=1,us/y=1}/day=1 | 20 | path
            eu/y=1/day=1 | */*/*/*.parquet       | 40 | table
            eu/y=1/day=1 | eu/y=1/day=*          | 20 | name
            eu/y=1/day=1 | eu/y=1/day=*          | 20 | paths
            eu/y=1       | */y=1/day=1           | 20 | path
            eu           | {eu/,us/}             | 40 | recursive
            eu           | */y=1/day=1           | 20 | path
            eu           | ??                    | 40 | recursive
            eu           | {eu/y=1/*,us/y=1/*}   | 40 | recursive
            us/y=1/day=1 | u\\s/y=1/day=*        | 20 | path
            eu           | ??                    | 40 | recursive paths
            """)
    void aGlobThatHasMissedAnyFolderFailsAndThenFindsIt(
            String aside, String glob, long rows, String api, @TempDir Path tables) throws IOException {
        fillRegions(tables);
        LongSupplier count = readerOf(tables, glob, api);
        setAsideWhole(tables.resolve(aside));

        assertThatThrownBy(count::getAsLong).hasMessageContaining("[INPUT_CHANGED]");

        assertThat(count.getAsLong()).isEqualTo(rows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"name", "paths", "expression"})
    void soDoesAGlobOverSeveralTablesHoweverItIsGiven(String api, @TempDir Path tables) throws IOException {
        aGlobThatHasMissedAnyFolderFailsAndThenFindsIt("eu/y=1/day=1", "*/y=1/day=1", 20, api, tables);
    }

    @ParameterizedTest
    @ValueSource(strings = {"eu", "eu/y=1", "eu/y=1/day=1"})
    void aRecursiveReaderAboveTheTablePutsBackAnyFolder(String aside, @TempDir Path tables) throws IOException {
        fillRegions(tables);
        spark.range(1).toDF("a").write().mode("append").parquet(tables.toString());
        setAsideWhole(tables.resolve(aside));

        assertThat(readerOf(tables, "", "recursive").getAsLong()).isEqualTo(41);
    }

    @ParameterizedTest
    @CsvSource({"_common_metadata, y=1/day=1, false", "schema.json, y=1/day=1, false", "_common_metadata, y=1, true"})
    void aFileInTheTablesRootDoesNotHideAPartition(String file, String aside, boolean isAll, @TempDir Path tables)
            throws IOException {
        fillRegions(tables);
        Files.writeString(tables.resolve("eu/" + file), "{}");
        setAsideWhole(tables.resolve("eu/" + aside));
        LongSupplier count =
                () -> spark.read().schema("a BIGINT").parquet(tables + "/eu").count();

        if (isAll) {
            assertThatThrownBy(count::getAsLong).hasMessageContaining("[INPUT_CHANGED]");
        }
        assertThat(count.getAsLong()).isEqualTo(20);
    }

    /** Spark passes over such a file for as long as the table has a partition. */
    @ParameterizedTest
    @CsvSource({"y=1, false", "y=1/day=0 y=1/day=1, false", "y=1, true"})
    void aFileInTheRootIsNotTakenForATableWhosePartitionsAreAllAside(
            String aside, boolean isBackSoon, @TempDir Path tables) throws IOException {
        fillRegions(tables);
        Path file = Path.of(URI.create(spark.read().parquet(tables + "/us").inputFiles()[0]));
        Files.copy(file, tables.resolve("eu/part-sample.parquet"));
        for (String partition : aside.split(" ", -1)) {
            setAsideWhole(tables.resolve("eu/" + partition));
        }
        if (isBackSoon) {
            putBackWhileSparkLists(tables.resolve("eu/" + aside));
        }
        LongSupplier count = readerOf(tables, "eu", "path");

        assertThatThrownBy(count::getAsLong).hasMessageContaining("[INPUT_CHANGED]");
        assertThat(count.getAsLong()).isEqualTo(20);
    }

    @Test
    void aPartitionThatChangesItsColumnsTypeFailsOneRead(@TempDir Path tables) throws IOException {
        fillRegions(tables);
        setAsideWhole(Files.move(tables.resolve("eu/y=1/day=1"), tables.resolve("eu/y=1/day=late")));

        assertThatThrownBy(() -> spark.read().parquet(tables + "/eu")).hasMessageContaining("[INPUT_CHANGED]");

        assertThat(spark.read().parquet(tables + "/eu").collectAsList()).hasSize(20);
    }

    @ParameterizedTest
    @CsvSource({"us/y=1/day=1, '', path", "us/y=1/day=1, '', recursive", "us/y=1/day=1, day=*, path", "us, '', path"})
    void aReaderPutsBackTheTargetOfALink(String aside, String glob, String api, @TempDir Path tables)
            throws IOException {
        fillRegions(tables);
        Files.createSymbolicLink(tables.resolve("eu/y=1/day=2"), Path.of("../../us/y=1/day=1"));
        setAsideWhole(tables.resolve(aside));
        LongSupplier count = readerOf(tables.resolve("eu/y=1"), glob, api);

        if (!glob.isEmpty()) {
            assertThatThrownBy(count::getAsLong).hasMessageContaining("[INPUT_CHANGED]");
        }
        assertThat(count.getAsLong()).isEqualTo(30);
    }

    @Test
    void soDoesItIfTheTargetsTableHasSetItAside(@TempDir Path tables) throws IOException {
        fill(true);
        fillRegions(tables);
        Files.createSymbolicLink(tables.resolve("eu/y=1/day=2"), warehouse.resolve(table + "/day=1"));
        setAside("day=1");

        assertThat(readerOf(tables, "eu", "path").getAsLong()).isEqualTo(40);
    }

    @ParameterizedTest
    @CsvSource({"eu, '{to-eu/*,to-us/*}'", "eu, '{to-eu/y=1/*,to-us/y=1/*}'", "'', '{to-eu/*,to-us/*}'"})
    void aGlobThatBeginsBehindWhatIsAsideFailsAndThenFindsIt(String aside, String glob, @TempDir Path tables)
            throws IOException {
        spark.sql(OLD).write().partitionBy("day").parquet(tables + "/disk/eu/y=1");
        spark.sql(OLD).write().partitionBy("day").parquet(tables + "/to-us/y=1");
        Files.createSymbolicLink(tables.resolve("to-eu"), tables.resolve("disk/eu"));
        setAsideWhole(tables.resolve("disk/" + aside));
        LongSupplier count = readerOf(tables, glob, "recursive");

        assertThatThrownBy(count::getAsLong).hasMessageContaining("[INPUT_CHANGED]");

        assertThat(count.getAsLong()).isEqualTo(80);
    }

    /** The link's target is there, and the job's folder lies above it. */
    @ParameterizedTest
    @CsvSource({"this-year, path, false", "links, path, false", "links, recursive, false", "links/y=*/day=*, path, true"
    })
    void aReaderBehindALinkPutsBackADeeperPartition(String glob, String api, boolean fails, @TempDir Path tables)
            throws IOException {
        Path year = warehouse.resolve(table + "/y=1");
        spark.sql(OLD).write().partitionBy("day").parquet(year.toString());
        Files.createSymbolicLink(tables.resolve("this-year"), year);
        Files.createSymbolicLink(Files.createDirectory(tables.resolve("links")).resolve("y=1"), year);
        setAside("y=1/day=1");
        Files.createDirectories(
                warehouse.resolve(table + "/._append.evenjoin-0123456789abcdef.staging/result/y=1/day=1"));
        LongSupplier count = readerOf(tables, glob, api);

        if (fails) {
            assertThatThrownBy(count::getAsLong).hasMessageContaining("[INPUT_CHANGED]");
        }
        assertThat(count.getAsLong()).isEqualTo(40);
    }

    @Test
    void aRefreshedGlobOfFilesPutsBackTheirPartition(@TempDir Path tables) throws IOException {
        fillRegions(tables);
        spark.read().parquet(tables + "/eu/*/*/*.parquet").createOrReplaceTempView("matched");
        setAsideWhole(tables.resolve("eu/y=1/day=1"));

        spark.catalog().refreshTable("matched");

        assertThat(spark.table("matched").count()).isEqualTo(20);
    }

    /** The overwrite writes the days 1 to 3. */
    @ParameterizedTest
    @CsvSource({"*/*.parquet, dynamic", "*/*.parquet, static", "day=*, static"})
    void aCachedGlobDoesNotLoseWhatAnOverwriteHasReplaced(String glob, String mode, @TempDir Path tables) {
        String folder = tables + "/t";
        spark.sql(OLD + " WHERE id % 2 = 0 OR '" + mode + "' = 'dynamic'")
                .write()
                .partitionBy("day")
                .parquet(folder);
        Dataset<Row> cached = spark.read().parquet(folder + "/" + glob).cache();
        assertThat(cached.count()).isPositive();

        spark.sql(JOIN)
                .write()
                .mode("overwrite")
                .option("partitionOverwriteMode", mode)
                .partitionBy("day")
                .parquet(folder);

        assertThatThrownBy(cached::count).hasStackTraceContaining("[INPUT_CHANGED]");
        assertThatThrownBy(cached.where("a > 0")::collect).hasStackTraceContaining("[INPUT_CHANGED]");
        assertThat(spark.read().parquet(folder + "/" + glob).count())
                .isEqualTo(spark.read().parquet(folder).count());
        cached.unpersist();
    }

    @Test
    void norIfItsOtherFilesHaveNoRows(@TempDir Path tables) {
        spark.sql(OLD).write().parquet(tables + "/a");
        spark.sql(OLD + " WHERE id < 0").write().parquet(tables + "/b");
        Dataset<Row> cached = spark.read().parquet(tables + "/*/*.parquet").cache();
        assertThat(cached.count()).isEqualTo(40);

        spark.sql(JOIN).write().mode("overwrite").parquet(tables + "/a");

        assertThatThrownBy(cached::count).hasStackTraceContaining("[INPUT_CHANGED]");
        cached.unpersist();
    }

    /** A reader who may not write there cannot put the folder back, and so would fail every time. */
    @Test
    void severalPathsDoNotFailForAFolderBesideThem(@TempDir Path tables) throws IOException {
        for (String name : List.of("a", "b", "other")) {
            spark.sql(OLD).write().parquet(tables + "/" + name);
        }
        setAsideWhole(tables.resolve("other"));

        assertThat(catchThrowable(() -> spark.read().parquet(tables + "/a", tables + "/b")))
                .isNull();
    }

    /** A reader who may not write there would wait in vain. */
    @ParameterizedTest
    @ValueSource(strings = {"day=0/*.parquet", "day=[02]", "day=0"})
    void aGlobLeavesAloneAnOverwriteOfOtherPartitions(String glob) throws IOException {
        fill(true);
        setAside("day=1");

        assertThat(readerOf(warehouse, table + "/" + glob, "path").getAsLong()).isEqualTo(20);
        assertThat(warehouse.resolve(table + "/day=1")).doesNotExist();
    }

    @Test
    void soDoesAQueryThatFiltersThemOut() throws IOException {
        fill(true);
        setAside("day=1");

        assertThat(spark.table(table).where("day = 0").count()).isEqualTo(20);
        assertThat(warehouse.resolve(table + "/day=1")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a FROM %s WHERE day = 1",
                "SELECT t.a FROM %1$s t JOIN %1$s u USING (a) WHERE t.day = 1",
                "SELECT a FROM %s WHERE day = (SELECT max(id) FROM range(2))",
                "SELECT id FROM range(99) WHERE id < (SELECT count(*) FROM %s WHERE day = 1)"
            })
    void aQueryThatKeepsThePartitionPutsItBack(String query) throws IOException {
        fill(true);
        setAside("day=1");
        assertThat(spark.table(table).where("day = 0").count()).isEqualTo(20);

        assertThat(spark.sql(query.formatted(table)).collectAsList()).hasSize(20);
    }

    /** A reader who may not write there waits in vain. */
    @Test
    @KnownBug("W15")
    void soDoesSuchAQueryOfTheTablesFolder() throws IOException {
        fill(true);
        setAside("day=1");

        assertThat(spark.read()
                        .parquet(warehouse + "/" + table)
                        .where("day = 0")
                        .count())
                .isEqualTo(20);
        assertThat(warehouse.resolve(table + "/day=1")).doesNotExist();
    }

    /** The overwrite might come to the reader's partition next. */
    @Test
    void aGlobUndoesAnOverwriteThatReplacesItsPartitionToo() throws IOException {
        fill(true);
        setAside("day=1");
        Files.writeString(
                warehouse.resolve(table + "/._append.evenjoin-0123456789abcdef.staging/moves.json"),
                "{\"statement\": \"\", \"replaced\": [\"day=1\", \"day=0\"]}");

        assertThat(readerOf(warehouse, table + "/day=[0]", "path").getAsLong()).isEqualTo(20);
        assertThat(warehouse.resolve(table + "/day=1")).exists();
    }

    @Test
    void aGlobLeavesAloneWhatItCannotMatch(@TempDir Path tables) throws IOException {
        fillRegions(tables);
        setAsideWhole(tables.resolve("eu"));

        assertThat(readerOf(tables, "u*/y=1/day=*", "path").getAsLong()).isEqualTo(20);
        assertThat(tables.resolve("eu")).doesNotExist();
    }

    /** The second rename comes after Spark has gone by, and leaves no trace of the job. */
    @ParameterizedTest
    @CsvSource({"??, true", "'', false"})
    void aReaderDoesNotMissAFolderThatWasAwayForAMoment(String glob, boolean fails, @TempDir Path tables)
            throws IOException {
        spark.sql(OLD).write().parquet(tables + "/us");
        spark.sql(JOIN).write().parquet(tables + "/_away");
        long rows = 40 + spark.sql(JOIN).count();
        spark.conf().set("mapreduce.input.pathFilter.class", ReadWholeCommitsTest.Meanwhile.class.getName());
        ReadWholeCommitsTest.WHILE_LISTING.set(() -> Files.move(tables.resolve("_away"), tables.resolve("eu")));
        LongSupplier count = readerOf(tables, glob, "recursive");

        if (fails) {
            assertThatThrownBy(count::getAsLong).hasMessageContaining("[INPUT_CHANGED]");
        }
        assertThat(count.getAsLong()).isEqualTo(rows);
    }

    /** Another reader puts it back after Spark has gone by, which leaves no trace of the job. */
    @ParameterizedTest
    @CsvSource({
        "eu, ??, recursive, true",
        "eu, ??, recursive paths, true",
        "eu, */y=1/*/part-*, name, true",
        "eu/y=1/day=1, */*/*/*.parquet, path, true",
        "eu, '', recursive, false",
        "eu/y=1/day=1, ??, recursive, false"
    })
    void norOneOfAnotherProgramsFiles(String aside, String glob, String api, boolean fails, @TempDir Path tables)
            throws IOException {
        fillRegions(tables);
        setAsideWhole(tables.resolve(aside));
        putBackWhileSparkLists(tables.resolve(aside));
        LongSupplier count = readerOf(tables, glob, api);

        if (fails) {
            assertThatThrownBy(count::getAsLong).hasMessageContaining("[INPUT_CHANGED]");
        }
        assertThat(count.getAsLong()).isEqualTo(40);
    }

    @Test
    void norDoesAReaderOfTheTablesFolder(@TempDir Path tables) throws IOException {
        fillRegions(tables);
        setAsideWhole(tables.resolve("eu/y=1/day=1"));
        putBackWhileSparkLists(tables.resolve("eu/y=1/day=1"));

        assertThat(readerOf(tables, "eu", "path").getAsLong()).isEqualTo(20);
    }

    @Test
    void aGlobDoesNotFailForAFolderThatAnotherProgramAddsMeanwhile(@TempDir Path tables) {
        spark.sql(OLD).write().parquet(tables + "/us");
        spark.sql(OLD).write().parquet(tables + "/_new");
        spark.conf().set("mapreduce.input.pathFilter.class", ReadWholeCommitsTest.Meanwhile.class.getName());
        ReadWholeCommitsTest.WHILE_LISTING.set(() -> Files.move(tables.resolve("_new"), tables.resolve("eu")));

        assertThat(readerOf(tables, "??", "recursive").getAsLong()).isEqualTo(40);
        assertThat(tables.resolve("eu")).exists();
    }

    /** Nothing in the table's folder leads there, as after a job of version 0.2, or of a user who may not write there. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM %s",
                "SELECT * FROM %s WHERE day = 1",
                "SELECT * FROM parquet.`%2$s`",
                "INSERT INTO %s VALUES (7, 1, 1)",
                "SHOW PARTITIONS %s"
            })
    void aStatementPutsBackADeeperPartitionWithoutATraceAboveIt(String statement) throws IOException {
        spark.sql("CREATE TABLE " + table + " (a BIGINT, y INT, day INT) USING parquet PARTITIONED BY (y, day)");
        spark.sql("INSERT INTO " + table + " PARTITION (y = 1, day) " + OLD);
        Path partition = warehouse.resolve(table + "/y=1/day=1");
        String[] files = partition.toFile().list();
        setAsideWhole(partition);

        sessions.newSession()
                .sql(statement.formatted(table, warehouse.resolve(table)))
                .collect();

        assertThat(partition.toFile().list()).contains(files);
    }

    @ParameterizedTest
    @CsvSource({"true, parquet", "false, ''"})
    void aRecursiveOrAV2ReaderPutsBackAPartition(boolean isRecursive, String v1Sources) throws IOException {
        fill(true);
        setAside("day=1");
        spark.conf().set("spark.sql.sources.useV1SourceList", v1Sources);

        Dataset<Row> read = spark.read()
                .option("recursiveFileLookup", isRecursive)
                .parquet(warehouse.resolve(table).toString());

        assertThat(read.count()).isEqualTo(40);
    }

    /** It would make the folder anew, and the old files could never return. */
    @ParameterizedTest
    @ValueSource(strings = {"", "day=1"})
    void aWriteIntoAPartitionByItsPathFirstPutsBackWhatItsTableLacks(String partition) throws IOException {
        fill(true);
        setAside(partition);

        spark.sql("SELECT 77L AS a").write().mode("append").parquet(warehouse.resolve(table) + "/day=1");

        assertThat(rows()).isEqualTo(sessions.sparksRows(OLD + " UNION ALL SELECT 77, 1"));
    }

    @Test
    void aReaderOfAnotherTableInTheSameFolderLeavesTheRecord() throws ParseException {
        fill(true);
        spark.sql("CREATE TABLE other_%s (a BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '%s'"
                .formatted(table, warehouse.resolve(table)));
        commitFiles(overwrite());

        assertThat(spark.table("other_" + table).count()).isZero();

        assertThat(rows()).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** The catalog cannot be told, because the table has another name just then. */
    @Test
    void soDoesItAfterAnOverwriteOfSomePartitions(@TempDir Path folder) throws ParseException {
        for (String name : List.of(table, "other_" + table)) {
            spark.sql("CREATE TABLE %s (a BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '%s'"
                    .formatted(name, folder));
        }
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        JoinStatement overwrite = overwrite();
        spark.sql("ALTER TABLE %1$s RENAME TO away_%1$s".formatted(table));
        assertThatThrownBy(() -> commitFiles(overwrite)).hasMessageContaining("[COMMIT_UNKNOWN]");
        spark.sharedState().externalCatalog().renameTable("default", "away_" + table, table);

        spark.table("other_" + table).collect();

        assertThat(rows()).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void theRecordFollowsATableThatAProgramWithoutTheJarHasRenamed(@TempDir Path folder) throws ParseException {
        spark.sql("CREATE TABLE %s (a BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '%s'"
                .formatted(table, folder));
        commitFiles(overwrite());

        spark.sharedState().externalCatalog().renameTable("default", table, "new_" + table);

        assertThat(sorted(sessions.newSession().table("new_" + table))).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** A reader may take a live job's step too, and Hive's metastore fails one of two that add a partition at once. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClashInTheCatalogFailsNeitherTheWriterNorAReader(boolean failsTheWriter) throws Exception {
        fill(true);
        JoinStatement overwrite = overwrite();
        Manifest result = commitFiles(overwrite);

        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.beforeFirst("createPartitions", () -> {
                throw new IllegalStateException("Partition already exists");
            });
            if (failsTheWriter) {
                overwrite.target().afterCommit(spark, result);
            }

            assertThat(rows()).isEqualTo(sessions.sparksRows(JOIN));
            assertThat(faults.hasStruck()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "parquet.`%2$s`"})
    void aReaderDoesNotTakeAnotherProgramsFilesForAPartitionThatIsSetAside(String source, @TempDir Path other)
            throws IOException {
        fill(true);
        spark.sql("SELECT 7L a").write().parquet(other + "/day");
        setAside("day=1");
        Files.move(other.resolve("day"), warehouse.resolve(table + "/day=1"));

        assertThatThrownBy(() -> spark.sql("SELECT * FROM " + source.formatted(table, warehouse.resolve(table)))
                        .collect())
                .hasStackTraceContaining("lacks the files in");
    }

    /** A link to itself fails each look, as a bad disk would. */
    @Test
    void aReaderFailsIfItCannotLookAtWhatIsSetAside() throws IOException {
        fill(true);
        setAside("day=1");
        Path job = warehouse.resolve(table + "/._append.evenjoin-0123456789abcdef.staging");
        Path away = Files.move(job, warehouse.resolve(table + "_away"));
        Files.createSymbolicLink(job, job);

        try {
            assertThatThrownBy(this::rows).hasStackTraceContaining("symbolic links");
        } finally {
            Files.delete(job);
        }

        Files.move(away, job);
        assertThat(rows()).hasSize(40);
    }

    @Test
    void soDoesOneThatCannotTellWhetherTheCatalogHasAllPartitions() throws ParseException, IOException {
        fill(true);
        commitFiles(overwrite());
        Path pending = warehouse.resolve(table + "/_catalog_pending");
        Files.move(pending, warehouse.resolve(table + "_away"));
        Files.createSymbolicLink(pending, pending);

        assertThatThrownBy(this::rows).hasStackTraceContaining("symbolic links");
    }

    /** Nothing listens on the name node's port. */
    @Test
    void aTableWhosePartitionsHaveLeftADeadNameNodeIsReadAndDropped(@TempDir Path folder) throws Exception {
        spark.sql("CREATE TABLE %s (a BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '%s'"
                .formatted(table, folder));
        spark.sql("INSERT INTO " + table + " " + OLD);
        try (Socket unused = new Socket()) {
            unused.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            CatalogTable stored = spark.sharedState().externalCatalog().getTable("default", table);
            URI gone = URI.create("hdfs://localhost:" + unused.getLocalPort() + "/t");
            FieldUtils.writeField(stored.storage(), "locationUri", Option.apply(gone), true);

            assertThat(rows()).hasSize(40);
            spark.sql("DROP TABLE " + table);
        }

        assertThat(spark.catalog().tableExists(table)).isFalse();
    }

    @Test
    void aFlatFolderIsListedAgainIfItsFirstCheckFailed(@TempDir Path parent) throws IOException {
        Path folder = parent.resolve("out");
        spark.range(0, 20, 1, 1).write().parquet(folder.toString());
        Path file = Path.of(URI.create(spark.read().parquet(folder.toString()).inputFiles()[0]));
        Files.createSymbolicLink(folder.resolve("link.parquet"), parent.resolve("away"));
        Dataset<Row> read = spark.read().parquet(folder.toString());
        Files.copy(file, parent.resolve("away"));

        assertThat(read.count()).isEqualTo(40);
    }

    @Test
    void aFlatFolderIsListedAgainOnceItsDiskAnswers(@TempDir Path parent) {
        Path folder = parent.resolve("out");
        spark.range(0, 40, 1, 2).write().parquet(folder.toString());

        Dataset<Row> read = spark.read()
                .schema("id BIGINT")
                .option("fs.file.impl", RollingBackFileSystem.class.getName())
                .option("fs.file.impl.disable.cache", true)
                .option(RollingBackFileSystem.SHORT_LISTINGS, LocalListing.ATTEMPTS)
                .parquet(folder.toString());

        assertThat(read.count()).isEqualTo(40);
    }

    /** Hive's rules fail in analysis if the folder is missing. These tests lack them, so the insert is never resolved. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM %s", "SELECT (SELECT max(a) FROM %s)", "INSERT OVERWRITE %s " + JOIN})
    void aFlatTableOfHivesIsPutBackInAnalysis(String statement) throws Exception {
        fill(false);
        CatalogTable stored = spark.sharedState().externalCatalog().getTable("default", table);
        FieldUtils.writeField(stored, "provider", Option.apply("hive"), true);
        FieldUtils.writeField(stored.storage(), "serde", Option.apply("ParquetHiveSerDe"), true);
        spark.sessionState().catalog().invalidateAllCachedTables();
        setAside("");

        Throwable unused = catchThrowable(() -> plan(statement.formatted(table)).assertAnalyzed());

        assertThat(warehouse.resolve(table)).isNotEmptyDirectory();
    }

    /** The overwrite fails and is rolled back when the reader has found one of the two old files. */
    @Test
    void aListingAcrossARolledBackOverwriteIsMadeAgain(@TempDir Path parent) {
        Path folder = parent.resolve("out");
        spark.range(0, 40, 1, 2).write().parquet(folder.toString());

        Dataset<Row> read = spark.read()
                .schema("id BIGINT")
                .option("fs.file.impl", RollingBackFileSystem.class.getName())
                .option("fs.file.impl.disable.cache", true)
                .parquet(folder.toString());

        assertThat(read.count()).isEqualTo(40);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | ''    | TRUNCATE TABLE %1$s
            true  | ''    | TRUNCATE TABLE %1$s
            false | ''    | DROP TABLE %1$s; CREATE TABLE %1$s (a BIGINT, day INT) USING parquet
            false | ''    | ALTER TABLE %1$s RENAME TO old_%1$s; CREATE TABLE %1$s (a BIGINT, day INT) USING parquet
            true  | day=1 | TRUNCATE TABLE %1$s
            true  | day=1 | ALTER TABLE %1$s DROP PARTITION (day = 0), PARTITION (day = 1)
            """)
    void rowsThatWereRemovedWhileTheyWereSetAsideStayAway(boolean partitioned, String partition, String statements)
            throws IOException {
        fill(partitioned);
        setAside(partition);

        List.of(statements.formatted(table).split(";")).forEach(spark::sql);
        spark.sql("INSERT INTO " + table + " " + JOIN);

        assertThat(rows()).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void soDoThoseOfAnExternalTableWhoseUserHasDeletedItsFolder() throws IOException {
        Path folder = warehouse.resolve(table);
        String create = "CREATE TABLE %s (a BIGINT, day INT) USING parquet LOCATION '%s'".formatted(table, folder);
        spark.sql(create);
        spark.sql("INSERT INTO " + table + " " + OLD);
        setAside("");

        spark.sql("DROP TABLE " + table);
        FileUtils.deleteDirectory(folder.toFile());
        spark.sql(create);
        spark.sql("INSERT INTO " + table + " " + JOIN);

        assertThat(rows()).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** A program without the jar has truncated the table or the partition, or has dropped it and made it again. */
    @ParameterizedTest
    @ValueSource(strings = {"", "day=1"})
    void rowsWhoseFolderWasMadeAgainNeitherReturnNorArePassedOver(String partition) throws IOException {
        fill(true);
        setAside(partition);
        Path remade = Files.createDirectory(warehouse.resolve(table).resolve(partition));

        assertThatThrownBy(this::rows).hasMessageContainingAll("[OUTPUT_EXISTS]", "/aside/");
        assertThatThrownBy(() -> spark.sql(OLD)
                        .write()
                        .mode("append")
                        .partitionBy("day")
                        .parquet(warehouse.resolve(table).toString()))
                .hasMessageContaining("[OUTPUT_EXISTS]");
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        assertThatThrownBy(() -> spark.sql(JOIN).write().mode("overwrite").insertInto(table))
                .hasMessageContaining("[OUTPUT_EXISTS]");

        assertThat(remade).isEmptyDirectory();
    }

    @Test
    @KnownBug(value = "bug-04-overwrite-of-a-displaced-folder", symptom = "[OUTPUT_EXISTS]")
    void anOverwriteOfTheWholeFolderReplacesThemToo() throws IOException {
        fill(true);
        setAside("");
        Files.createDirectory(warehouse.resolve(table));

        assertThat(catchThrowable(() -> spark.sql("INSERT OVERWRITE " + table + " " + JOIN)))
                .isNull();
        assertThat(rows()).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** The catalog cannot be told, because the table has another name just then. */
    @Test
    void theNextStatementTellsTheCatalogOnceOfThePartitionsInAReplacedOne(@TempDir Path folder) throws ParseException {
        spark.sql("CREATE TABLE %s (a BIGINT, y INT, day INT) USING parquet PARTITIONED BY (y, day) LOCATION '%s'"
                .formatted(table, folder));
        spark.sql("INSERT INTO " + table + " PARTITION (y = 1, day) " + OLD);
        spark.sql("ALTER TABLE " + table + " ADD PARTITION (y = 2, day = 0)");
        JoinStatement overwrite = JoinStatement.of(
                        plan("INSERT OVERWRITE " + table + " PARTITION (y = 1, day) " + JOIN), Option.empty())
                .toOption()
                .get();
        spark.sql("ALTER TABLE %1$s RENAME TO away_%1$s".formatted(table));
        assertThatThrownBy(() -> commitFiles(overwrite)).hasMessageContaining("[COMMIT_UNKNOWN]");
        spark.sharedState().externalCatalog().renameTable("default", "away_" + table, table);

        assertThat(sorted(sessions.newSession().table(table).drop("y"))).isEqualTo(sessions.sparksRows(JOIN));

        spark.sql("ALTER TABLE " + table + " DROP PARTITION (y = 1, day = 3)");
        assertThat(partitions()).containsExactly("[y=1/day=1]", "[y=1/day=2]", "[y=2/day=0]");
    }

    private void fill(boolean partitioned) {
        spark.sql("CREATE TABLE " + table + " (a BIGINT, day INT) USING parquet"
                + (partitioned ? " PARTITIONED BY (day)" : ""));
        spark.sql("INSERT INTO " + table + " " + OLD);
    }

    private void fillRegions(Path tables) {
        for (String region : List.of("eu", "us")) {
            spark.sql(OLD + " WHERE id < 20").write().partitionBy("day").parquet(tables + "/" + region + "/y=1");
        }
    }

    private LongSupplier readerOf(Path tables, String glob, String api) {
        String path = tables + "/" + glob;
        String name = "parquet.`" + path + "`";
        if (api.equals("table")) {
            spark.sql("CREATE TABLE %s (a BIGINT) USING parquet OPTIONS (path '%s')".formatted(table, path));
        }
        spark.conf().set("spark.sql.sources.useV1SourceList", api.equals("V2") ? "" : "parquet");
        return () -> (switch (api) {
                    case "SQL" -> spark.sql("SELECT * FROM " + name);
                    case "IDENTIFIER" -> spark.sql("SELECT * FROM IDENTIFIER('" + name + "') AS g");
                    case "expression" -> spark.sql("SELECT * FROM IDENTIFIER('parquet.' || '`" + path + "`')");
                    case "name" -> spark.table(name);
                    case "table" -> spark.table(table);
                    default ->
                        spark.read()
                                .option("recursiveFileLookup", api.startsWith("recursive"))
                                .parquet(
                                        api.endsWith("paths")
                                                ? new String[] {path, warehouse + "/empty"}
                                                : new String[] {path});
                })
                .count();
    }

    private QueryExecution plan(String statement) throws ParseException {
        return spark.sessionState()
                .executePlan(spark.sessionState().sqlParser().parsePlan(statement), CommandExecutionMode.SKIP());
    }

    private JoinStatement overwrite() throws ParseException {
        return JoinStatement.of(plan("INSERT OVERWRITE " + table + " " + JOIN), Option.empty())
                .toOption()
                .get();
    }

    /** Does all of the overwrite but its step in the catalog. */
    private Manifest commitFiles(JoinStatement overwrite) {
        return new CommittedJoin(spark, overwrite.inputs(), overwrite.output(), overwrite.request())
                .run(overwrite::planned, JoinProgress.NONE)
                .manifest();
    }

    /** Leaves the files as a driver does that dies between the two renames of a partition, or else of the whole folder. */
    private void setAside(String partition) throws IOException {
        Path folder = warehouse.resolve(table);
        String job = ".evenjoin-0123456789abcdef.staging";
        Path dead = partition.isEmpty() ? warehouse.resolve("." + table + job) : folder.resolve("._append" + job);
        Files.createDirectories(dead.resolve("result/day=1"));
        Path aside = Files.createDirectory(dead.resolve("aside"));
        if (!partition.isEmpty()) {
            Files.writeString(
                    dead.resolve("moves.json"), "{\"statement\": \"\", \"replaced\": [\"" + partition + "\"]}");
        }
        Files.move(folder.resolve(partition), aside.resolve(partition.isEmpty() ? "previous" : "0"));
    }

    /** The same for an overwrite that names this folder by its path. */
    private static void setAsideWhole(Path folder) throws IOException {
        Path dead =
                folder.resolveSibling("." + folder.getFileName() + ".evenjoin-v2-0123456789abcdef.staging/_job/_files");
        Files.createDirectories(dead.resolve("result"));
        Files.move(folder, Files.createDirectory(dead.resolve("aside")).resolve("previous"));
    }

    private void putBackWhileSparkLists(Path folder) {
        spark.conf().set("mapreduce.input.pathFilter.class", ReadWholeCommitsTest.Meanwhile.class.getName());
        ReadWholeCommitsTest.WHILE_LISTING.set(() -> assertThat(
                        FolderOutput.of(new Configuration(), folder.toString()).recover())
                .isTrue());
    }

    /** Overwrites a folder in the table, and then gives the table the files that it had between the two renames. */
    private void dieBetweenTheRenames(Path folder, Path scratch) throws IOException {
        File whole = warehouse.resolve(table).toFile();
        File copy = scratch.resolve("copy").toFile();
        InputDescription input = new InputDescription("table", 1, 1, "digest");
        RowCounts counts = RowCounts.ofJoin(1, 1, 0, 0, 0, 0, PackedRowCounts.NONE);
        List<WorkerLoad> workers = List.of(new WorkerLoad("0", "host", true, 2, 0, 16, 32));
        JoinReport noRows = new JoinReport(counts, workers, List.of(), List.of(), 1, 0, 0, 1, 1);
        BeginResult begun = FolderOutput.of(new Configuration(), folder.toString())
                .asInSpark()
                .begin(new JobDescription(input, input, Map.of()), IfExists.OVERWRITE);
        try (PendingCommit commit = (PendingCommit) begun) {
            commit.publish(List.of(), noRows, step -> {
                if (step == CommitStep.SET_ASIDE) {
                    Failable.run(() -> FileUtils.copyDirectory(whole, copy));
                }
            });
        }
        FileUtils.deleteDirectory(whole);
        FileUtils.moveDirectory(copy, whole);
    }

    private List<String> rows() {
        return sorted(sessions.newSession().table(table));
    }

    private List<String> partitions() {
        return sorted(spark.sql("SHOW PARTITIONS " + table));
    }
}
