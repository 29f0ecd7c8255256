package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.input_file_name;
import static org.apache.spark.sql.functions.regexp_extract;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.contentOf;

import io.evenjoin.core.size.Refusal;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.Partitioning;
import io.evenjoin.spark.write.SizeLimit;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each write is made twice, by us and by Spark alone. The same rows must lie in folders of the same names. */
class PartitionedWriteTest {
    private static final String JOIN = "SELECT * FROM l FULL JOIN r USING (k)";

    private static final String AWKWARD = """
            SELECT *,
              get(array('', NULL, 'a/b', 'x=y:z', '100%', ' .. ', '#?*[]{}^"\\\\', 'new\\nline'), int(a % 8)) AS `odd name`,
              get(array(timestamp'2027-01-01 23:30:00.5', timestamp'1500-02-28 00:00:00'), int(a % 3)) AS at,
              get(array(double('NaN'), -0.0D, 1e21), int(a % 3)) AS ratio,
              CAST(a % 3 / 2 AS DECIMAL(30, 2)) AS price, a % 3 = 0 AS flag, date'2027-01-01' + int(a % 3) AS date
            FROM l""";

    private static TestSessions sessions;
    private final SparkSession spark = sessions.newSession();
    private final SparkSession sparkAlone = sessions.newSession();
    private Path ours;
    private Path sparks;

    @BeforeAll
    static void start(@TempDir Path folder) {
        sessions = new TestSessions(folder);
    }

    @BeforeEach
    void chooseFolders(@TempDir Path folder) {
        ours = folder.resolve("ours");
        sparks = folder.resolve("sparks");
        sparkAlone.conf().set(Setting.MODE.key(), "never");
        set("spark.sql.session.timeZone", "Asia/Kolkata");
        for (SparkSession session : List.of(spark, sparkAlone)) {
            session.sql(AWKWARD).createOrReplaceTempView("awkward");
            session.sql("SELECT *, b % 7 AS site FROM r").createOrReplaceTempView("sited");
        }
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DAY                      | SELECT * FROM l FULL JOIN r USING (k)
            site,day                 | SELECT * FROM l FULL JOIN sited USING (k)
            site                     | SELECT site, a FROM l LEFT JOIN sited ON l.k = sited.k AND a > b
            k                        | SELECT * FROM (SELECT * FROM l WHERE k % 100 = 0) FULL JOIN (SELECT * FROM r WHERE k % 100 = 0 OR k IS NULL) USING (k)
            b                        | SELECT * FROM l JOIN (SELECT * FROM r WHERE b < 100) USING (k)
            day                      | SELECT * FROM l ANTI JOIN r USING (k)
            odd name                 | SELECT `odd name`, a, b FROM awkward FULL JOIN r USING (k)
            at,ratio,price,flag,date | SELECT * FROM awkward FULL JOIN r USING (k)
            """)
    void foldersAreSparks(String columns, String query) {
        spark.conf().set(Setting.MODE.key(), "always");

        both(query, (write, out) -> write.partitionBy(columns.split(",")).parquet(out));

        assertThat(isOurs()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            site,day | SELECT * FROM l FULL JOIN sited USING (k)
            site     | SELECT site, a + b AS total, text FROM l LEFT JOIN sited USING (k)
            at,flag  | SELECT * FROM awkward FULL JOIN r USING (k)
            """)
    void regroupedRowsMakeOneFileInEachFolder(String columns, String query) throws IOException {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set(Setting.CORES.key(), 4);
        spark.conf().set(Setting.REGROUP_SMALL_FILES.key(), "always");

        both(query, (write, out) -> write.partitionBy(columns.split(",")).parquet(out));

        try (Stream<Path> all = Files.walk(ours)) {
            assertThat(all.filter(file -> file.toString().endsWith(".parquet")).map(Path::getParent))
                    .doesNotHaveDuplicates()
                    .doesNotContain(ours);
        }
    }

