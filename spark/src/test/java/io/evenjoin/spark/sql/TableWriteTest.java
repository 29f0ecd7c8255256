package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each statement runs on two equal tables of the catalog, with us and with Spark alone. Both must end with the same rows and
 * partitions, for Spark and for DuckDB, which reads the folders. In a statement, {@code %1$s} is the table.
 */
class TableWriteTest {
    private static final String FROM = " FROM l FULL JOIN r USING (k)";
    private static final AtomicInteger TABLES = new AtomicInteger();

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();
    private final SparkSession sparkAlone = sessions.newSession();
    private final String ours = "ours" + TABLES.incrementAndGet();
    private final String sparks = "sparks" + TABLES.get();

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void chooseEngines() {
        spark.conf().set(Setting.MODE.key(), "always");
        sparkAlone.conf().set(Setting.MODE.key(), "never");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static  | named partition | INSERT OVERWRITE %1$s PARTITION (dt = 'mon', day = 1) SELECT a, b * 1.1
            static  | named partition | INSERT OVERWRITE %1$s PARTITION (dt = 'a/b 9:00', day = 1) SELECT a, b
            dynamic | named partition | INSERT OVERWRITE %1$s PARTITION (day = 7, dt = 'mon') (b, a) SELECT a, b
            static  | replaces        | INSERT OVERWRITE %1$s PARTITION (dt = 'mon', day) SELECT a, b, day
            dynamic | has rows for    | INSERT OVERWRITE %1$s PARTITION (dt = 'mon', day) SELECT a, b, day
            static  | replaces        | INSERT OVERWRITE %1$s SELECT a, b, 'mon', day
            dynamic | has rows for    | INSERT OVERWRITE %1$s SELECT a, b, 'tue', 1
            dynamic | has rows for    | INSERT OVERWRITE %1$s SELECT a, b, IF(b > 1000, 'mon', IF(a > 9, '', 'wed')), 1
            static  | appends         | INSERT INTO %1$s PARTITION (dt = 'mon', day = 1) SELECT a, b
            static  | appends         | INSERT INTO %1$s SELECT a, b, concat('d', a %% 2), day
            """)
    void anInsertIntoAPartitionedTableIsOurs(String mode, String promise, String statement) throws Exception {
        createPartitioned();
        set("spark.sql.sources.partitionOverwriteMode", mode);

        assertThat(explain(statement + FROM)).contains("EvenJoinWrite", promise);
        both(statement + FROM);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static  | INSERT OVERWRITE %1$s PARTITION (dt = 'mon', day = 1) SELECT a, b
            static  | INSERT OVERWRITE %1$s PARTITION (dt = 'new', day = 1) SELECT a, b
            static  | INSERT OVERWRITE %1$s PARTITION (dt = 'mon', day) SELECT a, b, day
            dynamic | INSERT OVERWRITE %1$s SELECT a, b, 'mon', 1
            static  | INSERT INTO %1$s PARTITION (dt = 'new', day = 1) SELECT a, b
            """)
    void anEmptyResultDoesWhatItDoesInSpark(String mode, String statement) throws Exception {
        createPartitioned();
        set("spark.sql.sources.partitionOverwriteMode", mode);
        String empty = statement + " FROM l JOIN r USING (k) WHERE a + b < 0";

        assertThat(explain(empty)).contains("EvenJoinWrite");
        both(empty);
    }

    @Test
    void aFlatTableIsFilledAddedToAndReplaced() throws Exception {
        create("(a INT, b STRING, c DECIMAL(12, 2), d VARCHAR(9)) USING parquet");
        for (String verb : List.of("INTO", "INTO", "OVERWRITE")) {
            String statement = "INSERT " + verb + " %1$s SELECT a, b, a / 3, text" + FROM;

            assertThat(explain(statement)).contains("EvenJoinWrite");
            both(statement);
        }
    }

