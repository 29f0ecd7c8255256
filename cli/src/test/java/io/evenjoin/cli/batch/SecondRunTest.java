package io.evenjoin.cli.batch;

import static io.evenjoin.cli.batch.Night.TABLES;
import static io.evenjoin.cli.batch.Night.all;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second run of a batch leaves what one undisturbed run would have left, or fails. */
class SecondRunTest {
    private static final String JOIN_AND_APPEND = """
            DIR/left DIR/right --on k --select v --out DIR/joined --overwrite
            CREATE TABLE joined (v BIGINT) USING parquet LOCATION 'DIR/joined';
            INSERT INTO joined VALUES (-1);
            """;

    private Night night;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        night = Night.in(folder);
    }

    @Test
    void skipsAJoinLineWhoseResultALaterLineHasChanged() throws Exception {
        night.run(JOIN_AND_APPEND).succeeded();
        night.run(JOIN_AND_APPEND).succeeded();
        assertThat(night.rows("SELECT count(*) FROM 'DIR/joined/*.parquet'")).isEqualTo("101");

        Run edited = night.run(JOIN_AND_APPEND.replace("--on k", "--on k --how left"));
        assertThat(edited.err()).contains("line 1: FAILED. It must come before line 2");
        assertThat(night.rows("SELECT count(*) FROM 'DIR/joined/*.parquet'")).isEqualTo("101");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DIR/left DIR/right --on k --how inner --out DIR/out --overwrite",
                "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT 'inner' kind;"
            })
    void refusesToSkipALineWhoseResultAnEditOfItHasReplaced(String line) throws Exception {
        String edited = line.replace("inner", "semi");
        night.run(line).succeeded();
        night.run(edited).succeeded();

        night.run(line).failed(2, "BAD_OPTION", "Line 1: An earlier run", "has changed its tables since");
        assertThat(all(night.run(edited), "already_committed")).isEqualTo("true");
    }

    @Test
    void skipsLinesThatWereDoneInTheirOrderBySeparateRuns() throws Exception {
        String first = "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT 1 v;\n";
        String second = "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT 2 v;\n";
        night.run(first).succeeded();
        night.run(second).succeeded();

        assertThat(all(night.run(first + second), "already_committed")).isEqualTo("true true");
        night.run(second + first).failed(2, "BAD_OPTION", "Line 2: An earlier run");
    }

    @Test
    void refusesToSkipALineOnceTheOneThatReplacedItsResultNoLongerFollows() throws Exception {
        String first = "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT 1 v;\n";
        String second = "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT 2 v;\n";
        night.run(first + second).succeeded();

        night.run(first).failed(2, "BAD_OPTION", "Line 1: An earlier run");
        night.run(second + first).failed(2, "BAD_OPTION", "Line 2: An earlier run");
        night.run(first + second).succeeded();
        night.run(second).succeeded();
    }

    /** The partition's folder lies where an overwrite leaves it that dies between its two renames. */
    @Test
    void findsAPartitionThatADeadOverwriteHasSetAside() throws Exception {
        String lines =
                TABLES + "CREATE TABLE t USING parquet PARTITIONED BY (k) LOCATION 'DIR/t' AS SELECT v, k FROM l;\n";
        night.run(lines).succeeded();
        Path job = night.work().path("t/.k=1.evenjoin-v2-0123456789abcdef.staging/_job/_files");
        Files.createDirectories(job.resolve("result"));
        Files.move(
                night.work().path("t/k=1"),
                Files.createDirectory(job.resolve("aside")).resolve("previous"));

        night.run(lines + "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT v FROM t;")
                .succeeded();

        assertThat(night.rows("SELECT count(*) FROM 'DIR/out/*.parquet'")).isEqualTo("100");
    }

    @Test
    void recognisesAFolderThatWasCommittedAndNotRecorded() throws Exception {
        String lines = """
                CREATE TABLE counted AS SELECT count(*) n FROM parquet.`DIR/right`;
                INSERT OVERWRITE DIRECTORY 'DIR/left' USING parquet SELECT k, v + 1 v FROM parquet.`DIR/left`;
                """;
        night.run(lines).succeeded();
        night.forgetWhatIsDone();

        assertThat(all(night.run(lines), "already_committed")).isEqualTo("true true");
        assertThat(night.rows("SELECT count(*), min(v) FROM 'DIR/left/*.parquet'"))
                .isEqualTo("100 1");
    }

    /** The default warehouse lies in the working directory. */
    @Test
    void findsItsTablesAndTheirOptionsFromAnotherDirectory() throws Exception {
        String lines = TABLES + """
                CREATE TABLE made USING parquet PARTITIONED BY (k) AS SELECT int(k) k, v FROM l JOIN r USING (k);
                CREATE TABLE IF NOT EXISTS made (other INT) USING parquet;
                CREATE TABLE text (v BIGINT, note STRING) USING csv OPTIONS (nullValue 'secret');
                INSERT INTO text VALUES (1, null);
                """;
        night.run(lines, "--conf=spark.sql.warehouse.dir=DIR/first").succeeded();
        night.run(lines + """
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet
                SELECT count(*) n, sum(k) s, (SELECT count(*) FROM text WHERE note IS NULL) nulls FROM made;
                """, "--conf=spark.sql.warehouse.dir=DIR/second").succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("100 450 1");
    }

    @Test
    void replacesAResultOfAnotherTimeZone() throws Exception {
        night.work()
                .write(
                        "times/1.parquet",
                        "SELECT 1::BIGINT k, TIMESTAMPTZ '2027-01-04 00:00:00+00' + INTERVAL (i) HOUR t FROM range(48) r(i)");
        String lines = """
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet
                SELECT w FROM parquet.`DIR/times` JOIN parquet.`DIR/right` USING (k) WHERE t >= '2027-01-05 00:00:00';
                """;
        night.runWithoutCheckpoint(lines).succeeded();
        night.runWithoutCheckpoint(lines, "--conf=spark.sql.session.timeZone=America/Los_Angeles")
                .succeeded();

        assertThat(night.rows("SELECT count(*) FROM 'DIR/out/*.parquet'")).isEqualTo("16");
    }

    @Test
    void refusesToSkipAStatementWhoseTableOrSettingsHaveChanged() throws Exception {
        String lines = """
                CREATE TABLE t (v INT) USING parquet LOCATION 'DIR/t';
                INSERT INTO t VALUES (1);
                """;
        night.run(lines).succeeded();

        night.run(lines.replace("DIR/t", "DIR/u")).failed(2, "BAD_OPTION", "Line 2: An earlier run");
        night.run(lines, "--conf=spark.sql.session.timeZone=Asia/Tokyo")
                .failed(2, "BAD_OPTION", "Line 2: An earlier run");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rates", "IDENTIFIER('ra' || 'tes')"})
    void refusesToSkipAStatementWhoseTableHasOtherColumns(String name) throws Exception {
        Files.writeString(Files.createDirectory(night.work().path("rates")).resolve("1.csv"), "1.25\n");
        String lines = """
                CREATE TABLE rates (rate INT) USING csv OPTIONS (mode 'PERMISSIVE') LOCATION 'DIR/rates';
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT rate FROM %s;
                """.formatted(name);
        night.run(lines).succeeded();

        night.run(lines.replace("INT", "DOUBLE")).failed(2, "BAD_OPTION", "Line 2: An earlier run");
        assertThat(all(night.run(lines), "already_committed")).isEqualTo("true");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE t VALUES (2);",
                "INSERT OVERWRITE DIRECTORY 'DIR/t' USING parquet SELECT 2 v;",
                "DIR/left DIR/right --on k --out DIR/t --overwrite"
            })
    void refusesALineThatWouldDeleteTheCheckpoint(String line) throws Exception {
        String append = "CREATE TABLE t (v INT) USING parquet LOCATION 'DIR/t';\nINSERT INTO t VALUES (1);\n";
        String inTheTable = "--checkpoint=file:DIR/t/_checkpoints/1";
        night.runWithoutCheckpoint(append, inTheTable).succeeded();

        night.runWithoutCheckpoint(append + line, inTheTable).failed(2, "BAD_OPTION", "Line 3: The checkpoint");
        assertThat(night.rows("FROM 'DIR/t/*.parquet'")).isEqualTo("1");
    }

    @Test
    void dropsATableOverAGlobBesideTheCheckpoint() throws Exception {
        String lines = """
                CREATE TABLE t USING parquet LOCATION 'DIR/lef*';
                DROP TABLE t;
                """;

        night.runWithoutCheckpoint(lines, "--checkpoint=file:DIR/beside").succeeded();
        night.runWithoutCheckpoint(lines, "--checkpoint=file:DIR/beside").succeeded();
        assertThat(night.work().path("left")).isNotEmptyDirectory();
    }

    @Test
    void refusesToDropAManagedTableThatHoldsTheCheckpoint() throws Exception {
        night.runWithoutCheckpoint(
                        "CREATE TABLE t (v INT) USING parquet;\nDROP TABLE t;",
                        "--conf=spark.sql.warehouse.dir=file:DIR/tables",
                        "--checkpoint=file:DIR/tables/t/_checkpoint")
                .failed(2, "BAD_OPTION", "Line 2: The checkpoint");
    }

    @Test
    void refusesAnAppendThatMayBeADoneOneInOtherWords() throws Exception {
        String lines = """
                CREATE TABLE t (run STRING, day INT) USING parquet PARTITIONED BY (day) LOCATION 'DIR/t';
                INSERT INTO t PARTITION (day = 1) VALUES ('${run}');
                """;
        night.run(lines, "--conf=run=first").succeeded();

        night.run(lines, "--conf=run=second").failed(2, "BAD_OPTION", "Line 2: An earlier run", "made twice");
        night.run(lines.replace("VALUES", "/* edited */ VALUES"), "--conf=run=first")
                .failed(2, "BAD_OPTION", "Line 2: An earlier run", "made twice");
        night.run(lines.replace("day = 1", "day = 2"), "--conf=run=third").succeeded();
        assertThat(night.rows("SELECT run FROM 'DIR/t/*/*.parquet'")).isEqualTo("first, third");
    }

    @Test
    void letsTheUserMendAStatementThatFailedBeforeItsCommit() throws Exception {
        String insert = "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT count(1 / (v - 50)) n FROM l;";
        assertThat(night.run(TABLES + insert).exitCode()).isEqualTo(2);
        night.run(TABLES + "SET spark.sql.ansi.enabled = false;\n" + insert).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("99");
    }

    @Test
    void completesAnAppendToATableThatLiesElsewhereThanTheLastCreateSays() throws Exception {
        String lines = TABLES + """
                CREATE TABLE t (v BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION 'DIR/t';
                CREATE TABLE IF NOT EXISTS t (v BIGINT, day INT) USING parquet PARTITIONED BY (day);
                INSERT INTO t SELECT v, v % 3 FROM l;
                """;
        Path folder = Files.createDirectories(night.work().path("t"));
        Path obstacle = Files.createFile(folder.resolve("day=2"));
        assertThat(night.run(lines).exitCode()).isEqualTo(5);

        Files.delete(obstacle);
        night.run(lines).succeeded();
        assertThat(night.rows("SELECT count(*) FROM 'DIR/t/*/*.parquet'")).isEqualTo("100");
    }

    @Test
    void failsAgainToDropATableThatIsMissing() throws Exception {
        for (int run = 0; run < 2; run++) {
            assertThat(all(night.run("DROP TABLE missing;"), "error")).isEqualTo("BAD_QUERY");
        }
    }

    @Test
    void givesATableTheColumnsThatItsFolderHadBeforeALineReplacedIt() throws Exception {
        String lines = TABLES + """
                INSERT OVERWRITE DIRECTORY 'DIR/left' USING parquet SELECT 7L k, 8L other;
                """;
        night.run(lines).succeeded();
        night.run(lines + "CREATE TABLE copy USING parquet LOCATION 'DIR/copy' AS SELECT * FROM l;")
                .succeeded();

        assertThat(night.rows("SELECT column_name FROM (DESCRIBE FROM 'DIR/copy/*.parquet')"))
                .isEqualTo("k, v");
    }

    @Test
    void givesAllLinesOfAllRunsOneTime() throws Exception {
        String times = "string(now()) t, string(TIMESTAMP 'now') literal, string(localtimestamp()) local";
        String lines = TABLES
                + """
                DIR/left DIR/right --on k --select "TIMES" --out DIR/times/1
                CREATE TEMPORARY VIEW stamped AS SELECT TIMES FROM l;
                INSERT OVERWRITE DIRECTORY 'DIR/times/2' USING parquet SELECT * FROM stamped;
                INSERT OVERWRITE DIRECTORY 'DIR/times/3' USING parquet SELECT TIMES FROM l JOIN r USING (k);
                """.replaceFirst("TIMES", "string(now()) AS t, string(timestamp 'now') AS literal")
                        .replace("TIMES", times);
        night.run(lines).succeeded();
        night.run(lines + "CREATE TABLE late USING parquet LOCATION 'DIR/times/4' AS SELECT " + times)
                .succeeded();

        assertThat(night.rows("""
                SELECT count(DISTINCT time), count(time) FROM (
                    SELECT unnest([t, literal, local]) AS time FROM read_parquet('DIR/times/*/*.parquet', union_by_name = true))
                """)).isEqualTo("1 803");
    }

    @Test
    void soDoTheSpellingsThatSparkEvaluatesEarly() throws Exception {
        String first = "INSERT OVERWRITE DIRECTORY 'DIR/times/first' USING parquet SELECT unix_micros(now()) t;\n";
        night.run(first).succeeded();
        String micros = night.rows("FROM 'DIR/times/first/*.parquet'");
        night.run(first + """
                INSERT OVERWRITE DIRECTORY 'DIR/times/function' USING parquet SELECT unix_micros(to_timestamp('now')) t;
                INSERT OVERWRITE DIRECTORY 'DIR/times/quotes' USING parquet SELECT unix_micros(TIMESTAMP "now") t;
                INSERT OVERWRITE DIRECTORY 'DIR/times/range' USING parquet
                SELECT id t FROM range(unix_micros(now()), unix_micros(current_timestamp) + 1);
                CREATE TEMPORARY VIEW v_MICROS AS SELECT MICROS t;
                INSERT OVERWRITE DIRECTORY 'DIR/times/name' USING parquet SELECT t FROM IDENTIFIER('v_' || unix_micros(now()));
                CREATE TABLE filled (k INT, t BIGINT DEFAULT unix_micros(now())) USING parquet LOCATION 'DIR/times/default';
                INSERT INTO filled (k) SELECT 1;
                INSERT INTO filled VALUES (2, DEFAULT);
                INSERT OVERWRITE DIRECTORY 'DIR/times/pivot' USING parquet
                FROM (SELECT MICROS v, now() at) PIVOT (max(v) FOR at IN (now() AS t)) SELECT t;
                SET moment=now;
                INSERT OVERWRITE DIRECTORY 'DIR/times/variable' USING parquet SELECT unix_micros(TIMESTAMP '${moment}') t;
                INSERT OVERWRITE DIRECTORY 'DIR/times/computed' USING parquet SELECT unix_micros(to_timestamp(lower('NOW'))) t;
                INSERT OVERWRITE DIRECTORY 'DIR/times/comment' USING parquet
                SELECT id t FROM range /* of one */ (unix_micros(now()), unix_micros(now()) + 1);
                """.replace("MICROS", micros)).succeeded();

        assertThat(
                        night.rows(
                                "SELECT t, count(*) FROM read_parquet('DIR/times/*/*.parquet', union_by_name = true) GROUP BY t"))
                .isEqualTo(micros + " 11");
    }

    /** The first run began at the second 01:30 of that night. */
    @Test
    void theTimeMayLieInTheRepeatedHourOfAutumn() throws Exception {
        beginAt("2020-11-01T09:30:00Z");
        night.run("""
                SET spark.sql.session.timeZone=America/Los_Angeles;
                INSERT OVERWRITE DIRECTORY 'DIR/out/1' USING parquet SELECT 1 n, TIMESTAMP 'now' = now() a,
                TIMESTAMP_LTZ 'now' = now() b, TIMESTAMP_NTZ 'now' = localtimestamp() c, DATE 'now' = current_date() d;
                SET spark.sql.timestampType=TIMESTAMP_NTZ;
                INSERT OVERWRITE DIRECTORY 'DIR/out/2' USING parquet SELECT 2 n, TIMESTAMP 'now' = localtimestamp() a,
                TIMESTAMP_LTZ 'now' = now() b, typeof(TIMESTAMP 'now') = 'timestamp_ntz' c, TIMESTAMP 'today' = '2020-11-01' d;
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*/*.parquet'")).isEqualTo("1 true true true true, 2 true true true true");
    }

    @Test
    void aComputedWordGoesByTheBatchsTime() throws Exception {
        beginAt("2020-11-01T12:00:00Z");
        night.run("""
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet
                SELECT date(if(year(now()) = 2020, 'today', 'yesterday')) a, to_date(if(year(now()) = 2020, 'today', 'tomorrow')) b,
                to_date(nvl(NULL, 'today')) c, date(left('today!', 5)) d;
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("2020-11-01 2020-11-01 2020-11-01 2020-11-01");
    }

    @Test
    void aPivotMayHaveAColumnNamedCurrentDate() throws Exception {
        beginAt("2020-11-01T12:00:00Z");
        night.run("""
                INSERT OVERWRITE DIRECTORY 'DIR/column' USING parquet SELECT * FROM (SELECT DATE '2001-01-01' `current_date`, 'a' b)
                PIVOT (max(current_date) x, max(if(b IN ('a'), current_date, NULL)) y, max(curdate()) z FOR b IN ('a'));
                INSERT OVERWRITE DIRECTORY 'DIR/key' USING parquet SELECT * FROM (SELECT 'a' `current_date`, 7 n)
                PIVOT (max(n) FOR current_date IN ('a'));
                INSERT OVERWRITE DIRECTORY 'DIR/alias' USING parquet SELECT * FROM (SELECT DATE '2020-11-01' d, 7 n)
                PIVOT (max(n) FOR d IN ( -- such as
                current_date AS /* so */ current_date, '2020-11-02' current_timestamp));
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/column/*.parquet'")).isEqualTo("2001-01-01 2001-01-01 2020-11-01");
        assertThat(night.rows("FROM 'DIR/key/*.parquet'")).isEqualTo("7");
        assertThat(night.rows("SELECT t.current_date, t.current_timestamp IS NULL FROM 'DIR/alias/*.parquet' t"))
                .isEqualTo("7 true");
    }

    @Test
    void thatNameNeedsNoAsAfterAKeyword() throws Exception {
        beginAt("2020-11-01T12:00:00Z");
        night.run("""
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT * FROM (SELECT true b, 7 n)
                PIVOT (max(n) FOR b IN (true current_date));
                """).succeeded();

        assertThat(night.rows("SELECT t.current_date FROM 'DIR/out/*.parquet' t"))
                .isEqualTo("7");
    }

    @Test
    void aNameInDoubleQuotesIsNoTime() throws Exception {
        beginAt("2020-11-01T12:00:00Z");
        night.run("""
                SET spark.sql.ansi.doubleQuotedIdentifiers=true;
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet
                SELECT t.date "today", DATE 'today' AS literal FROM (SELECT 7 AS date) t;
                """).succeeded();

        assertThat(night.rows("SELECT column_name FROM (DESCRIBE FROM 'DIR/out/*.parquet')"))
                .isEqualTo("literal, today");
        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("7 2020-11-01");
    }

    @Test
    void theTimeGoesIntoEveryLiteralAndIntoNoString() throws Exception {
        beginAt("2020-11-01T12:00:00Z");
        night.run("""
                INSERT OVERWRITE DIRECTORY 'DIR/out/1' USING parquet SELECT 1 n, r'\\' other, DATE 'today' day, 'date "now"' text;
                INSERT OVERWRITE DIRECTORY 'DIR/out/2' USING parquet SELECT 2 n, /* /* a */ it's */ DATE 'today' day, 'date "now"' text;
                INSERT OVERWRITE DIRECTORY 'DIR/out/3' USING parquet SELECT 3 n, DATE /* a */ r'today' day, 'date "now"' text;
                INSERT OVERWRITE DIRECTORY 'DIR/out/4' USING parquet SELECT 4 n, DATE 'today UTC' day, 'date "now"' text;
                INSERT OVERWRITE DIRECTORY 'DIR/out/5' USING parquet SELECT 5 n, date('today UTC') day, 'date "now"' text;
                """).succeeded();

        assertThat(night.rows("""
                SELECT day, text, list(n ORDER BY n)::TEXT FROM read_parquet('DIR/out/*/*.parquet', union_by_name = true) GROUP BY ALL
                """)).isEqualTo("2020-11-01 date \"now\" [1, 2, 3, 4, 5]");
    }

    /** Gives the checkpoint a first run that began then. */
    private void beginAt(String time) throws Exception {
        Files.createDirectories(
                night.work().path("checkpoint/first-run/" + Instant.parse(time).toEpochMilli() + "-first"));
    }
}