    /** Four tasks are too few to regroup a few folders. */
    @Test
    void hundredsOfFoldersGetOneFileEachFromFewTasks() throws IOException {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set(Setting.CORES.key(), 4);

        both("""
                SELECT id, int(id % 250) AS shop, nullif(text, '7') AS text
                FROM range(0, 60000, 1, 4) LEFT JOIN (SELECT id, string(id) AS text FROM range(40000)) USING (id)""", (write, out) -> write.partitionBy("shop").parquet(out));

        try (Stream<Path> all = Files.walk(ours)) {
            assertThat(all.filter(file -> file.toString().endsWith(".parquet"))).hasSize(250);
        }
    }

    /** Whoever may read the result's folder can read the staged files, and Spark's I/O encryption does not cover them. */
    @Test
    void parkedRowsHaveNoValueThatTheResultLacks() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set(Setting.REGROUP_SMALL_FILES.key(), "always");
        Dataset<Row> masked = spark.sql("""
                SELECT day, concat('shown', sha1(concat(email, b))) AS masked
                FROM (SELECT k, day, concat('secret', text) AS email FROM l WHERE k > 0) JOIN r USING (k)""");
        Partitioning byDay = new Partitioning(List.of(new Partitioning.Field(0, "day")), "UTC");
        SizeLimit limit = new SizeLimit(Optional.empty(), Refusal.UNQUOTED);
        StringBuilder staged = new StringBuilder();

        CommittedJoin.run(
                masked, new WriteRequest(ours.toString(), false, "l", "r", Map.of(), limit, byDay), (stage, done) -> {
                    if (stage.equals("regroup")) {
                        FileUtils.listFiles(ours.getParent().toFile(), null, true)
                                .forEach(file -> staged.append(contentOf(file, ISO_8859_1)));
                    }
                });