    @Test
    void aDataFrameTakesTheSamePath() throws Exception {
        createPartitioned();
        set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        String query = "SELECT a, double(b) AS b, 'new' AS dt, int(day) AS day" + FROM;

        both((session, table) -> session.sql(query).write().insertInto(table));
        both((session, table) -> session.sql(query).write().mode("overwrite").insertInto(table));
        both((session, table) -> session.sql(query)
                .write()
                .mode("append")
                .partitionBy("dt", "day")
                .saveAsTable(table));

        assertThat(spark.table(ours).where("dt = 'new'").inputFiles())
                .filteredOn(file -> file.contains("dt=new"))
                .isNotEmpty()
                .noneMatch(file -> file.contains("snappy"));
    }

    @Test
    void aStatementMayOverwriteThePartitionsThatItReads() throws Exception {
        createPartitioned();
        set("spark.sql.sources.partitionOverwriteMode", "dynamic");

        assertThat(explain(update())).contains("EvenJoinWrite");
        both(update());
    }

    /** The second new partition cannot move in, because a file has the name of its parent. */
    @Test
    void aRerunOfAnInterruptedOverwriteOfItsOwnInputUpdatesEachRowOnce() throws Exception {
        createPartitioned();
        set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        String statement = update().replace("dt, day", "IF(t.a = 1, 'wed', dt), day");
        Path obstacle = Files.createFile(folder.resolve(ours + "/dt=wed"));
        assertThatThrownBy(() -> spark.sql(statement.formatted(ours))).hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);

