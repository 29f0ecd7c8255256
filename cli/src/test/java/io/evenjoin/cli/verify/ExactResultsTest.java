package io.evenjoin.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs that DuckDB understands otherwise than Spark does. */
class ExactResultsTest {
    private Workspace work;

    @BeforeEach
    void writeRight(@TempDir Path folder) throws Exception {
        work = new Workspace(folder.resolve("region=emea")).write("right/1.parquet", "FROM range(3) t(k)");
    }

    @Test
    void aFolderAboveTheTableGivesNoValue() throws Exception {
        work.write("left/day=1/1.parquet", "SELECT 1 k, 'de' region");
        assertVerified();
    }

    @Test
    void aStructWithATimestampMayGainAField() {
        inSpark(
                "INSERT OVERWRITE DIRECTORY 'LEFT/day=1' USING parquet SELECT 1 k, struct(now() AS t) v",
                "INSERT OVERWRITE DIRECTORY 'LEFT/day=2' USING parquet SELECT 2 k, struct(now() AS t, 'web' AS s) v");
        assertVerified();
    }

    @Test
    void aColumnMayHaveTheNullType() throws Exception {
        work.write("left/1.parquet", "SELECT 1 k, NULL::\"NULL\" note");
        assertVerified();
    }

    @Test
    void aDateMayBeInTheLegacyCalendar() {
        inSpark(
                "SET spark.sql.parquet.datetimeRebaseModeInWrite=LEGACY",
                "INSERT OVERWRITE DIRECTORY 'LEFT' USING parquet SELECT 1 k, DATE '0001-01-01' since");
        assertVerified();
    }

    @Test
    void aColumnMayHaveADefault() {
        inSpark(
                "CREATE TABLE t (k INT) USING parquet LOCATION 'LEFT'",
                "INSERT INTO t VALUES (1)",
                "ALTER TABLE t ADD COLUMN weight INT DEFAULT 7",
                "INSERT INTO t VALUES (2, 9)");
        assertVerified();
    }

    @Test
    void nestedTimesMayBeInTheLegacyCalendarBesideOthers() {
        String rows =
                " USING parquet SELECT 1 k, array(struct(TIMESTAMP '1000-03-01 01:02:03' t, DATE '1500-02-28' d)) v,"
                        + " map('a', TIMESTAMP '1880-01-01 00:00:00', 'b', TIMESTAMP '2027-01-05 09:00:00') m";
        inSpark(
                "SET spark.sql.session.timeZone=America/New_York",
                "INSERT OVERWRITE DIRECTORY 'LEFT/n=1'" + rows,
                "SET spark.sql.parquet.datetimeRebaseModeInWrite=LEGACY",
                "INSERT OVERWRITE DIRECTORY 'LEFT/n=2'" + rows,
                "SET spark.sql.parquet.int96RebaseModeInWrite=LEGACY",
                "INSERT OVERWRITE DIRECTORY 'LEFT/n=3'" + rows,
                "SET spark.sql.parquet.outputTimestampType=TIMESTAMP_MICROS",
                "INSERT OVERWRITE DIRECTORY 'LEFT/n=4'" + rows);
        assertVerified("--conf=spark.sql.session.timeZone=Asia/Tokyo");
    }

    @Test
    void aListOfStructsWithOneFieldMayBeInTheLegacyFormat() {
        inSpark(
                "SET spark.sql.parquet.writeLegacyFormat=true",
                "INSERT OVERWRITE DIRECTORY 'LEFT' USING parquet SELECT 1 k, array(struct(1 a)) v, array(struct(now() t), NULL) w, array(struct(now() t)) x");
        assertVerified();
    }

    @ParameterizedTest
    @ValueSource(strings = {"+08:00", "-03:30"})
    void theTimeZoneMayBeAnOffset(String zone) throws Exception {
        work.write("left/1.parquet", "SELECT 1 k, TIMESTAMPTZ '2027-01-05 09:10:00+00' t");
        assertVerified("--select=k, hour(t) AS h", "--conf=spark.sql.session.timeZone=" + zone);
    }

    @Test
    void aPartitionMayHaveAnyValue() throws Exception {
        work.write("left/q=why?/day=+10000-01-01/n=NULL/1.parquet", "SELECT 1 k");
        assertVerified();
    }

    @Test
    void filesMaySpellANameInDifferentCases() throws Exception {
        work.write("left/1.parquet", "SELECT 1 k, 1 \"größe_ü\"").write("left/2.parquet", "SELECT 2 k, 2 \"größe_Ü\"");
        assertVerified();
    }