        assertThat(Stream.of("shown", "secret").filter(staged.toString()::contains))
                .containsExactly("shown");
    }

    /** Each task has over 8 MB for the first folder, so it writes the rows that it had buffered into a file of its own. */
    @Test
    void onlySmallSharesOfAFolderAreRegrouped() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set(Setting.CORES.key(), 1);
        spark.conf().set(Setting.REGROUP_SMALL_FILES.key(), "always");

        both("""
                SELECT id, repeat(text, 5000) AS text, int(id % 100 = 0) AS rare
                FROM range(3000) JOIN (SELECT id, string(1000 + id) AS text FROM range(3000)) USING (id)""", (write, out) -> write.partitionBy("rare").parquet(out));

        assertThat(ours.resolve("rare=0").toFile().list()).hasSizeGreaterThan(1);
        assertThat(ours.resolve("rare=1").toFile().list()).hasSize(1);
    }

    /** All rows have one key, so one task meets both values. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"timestamp_seconds(1824942600 + 3600 * (a % 2))", "unhex(hex(254 + a % 2))"})
    void twoValuesThatWouldShareAFolderFailTheWrite(String value) {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set(Setting.MIN_TASK_ROWS.key(), 1000000);
        set("spark.sql.session.timeZone", "Europe/Berlin");
        String query = "SELECT b, p FROM (SELECT k - k AS k, %s AS p FROM l WHERE a IN (1, 2)) JOIN r USING (k)";

        assertThatThrownBy(() -> spark.sql(query.formatted(value))
                        .write()
                        .partitionBy("p")
                        .parquet(ours.toString()))
                .hasStackTraceContaining("Two different values");
        assertThat(ours).doesNotExist();
    }

    /** The value's twin may be in another task, in an earlier write, or nowhere. The constant never reaches a task's rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "timestamp_seconds(1824946200 + a - a)",
                "timestamp_seconds(1824946200)",
                "unhex(hex(255 + a - a))",
                "X'FF'",
                "string(unhex(hex(255 + a - a)))"
            })
    void aValueThatWouldBeReadBackAsAnotherFailsTheWrite(String value) {
        set("spark.sql.session.timeZone", "Europe/Berlin");
        String query = "SELECT b, %s AS p FROM l JOIN r USING (k) WHERE a IS NOT NULL";

        assertThatThrownBy(() -> spark.sql(query.formatted(value))
                        .write()
                        .partitionBy("p")
                        .parquet(ours.toString()))
                .hasStackTraceContaining("would be read back as another");
        assertThat(ours).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"timestamp_seconds(1824942600 + a - a)", "timestamp_seconds(1824942600)", "X'41'"})
    void theValueThatItsTextNamesIsWritten(String value) {
        set("spark.sql.session.timeZone", "Europe/Berlin");

        both(
                "SELECT b, %s AS p FROM l JOIN r USING (k)".formatted(value),
                (write, out) -> write.partitionBy("p").parquet(out));

        assertThat(isOurs()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            day=01/p=x                | 'x'
            day=1.0/p=x               | 'x'
            DAY=1/p=x                 | 'x'
            day=1/p=a%20b             | 'a b'
            day=1/p=2027-1-5          | date'2027-01-05'
            day=1/p=2027-01-05 00%3A00%3A00.0 | timestamp'2027-01-05 00:00:00'
            day=1/p=1.5               | 1.50
            """)
    void aDynamicOverwriteDoesNotLeaveItsPartitionUnderAnotherSpelling(String folder, String value) {
        set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        sparkAlone.sql("SELECT 1L AS b").write().parquet(ours.resolve(folder).toString());
        String query = "SELECT b, day, %s AS p FROM l JOIN r USING (k) WHERE day ".formatted(value);
        Consumer<String> overwrite = days -> spark.sql(query + days)
                .write()
                .mode("overwrite")
                .partitionBy("day", "p")
                .parquet(ours.toString());

        assertThatThrownBy(() -> overwrite.accept("> 0")).hasMessageContainingAll("[OUTPUT_EXISTS]", folder);
        assertThat(filesOf(ours).count()).isEqualTo(1);

        overwrite.accept("= 2");
        assertThat(ours.resolve("day=2")).isNotEmptyDirectory();
    }

    /** As text, 01 is another value than 1. */
    @ParameterizedTest
    @CsvSource({"INT, true, true", "INT, false, true", "STRING, true, false", "STRING, false, false"})
    void norDoesOneThatNamesThePartition(String type, boolean inCatalog, boolean fails) {
        sparkAlone.sql("SELECT 1L AS b").write().parquet(ours.resolve("day=01").toString());
        String table = "spelt_" + type + inCatalog;
        if (inCatalog) {
            spark.sql("CREATE TABLE %s (b BIGINT, day %s) USING parquet PARTITIONED BY (day) LOCATION '%s'"
                    .formatted(table, type, ours));
            spark.sql("MSCK REPAIR TABLE " + table);
        } else {
            spark.read()
                    .schema("b BIGINT, day " + type)
                    .parquet(ours.toString())
                    .createOrReplaceTempView(table);
        }

        Throwable failure = catchThrowable(
                () -> spark.sql("INSERT OVERWRITE " + table + " PARTITION (day = 1) SELECT b FROM l JOIN r USING (k)"));

        assertThat(String.valueOf(failure)).contains(fails ? "day=01" : "null");
        assertThat(Files.exists(ours.resolve("day=1"))).isEqualTo(!fails);
        assertThat(ours.resolve("day=01")).isNotEmptyDirectory();
    }

    /** With few tasks a tile is large, and with little memory the folder buffers cut it again. */
    @ParameterizedTest
    @CsvSource({"0", "100000"})
    void largeTilesAreCutByBothSides(String memoryBytes) {
        spark.conf().set(Setting.MIN_TASK_ROWS.key(), 4096);
        spark.conf().set(Setting.TASK_MEMORY_BYTES.key(), memoryBytes);

        both("""
                SELECT day, site, a, b, fat FROM (SELECT *, repeat(text, 100) AS fat FROM l)
                JOIN (SELECT *, IF(b = 0, 2, b % 40 DIV 20) AS site FROM r) USING (k)
                """, (write, out) -> write.partitionBy("day", "site").parquet(out));

        assertThat(isOurs()).isTrue();
    }

    @Test
    void saveModesMeanWhatTheyDoInSpark() {
        String someDays = "SELECT * FROM l JOIN r USING (k) WHERE day > 0";
        for (Path out : List.of(ours, sparks)) {
            sparkAlone.sql(someDays).write().partitionBy("day").parquet(out.toString());
        }

        both(JOIN, (write, out) -> write.mode("append").partitionBy("day").parquet(out));
        assertThat(ours.resolve("day=0").toFile().list()).isNotEmpty().noneMatch(name -> name.contains("snappy"));

        both(
                someDays,
                (write, out) -> write.mode("overwrite").partitionBy("day").parquet(out));
        assertThat(isOurs()).isTrue();
    }

    @Test
    void aDynamicOverwriteKeepsTheOtherPartitions() {
        set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        both(JOIN, (write, out) -> write.mode("overwrite").partitionBy("day").parquet(out));
        assertThat(isOurs()).isTrue();

        both(
                "SELECT * FROM l JOIN r USING (k) WHERE day = 1",
                (write, out) -> write.mode("overwrite").partitionBy("day").parquet(out));

        assertThat(ours.resolve("day=2")).isNotEmptyDirectory();
    }

    @Test
    void anInsertIntoOnePartitionKeepsTheOthers() {
        spark.sql(JOIN).write().partitionBy("day").parquet(ours.toString());
        spark.read().parquet(ours.toString()).createOrReplaceTempView("days");

        spark.sql("INSERT OVERWRITE days PARTITION (day = 1) SELECT k, a, text, b FROM l JOIN r USING (k)");

        assertThat(ours.resolve("day=2")).isNotEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"overwrite", "append"})
    void aFailedJoinChangesNothing(String mode) {
        both(JOIN, (write, out) -> write.partitionBy("day").parquet(out));
        Dataset<Row> failing = spark.sql("SELECT l.k, a, day, text, b FROM l JOIN r ON l.k = r.k AND 1 / (a - b) > 0");

        assertThatThrownBy(() -> failing.write().mode(mode).partitionBy("day").parquet(ours.toString()))
                .hasMessageContaining("Division by zero");

        assertThat(rowsByFolder(ours)).isEqualTo(rowsByFolder(sparks));
    }

    @Test
    void anEmptyResultHasNoFile() {
        spark.sql("SELECT * FROM l JOIN r USING (k) WHERE a + b < 0")
                .write()
                .partitionBy("day")
                .parquet(ours.toString());

        assertThat(ours.toFile().list()).containsExactlyInAnyOrder("_SUCCESS", Manifest.FILE_NAME);
    }

    @Test
    void aNewTableKnowsItsPartitions() {
        spark.sql("CREATE TABLE by_day USING parquet PARTITIONED BY (day) LOCATION '" + ours + "' AS " + JOIN);

        assertThat(Manifest.read(new Configuration(), new org.apache.hadoop.fs.Path(ours.toUri()))
                        .partitioned())
                .isTrue();
        assertThat(spark.sql("SHOW PARTITIONS by_day").count()).isEqualTo(4);
        assertThat(sorted(spark.table("by_day").select("k", "a", "day", "text", "b")))
                .isEqualTo(sessions.sparksRows(JOIN));
    }

    private void set(String key, String value) {
        spark.conf().set(key, value);
        sparkAlone.conf().set(key, value);
    }

    private void both(String query, BiConsumer<DataFrameWriter<Row>, String> write) {
        sparkAlone.conf().set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS");
        write.accept(spark.sql(query).write(), ours.toString());
        write.accept(sparkAlone.sql(query).write(), sparks.toString());

        assertThat(filesOf(ours).schema()).isEqualTo(filesOf(sparks).schema());
        assertThat(rowsByFolder(ours)).isNotEmpty().isEqualTo(rowsByFolder(sparks));
    }

    private List<String> rowsByFolder(Path out) {
        return sorted(filesOf(out).select(regexp_extract(input_file_name(), "/(?:ours|sparks)/(.*)/", 1), col("*")));
    }

    /** With no column taken from the folders' names. */
    private Dataset<Row> filesOf(Path out) {
        return sparkAlone.read().option("recursiveFileLookup", true).parquet(out.toString());
    }

    private boolean isOurs() {
        return Files.exists(ours.resolve(Manifest.FILE_NAME));
    }
}
