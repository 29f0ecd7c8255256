package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All files of a table have the same Parquet types, whichever writer made them. */
class StoredTypesTest {
    private static final String TIMESTAMPS = "spark.sql.parquet.outputTimestampType";
    private static final String OUR_ROWS = " FROM l JOIN r USING (k) WHERE a < 900";
    private static final String SPARKS_ROWS = " FROM l WHERE a < 9";
    /** From before 1582 to after 1970, with nulls. */
    private static final String TIME = "timestamp_micros((nullif(a, 10) - 500) * 29876543210987)";

    private static final String TIMES = ("SELECT $ AS at, array($, NULL) AS list,"
                    + " IF(a = 20, NULL, named_struct('t', $, 'wide', CAST(a AS DECIMAL(38, 2)))) AS pair")
            .replace("$", TIME);

    @AutoClose
    private static TestSessions sessions;

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @Test
    void everyTypeIsStoredAsSparkStoresIt() throws IOException {
        List<String> columns = new ArrayList<>(List.of(
                "a > 5",
                "tinyint(a % 9)",
                "smallint(a)",
                "int(a)",
                "float(a)",
                "double(a)",
                "CAST(a AS DECIMAL(9, 2))",
                "CAST(a AS DECIMAL(18, 2))",
                "CAST(a AS DECIMAL(19, 2))",
                "text",
                "binary(text)",
                "date_from_unix_date(int(a))",
                "CAST(" + TIME + " AS TIMESTAMP_NTZ)",
                "make_ym_interval(int(a))",
                "make_dt_interval(int(a))",
                "map(timestamp_micros(a), timestamp_micros(b))"));
        if (SparkLine.isAtLeast("4.3")) {
            columns.add("CAST(timestamp_micros(a) AS TIMESTAMP_LTZ(9))");
            columns.add("make_time(1, 2, a % 60)");
        }
        columns.replaceAll(column -> column + " AS c" + columns.indexOf(column));
        String query = TIMES + ", " + String.join(", ", columns) + OUR_ROWS;

        session("always").sql(query).write().parquet(path("ours"));
        session("never").sql(query).write().parquet(path("sparks"));

        assertThat(writers("ours")).containsExactly("evenjoin");
        assertThat(schemas("ours")).isEqualTo(schemas("sparks"));
        assertThat(texts("ours")).isEqualTo(texts("sparks"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVariantIsAnnotatedAsInSpark(boolean annotated) throws IOException {
        SparkLine.assumeAtLeast("4.1", "Annotated variants");
        for (String mode : List.of("always", "never")) {
            SparkSession spark = session(mode);
            spark.conf().set("spark.sql.variant.writeShredding.enabled", false);
            spark.conf().set("spark.sql.parquet.variant.annotateLogicalType.enabled", annotated);
            spark.sql("SELECT parse_json(text) AS v" + OUR_ROWS).write().parquet(path(mode));
        }

        assertThat(schemas("always")).isEqualTo(schemas("never"));
    }

    @ParameterizedTest
    @CsvSource({"TIMESTAMP_MICROS, INT96", "INT96, TIMESTAMP_MICROS"})
    void bothWritersFollowTheFolderThatTheyAppendTo(String stored, String set) throws IOException {
        writing(stored).sql(TIMES + SPARKS_ROWS).write().parquet(path("t"));
        Set<String> before = schemas("t");

        for (String rows : List.of(OUR_ROWS, SPARKS_ROWS)) {
            writing(set).sql(TIMES + rows).write().mode("append").parquet(path("t"));
        }

        assertThat(writers("t")).containsExactly("evenjoin", "parquet-mr");
        assertThat(schemas("t")).isEqualTo(before);
        assertThat(sorted(session("never").read().parquet(path("t"))))
                .isEqualTo(sessions.sparksRows(
                        String.join(" UNION ALL ", TIMES + SPARKS_ROWS, TIMES + OUR_ROWS, TIMES + SPARKS_ROWS)));
    }

    @ParameterizedTest
    @ValueSource(strings = {OUR_ROWS, SPARKS_ROWS})
    void aPartitionFollowsTheOthers(String rows) throws IOException {
        writing("TIMESTAMP_MICROS").sql(TIMES + SPARKS_ROWS).write().parquet(path("t/p=0"));
        Set<String> before = schemas("t");
        SparkSession spark = session("always");
        spark.sql("DROP TABLE IF EXISTS t");
        spark.sql("CREATE TABLE t USING parquet LOCATION '" + path("t") + "'");
        session("never").sql(TIMES + SPARKS_ROWS).write().parquet(path("t/p=1"));
        assertThat(schemas("t")).hasSize(2);

        spark.sql("INSERT OVERWRITE t PARTITION (p = 1) " + TIMES + rows);
        spark.sql(TIMES + rows).write().parquet(path("t/p=2"));
        spark.sql("FROM l INSERT INTO t PARTITION (p = 3) " + TIMES + " INSERT INTO t PARTITION (p = 4) " + TIMES);
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        spark.sql("INSERT OVERWRITE t " + TIMES + ", int(5 + day)" + rows);

        assertThat(schemas("t")).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {OUR_ROWS, SPARKS_ROWS})
    void anOverwriteOfTheWholeFolderFollowsTheSetting(String rows) throws IOException {
        writing("TIMESTAMP_MICROS").sql(TIMES + SPARKS_ROWS).write().parquet(path("t"));

        session("always").sql(TIMES + rows).write().mode("overwrite").parquet(path("t"));

        assertThat(schemas("t")).singleElement().asString().contains("int96").doesNotContain("MICROS");
    }

    @ParameterizedTest
    @ValueSource(strings = {OUR_ROWS, SPARKS_ROWS})
    void aFolderOfMillisecondsCostsNoDigits(String rows) throws IOException {
        writing("TIMESTAMP_MILLIS").sql(TIMES + SPARKS_ROWS).write().parquet(path("t/p=0"));

        session("always").sql(TIMES + rows).write().parquet(path("t/p=1"));

        assertThat(schemas("t")).noneMatch(schema -> schema.contains("int96"));
        assertThat(sorted(session("never").read().parquet(path("t/p=1")))).isEqualTo(sessions.sparksRows(TIMES + rows));
    }

    /** The Julian calendar of LEGACY lacks this day, and each encoding has a rebase mode of its own. */
    @ParameterizedTest
    @CsvSource({
        "TIMESTAMP_MICROS, INT96, LEGACY, CORRECTED, false",
        "TIMESTAMP_MICROS, INT96, LEGACY, CORRECTED, true",
        "TIMESTAMP_MICROS, INT96, EXCEPTION, CORRECTED, false",
        "TIMESTAMP_MICROS, INT96, LEGACY, LEGACY, false",
        "INT96, TIMESTAMP_MICROS, CORRECTED, LEGACY, true",
        "INT96, TIMESTAMP_MICROS, CORRECTED, EXCEPTION, false",
        "INT96, TIMESTAMP_MICROS, LEGACY, CORRECTED, false",
        "TIMESTAMP_MICROS, INT96, EXCEPTION, CORRECTED, true"
    })
    void followingChangesNoValue(String stored, String set, String int64Rebase, String int96Rebase, boolean joins)
            throws IOException {
        writing(stored).sql("SELECT timestamp_micros(0) AS at").write().parquet(path("t/p=0"));
        for (String mode : List.of("always", "never")) {
            SparkSession spark = session(mode);
            spark.conf().set(TIMESTAMPS, set);
            spark.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", int64Rebase);
            spark.conf().set("spark.sql.parquet.int96RebaseModeInWrite", int96Rebase);
            spark.sql("SELECT TIMESTAMP '1582-10-10 01:02:03.123456' AS at" + (joins ? OUR_ROWS : SPARKS_ROWS))
                    .write()
                    .parquet(path(mode.equals("always") ? "t/p=1" : "sparks"));
        }

        assertThat(texts("t/p=1")).isEqualTo(texts("sparks"));
        assertThat(schemas("t")).hasSize(1);
    }

    @Test
    void anOldTimeIsRefusedIfDatesInItsFileNeedAnotherCalendar() throws IOException {
        String query = "SELECT TIMESTAMP '%s' AS at, DATE '2027-01-08' AS day" + SPARKS_ROWS;
        writing("TIMESTAMP_MICROS").sql(query.formatted("2027-01-07")).write().parquet(path("t/p=0"));
        SparkSession spark = writing("INT96");
        spark.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", "LEGACY");
        spark.conf().set("spark.sql.parquet.int96RebaseModeInWrite", "CORRECTED");

        spark.sql(query.formatted("2027-01-08")).write().parquet(path("t/p=1"));

        assertThat(schemas("t")).hasSize(1);
        assertThatThrownBy(
                        () -> spark.sql(query.formatted("1582-10-10")).write().parquet(path("t/p=2")))
                .hasStackTraceContaining("WRITE_ANCIENT_DATETIME");
    }

    @Test
    @KnownBug(value = "K57", symptom = "WRITE_ANCIENT_DATETIME")
    void suchATimeIsWrittenAsSparkWouldWriteIt() {
        String query = "SELECT TIMESTAMP '1850-01-01' AS at, DATE '2027-01-08' AS day";
        writing("TIMESTAMP_MICROS")
                .sql("SELECT timestamp_micros(0) AS at")
                .write()
                .parquet(path("t/p=0"));
        SparkSession spark = writing("INT96");
        spark.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", "LEGACY");
        spark.conf().set("spark.sql.parquet.int96RebaseModeInWrite", "CORRECTED");

        assertThatCode(() -> spark.sql(query).write().parquet(path("t/p=1"))).doesNotThrowAnyException();
    }

    /** With the mode `never`, a session writes as one without the jar does. */
    @Test
    @KnownBug(value = "two-kinds-of-timestamp", symptom = "int96")
    void aWriterWithoutTheJarAddsNoSecondKindOfTimestamp() throws IOException {
        writing("TIMESTAMP_MICROS").sql(TIMES + SPARKS_ROWS).write().parquet(path("t"));

        session("never").sql(TIMES + SPARKS_ROWS).write().mode("append").parquet(path("t"));

        assertThat(schemas("t")).hasSize(1);
    }

    @Test
    void aSettingOfMillisecondsFollowsTooAndKeepsEveryDigit() throws IOException {
        writing("INT96").sql(TIMES + SPARKS_ROWS).write().parquet(path("t/p=0"));

        writing("TIMESTAMP_MILLIS").sql(TIMES + SPARKS_ROWS).write().parquet(path("t/p=1"));

        assertThat(schemas("t")).hasSize(1);
        assertThat(texts("t/p=1")).isEqualTo(texts("t/p=0"));
    }

    private static SparkSession session(String mode) {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.MODE.key(), mode);
        spark.conf().set("spark.sql.timestampNanosTypes.enabled", true);
        spark.conf().set("spark.sql.timeType.enabled", true);
        SparkSession.setActiveSession(spark);
        return spark;
    }

    private static SparkSession writing(String timestamps) {
        SparkSession spark = session("always");
        spark.conf().set(TIMESTAMPS, timestamps);
        return spark;
    }

    private List<String> texts(String name) {
        return sorted(session("never").read().parquet(path(name)).selectExpr("string(struct(*))"));
    }

    /** Spark's own files differ in which fields are required, by what each query can prove. */
    private Set<String> schemas(String name) throws IOException {
        return new TreeSet<>(footers(name).stream()
                .map(footer -> footer.getSchema().toString().replace("required", "optional"))
                .toList());
    }

    private Set<String> writers(String name) throws IOException {
        return new TreeSet<>(footers(name).stream()
                .map(footer -> footer.getCreatedBy().replaceFirst(" .*", ""))
                .toList());
    }

    private List<FileMetaData> footers(String name) throws IOException {
        List<FileMetaData> footers = new ArrayList<>();
        Configuration hadoop = new Configuration();
        for (String file :
                session("never").read().schema("unused INT").parquet(path(name)).inputFiles()) {
            try (ParquetFileReader reader =
                    ParquetFileReader.open(HadoopInputFile.fromPath(new org.apache.hadoop.fs.Path(file), hadoop))) {
                footers.add(reader.getFileMetaData());
            }
        }
        return footers;
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }
}