    @Test
    void aColumnMayHaveAnyName() {
        inSpark("INSERT OVERWRITE DIRECTORY 'LEFT' USING parquet SELECT 1 k, 2 `#h`, 3 ``");
        assertVerified();
    }

    @Test
    void aKeyOfNanosecondsMayMeetOneBeyondTheirRange() throws Exception {
        work.write("left/1.parquet", "SELECT unnest([TIMESTAMP_NS '2027-01-05', NULL]) k")
                .write("right/1.parquet", "SELECT unnest([TIMESTAMP '2027-01-05', TIMESTAMP '9999-12-31', NULL]) k");
        assertVerified("--how=full", "--nulls-equal");
    }

    @Test
    void filesMayHaveTimestampsOfDifferentUnits() throws Exception {
        work.write("left/1.parquet", "SELECT 1 k, TIMESTAMP '1969-12-31 23:59:59.999999' t")
                .write("left/2.parquet", "SELECT 1 k, TIMESTAMP_NS '2027-01-05 09:05:00.123456789' t");

        assertVerified();
    }

    @Test
    @KnownBug(value = "verify-map-with-a-key-twice", symptom = "Map keys must be unique")
    void aMapOfTimestampsMayHaveAKeyTwice() {
        inSpark(
                "INSERT OVERWRITE DIRECTORY 'LEFT' USING parquet SELECT 1 k, CAST(map(1.1, now(), 1.2, now()) AS MAP<INT, TIMESTAMP>) m");
        assertVerified();
    }

    @Test
    @KnownBug(value = "K57", symptom = "9999-12-31")
    void aFileOfMicrosecondsMayHaveATimeBeyondTheRangeOfTheOthers() throws Exception {
        work.write("left/1.parquet", "SELECT 1 k, TIMESTAMP '9999-12-31' t")
                .write("left/2.parquet", "SELECT 1 k, TIMESTAMP_NS '2027-01-05 09:05:00' t");

        work.join("--on=k").succeeded();
    }

    @Test
    @KnownBug(value = "V5", symptom = "MISMATCH. The result has the right number of rows")
    void aTimeInTheLegacyCalendarMayBeOfAnyZone() {
        inSpark(
                "SET spark.sql.session.timeZone=GMT+08:00",
                "SET spark.sql.parquet.int96RebaseModeInWrite=LEGACY",
                "INSERT OVERWRITE DIRECTORY 'LEFT' USING parquet SELECT 1 k, TIMESTAMP '1582-10-15 01:00:00' t");
        assertVerified();
    }

    @Test
    void aDeclaredTypeIsNotTakenOnTrust() throws Exception {
        assertNoticed("t.csv", "k,v\n1,%s", "10.55", "10.551", "--left-option=schema=v DECIMAL(9, 2)");
        assertNoticed(
                "t.csv",
                "k,v\n1,%s",
                "1/5/27 0:00",
                "1/5/27 9:05",
                "--left-option=schema=v DATE",
                "--left-option=dateFormat=M/d/yy H:mm");
    }

    @Test
    @KnownBug("K19b")
    void norIsTheTypeOfJsonsNumbers() throws Exception {
        assertNoticed("t.json", "{\"k\": 1, \"v\": %s}", "10.55", "10.551");
    }

    /** Makes a result as if its job had read the second value as the first. */
    private void assertNoticed(String name, String text, String read, String stored, String... options)
            throws Exception {
        Path file = Files.writeString(work.path(name), text.formatted(read));
        Stream<String> join = Stream.of(
                "join",
                file.toString(),
                work.path("right").toString(),
                "--on=k",
                "--master=local[1]",
                "--overwrite",
                "--out=" + work.out());
        Run.of(Stream.concat(join, Stream.of(options)).toList()).succeeded();
        work.verify().succeeded();

        Files.writeString(file, text.formatted(stored));

        assertThat(work.verify().err()).contains("changes the value " + stored);
    }

    private void inSpark(String... statements) {
        SparkSession spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.sql.warehouse.dir", work.path("warehouse").toString())
                .getOrCreate();
        try {
            Stream.of(statements)
                    .forEach(sql ->
                            spark.sql(sql.replace("LEFT", work.path("left").toString())));
        } finally {
            spark.stop();
        }
    }

    private void assertVerified(String... options) {
        Run join =
                work.join(Stream.concat(Stream.of("--on=k"), Stream.of(options)).toArray(String[]::new));
        if (join.exitCode() != 0) {
            throw new IllegalStateException(join.err());
        }
        work.verify().succeeded();
    }
}