        spark.catalog().refreshTable(ours);
        bothAfterAnInterruption(statement);
    }

    /** A function makes the rerun ask. The name of its constant folder must be escaped. */
    @Test
    void aRerunOfAnInterruptedInsertWithAFunctionAddsEachRowOnce() throws Exception {
        createPartitioned();
        String statement =
                "INSERT INTO %s PARTITION (dt = '9:00 [*]', day) SELECT a, bigint(reflect('java.lang.Math', 'abs', b)), day FROM l JOIN r USING (k)";
        Path obstacle = Files.createFile(Files.createDirectories(folder.resolve(ours + "/dt=9%3A00 %5B%2A%5D"))
                .resolve("day=2"));
        assertThatThrownBy(() -> spark.sql(statement.formatted(ours))).hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);

        assertThatThrownBy(() -> spark.sql(statement.formatted(ours))).hasMessageContaining("[AMBIGUOUS_RERUN]");
        set("spark.evenjoin.ambiguousRerun", "complete");
        bothAfterAnInterruption(statement);
    }

    /** It might be the next update, which completing the first would drop. */
    @Test
    void aRunThatFiltersByTheClockAsksAboutAnInterruptedOverwriteOfItsOwnInput() throws Exception {
        createPartitioned();
        set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        String statement =
                update().replace("dt, day", "IF(t.a = 1 AND timestamp_seconds(t.a) < now(), 'wed', dt), day");
        Path obstacle = Files.createFile(folder.resolve(ours + "/dt=wed"));
        assertThatThrownBy(() -> spark.sql(statement.formatted(ours))).hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);
        spark.catalog().refreshTable(ours);

        assertThatThrownBy(() -> spark.sql(statement.formatted(ours))).hasMessageContaining("[AMBIGUOUS_RERUN]");
        set("spark.evenjoin.ambiguousRerun", "complete");
        bothAfterAnInterruption(statement);
    }

    @Test
    void aPartitionThatADeadJobHasSetAsideIsPutBackBeforeItIsRead() throws Exception {
        createPartitioned();
        set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        setAside(true);

        both(update());
    }

    @ParameterizedTest
    @CsvSource({"parquet, false", "parquet, true", "orc, false"})
    void aWriteOfSparksOwnFirstPutsBackWhatADeadJobHasSetAside(String format, boolean onePartition) throws Exception {
        createPartitioned();
        setAside(onePartition);

        spark.sql("SELECT 1L a, 1D b, 'mon' dt, 1 day")
                .write()
                .mode("append")
                .format(format)
                .partitionBy("dt", "day")
                .save(folder.resolve(ours).toString());

        assertThat(spark.read()
                        .option("pathGlobFilter", "*.parquet")
                        .parquet(folder.resolve(ours).toString())
                        .count())
                .isEqualTo(format.equals("parquet") ? 41 : 40);
    }

    /** Nothing tells whether that program has added to the old rows or replaced them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldRowsWhosePlaceAnotherProgramHasFilledAreKeptAndNamed(boolean onePartition) throws Exception {
        createPartitioned();
        set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        Path old = setAside(onePartition);
        FileUtils.copyDirectory(
                folder.resolve(sparks + "/dt=mon/day=5").toFile(),
                folder.resolve(ours + "/dt=mon/day=1").toFile());
        spark.catalog().refreshTable(ours);
        String whereNow = old.toString().replace(".staging", ".fenced");

        for (String statement : List.of("INSERT INTO %1$s SELECT a, b, 'mon', day" + FROM, update())) {
            assertThatThrownBy(() -> spark.sql(statement.formatted(ours)))
                    .hasMessageContainingAll("[OUTPUT_EXISTS]", whereNow);
        }

        assertThat(Path.of(whereNow)).isNotEmptyDirectory();
        FileUtils.deleteDirectory(Path.of(whereNow).toFile());
        spark.sql(update().formatted(ours));
    }

    /** Leaves the files as a driver does that dies between two renames, and returns where the old ones are. */
    private Path setAside(boolean onePartition) throws IOException {
        Path dead =
                folder.resolve((onePartition ? ours + "/._append" : "." + ours) + ".evenjoin-0123456789abcdef.staging");
        Files.createDirectories(dead.resolve("result/dt=mon/day=1"));
        Path aside = Files.createDirectory(dead.resolve("aside"));
        if (!onePartition) {
            return Files.move(folder.resolve(ours), aside.resolve("previous"));
        }
        Files.writeString(dead.resolve("moves.json"), "{\"statement\": \"\", \"replaced\": [\"dt=mon/day=1\"]}");
        return Files.move(folder.resolve(ours + "/dt=mon/day=1"), aside.resolve("0"));
    }

    @Test
    void aFailedOverwriteKeepsTheOldRows() {
        createPartitioned();
        List<String> before = sorted(spark.table(ours));

        for (String partition : List.of("PARTITION (dt = 'mon', day = 1) SELECT a, b", "SELECT a, b, 'mon', day")) {
            assertThatThrownBy(() -> spark.sql("INSERT OVERWRITE " + ours + " " + partition
                            + " FROM l JOIN r ON l.k = r.k AND 1 / (a - b) > 0"))
                    .hasMessageContaining("Division by zero");
        }

        spark.catalog().refreshTable(ours);
        assertThat(sorted(spark.table(ours))).isEqualTo(before);
    }

    @Test
    void aCachedTableAndItsStatisticsAreRefreshed() throws Exception {
        createPartitioned();
        spark.sql("ANALYZE TABLE " + ours + " COMPUTE STATISTICS");
        spark.sql("CACHE TABLE " + ours);

        both("INSERT OVERWRITE %1$s PARTITION (dt = 'mon', day = 1) SELECT a, b" + FROM);

        assertThat(sorted(spark.sql("DESCRIBE EXTENDED " + ours))).noneMatch(line -> line.contains(" rows"));
    }

    @Test
    void onlyAPartitionThatMayBeWrittenMustLieInItsFolder() throws Exception {
        createPartitioned();
        for (String table : List.of(ours, sparks)) {
            spark.sql("ALTER TABLE %s ADD PARTITION (dt = 'far', day = 1) LOCATION '%s'"
                    .formatted(table, folder.resolve("far" + table)));
        }
        String statement = "INSERT OVERWRITE %1$s PARTITION (dt = 'far', day = 1) SELECT a, b" + FROM;

        assertThat(explain(statement.replace("far", "mon"))).contains("EvenJoinWrite");
        assertThat(explain(statement)).contains("its partition dt=far/day=1 has a location of its own");
        both(statement);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PARTITION (dt = 'mon', day = 1) IF NOT EXISTS",
                "PARTITION (dt = 'new', day = 1) IF NOT EXISTS",
                "PARTITION (dt = 'mon', day = '01')",
                "PARTITION (dt = NULL, day = 1)"
            })
    void anUnusualPartitionClauseMeansWhatItDoesInSpark(String clause) throws Exception {
        createPartitioned();

        both("INSERT OVERWRITE %1$s " + clause + " SELECT a, b" + FROM);
    }

    @Test
    void anAbsentPartitionIsFilledOnce() throws Exception {
        createPartitioned();
        String statement = "INSERT OVERWRITE %1$s PARTITION (dt = 'new', day = 1) IF NOT EXISTS SELECT ";

        assertThat(explain(statement + "a, b" + FROM)).contains("EvenJoinWrite");
        both(statement + "a, b" + FROM);
        assertThat(explain(statement + "b, a" + FROM)).doesNotContain("EvenJoinWrite");
        both(statement + "b, a" + FROM);
    }

    /** Spark writes INT96 by default. The timestamps are of both sides and of each, from before 1582 and 1970 to after. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            zstd   | 0    | ""                                                           | ZSTD   | 99999
            snappy | 7000 | ""                                                           | SNAPPY | 7000
            gzip   | 7000 | "OPTIONS (Compression 'SNAPPY', maxRecordsPerFile 900)"      | SNAPPY | 900
            snappy | 900  | "OPTIONS ('parquet.compression' 'zstd', maxRecordsPerFile 0)" | ZSTD   | 99999
            """)
    void theFilesAreAsTheSettingsAndOptionsAsk(
            String codecSetting, String rowsSetting, String options, String codec, long maxRows) throws Exception {
        create("(x TIMESTAMP, y TIMESTAMP, z TIMESTAMP, n TIMESTAMP_NTZ, dt INT) USING parquet " + options
                + " PARTITIONED BY (dt)");
        set("spark.sql.parquet.outputTimestampType", "INT96");
        set("spark.sql.parquet.int96RebaseModeInWrite", "CORRECTED");
        set("spark.sql.parquet.compression.codec", codecSetting);
        set("spark.sql.files.maxRecordsPerFile", rowsSetting);
        String statement = "INSERT INTO %1$s SELECT timestamp_micros((a - 500) * 29876543210987), timestamp_millis(b),"
                + " timestamp_seconds(a - b), TIMESTAMP_NTZ '2027-01-05 10:00:00', int(a %% 2)" + FROM;

        assertThat(explain(statement)).contains("EvenJoinWrite");
        both(statement);

        String files = "'" + folder.resolve(ours) + "/**/part-*'";
        assertThat(askDuckDb("SELECT DISTINCT concat_ws(' ', path_in_schema, type, compression) FROM parquet_metadata("
                        + files + ")"))
                .containsExactlyInAnyOrder(
                        "x INT96 " + codec, "y INT96 " + codec, "z INT96 " + codec, "n INT64 " + codec);
        assertThat(Long.parseLong(askDuckDb("SELECT max(num_rows) FROM parquet_file_metadata(" + files + ")")
                        .get(0)))
                .isBetween(maxRows == 99999 ? 901L : 1L, maxRows);
    }

    private static String update() {
        return "INSERT OVERWRITE %1$s SELECT t.a, t.b + coalesce(r.b, 0) + 1, dt, day FROM %1$s t LEFT JOIN r ON t.a = r.b";
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void saveAsTableKeepsTheOldTableUntilTheNewOneIsCommitted(boolean external) {
        BiConsumer<String, String> save = (table, columns) -> (table.equals(ours) ? spark : sparkAlone)
                .sql("SELECT " + columns + ", day AS dt" + FROM)
                .write()
                .options(external ? Map.of("path", folder.resolve(table).toString()) : Map.of())
                .partitionBy("dt")
                .mode("overwrite")
                .saveAsTable(table);
        save.accept(ours, "a, b");
        List<String> old = sorted(spark.table(ours).cache());

        assertThatThrownBy(() -> save.accept(ours, "a div (b - 7) AS q")).hasMessageContaining("DIVIDE_BY_ZERO");
        assertThat(sorted(sparkAlone.sql("SELECT * FROM " + ours + " WHERE rand() < 2")))
                .isEqualTo(old);

        save.accept(ours, "string(b) AS b, a + 1 AS c");
        save.accept(sparks, "string(b) AS b, a + 1 AS c");
        assertThat(sorted(spark.table(ours))).isEqualTo(sorted(sparkAlone.table(sparks)));
        assertThat(spark.table(ours).schema())
                .isEqualTo(sparkAlone.table(sparks).schema());
        assertThat(partitions(ours)).isEqualTo(partitions(sparks));
        assertThat(spark.table(ours).inputFiles())
                .allMatch(file -> file.contains("/" + ours + "/") && !file.contains("snappy"));
        assertThat(spark.sql("SHOW TABLES LIKE 'evenjoin_new*'").isEmpty()).isTrue();
        assertThatThrownBy(() -> spark.sql("SELECT c FROM " + ours + " JOIN r ON c = k")
                        .write()
                        .mode("overwrite")
                        .saveAsTable(ours))
                .hasMessageContaining("UNSUPPORTED_OVERWRITE");
    }

    private void createPartitioned() {
        create("(a BIGINT, b DOUBLE, dt STRING, day INT) USING parquet PARTITIONED BY (dt, day)");
        for (String table : List.of(ours, sparks)) {
            sparkAlone.sql("INSERT INTO " + table
                    + " SELECT id, id, IF(id < 20, 'mon', 'tue'), id % 2 * 4 + 1 FROM range(0, 40, 1, 1)");
        }
    }

    private void create(String declaration) {
        for (String table : List.of(ours, sparks)) {
            sparkAlone.sql("CREATE TABLE %s %s LOCATION '%s'".formatted(table, declaration, folder.resolve(table)));
        }
    }

    private void set(String key, String value) {
        spark.conf().set(key, value);
        sparkAlone.conf().set(key, value);
    }

    private String explain(String statement) {
        return TestSessions.explain(spark, statement.formatted(ours));
    }

    private void both(String statement) throws IOException, SQLException {
        both((session, table) -> session.sql(statement.formatted(table)));
    }

    private void both(BiConsumer<SparkSession, String> write) throws IOException, SQLException {
        both(write, false);
    }

    private void bothAfterAnInterruption(String statement) throws IOException, SQLException {
        both((session, table) -> session.sql(statement.formatted(table)), true);
    }

    /** Each session reads its table before the write too, so that it has a listing to refresh. */
    private void both(BiConsumer<SparkSession, String> write, boolean isInterrupted) throws IOException, SQLException {
        spark.conf().set(Setting.READ_INCOMPLETE.key(), isInterrupted);
        sorted(spark.table(ours));
        spark.conf().unset(Setting.READ_INCOMPLETE.key());
        write.accept(spark, ours);
        write.accept(sparkAlone, sparks);

        assertThat(sorted(spark.table(ours))).isEqualTo(sorted(sparkAlone.table(sparks)));
        assertThat(partitions(ours)).isEqualTo(partitions(sparks));
        assertThat(readByDuckDb(folder.resolve(ours))).isEqualTo(readByDuckDb(folder.resolve(sparks)));
        try (Stream<Path> all = Files.walk(folder)) {
            assertThat(all).noneMatch(path -> path.getFileName().toString().contains(".evenjoin-"));
        }
    }

    private List<String> partitions(String table) {
        return List.of(spark.table(table).columns()).contains("dt")
                ? sorted(spark.sql("SHOW PARTITIONS " + table))
                : List.of();
    }

    static List<String> readByDuckDb(Path table) throws SQLException {
        String query =
                "SELECT t::VARCHAR FROM read_parquet('%s/**/part-*', hive_partitioning = true, hive_types_autocast = false) t ORDER BY 1";
        return askDuckDb(query.formatted(table));
    }

    private static List<String> askDuckDb(String query) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                ResultSet found = duckDb.createStatement().executeQuery(query)) {
            while (found.next()) {
                rows.add(found.getString(1));
            }
        }
        return rows;
    }
}
