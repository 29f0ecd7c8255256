package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.apache.spark.sql.functions.desc;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileUtil;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An append stops after it has moved two of its three partitions in, because a file has the third one's name. */
class InterruptedAppendTest {
    private static final String JOIN = "SELECT a, b, day FROM l JOIN r USING (k)";

    private static final Setting RERUN = Setting.AMBIGUOUS_RERUN;

    @AutoClose
    private static TestSessions sessions;

    @TempDir
    private Path folder;

    private long runs;
    private String mode = "always";
    private String zone = "UTC";
    private String choice = RERUN.defaultValue();

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                JOIN,
                JOIN
                        + " WHERE a + b > (SELECT min(b) FROM r) AND text LIKE '%1%' AND a IN (1, 10, 100, 110, 120, 130, 140, 150, 160, 170, 180, 190)",
                "SELECT a, b, day FROM l JOIN (SELECT k, max(b) b FROM r GROUP BY k) USING (k)"
            })
    void aRerunAddsEachRowOnce(String query) throws IOException {
        interrupt(query);

        append(query);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(query));
        assertThat(out().toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    @Test
    void aRerunWhoseListOfConstantsHasAnotherOrderAddsEachRowOnce() throws IOException {
        interrupt(JOIN + " WHERE day IN (0, 1, 2)");

        append(JOIN + " WHERE day IN (2, 0, 1)");

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void aRepairByHandSurvivesTheNextAppend() throws IOException {
        interrupt(JOIN);

        append("SELECT * FROM (" + JOIN + ") ANTI JOIN parquet.`" + out() + "` USING (a, b)");
        assertThat(sorted(part())).isEqualTo(sessions.sparksRows(JOIN));

        choice = "keep";
        append("SELECT a, b, day FROM (SELECT a, k, 7 + day AS day FROM l) JOIN r USING (k)");
        assertThat(sorted(part().where("day < 7"))).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    @KnownBug("C13")
    void thatAppendDoesNotAsk() throws IOException {
        interrupt(JOIN);
        append("SELECT * FROM (" + JOIN + ") ANTI JOIN parquet.`" + out() + "` USING (a, b)");

        assertThatCode(() -> append("SELECT a, b, day FROM (SELECT a, k, 7 + day AS day FROM l) JOIN r USING (k)"))
                .doesNotThrowAnyException();
    }

    @Test
    void anAppendOfWhatItsFolderLacksIsCompletedByItsRerun() throws IOException {
        String lacking = "SELECT * FROM (" + JOIN + ") ANTI JOIN parquet.`" + out() + "` USING (a, b)";
        append("SELECT -1L a, -1L b, -1L day");
        Path obstacle = Files.createFile(out().resolve("day=2"));
        assertThatThrownBy(() -> append(lacking)).hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);

        append(lacking);

        assertThat(sorted(table().where("day >= 0"))).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void aWriteToOneOfItsPartitionsDoesNotReadThePart() throws IOException {
        interrupt(JOIN);

        assertThatThrownBy(() -> session()
                        .sql("SELECT a, b FROM parquet.`" + out() + "` JOIN r USING (b)")
                        .write()
                        .mode("overwrite")
                        .parquet(out() + "/day=1"))
                .hasMessageContaining("[INCOMPLETE_INPUT]");
    }

    @Test
    void aRepairIsKnownEvenIfEachColumnHasAConstant() throws IOException {
        String query = "SELECT a + 1 AS a, b + 1 AS b, a % 3 AS day FROM l JOIN r USING (k)";
        interrupt(query);

        append("SELECT * FROM (" + query + ") ANTI JOIN parquet.`" + out() + "` USING (a, b)");

        assertThat(sorted(part())).isEqualTo(sessions.sparksRows(query));
    }

    @ParameterizedTest
    @ValueSource(strings = {"complete", "replace"})
    void noChoiceDoublesTheRowsOfARepair(String answer) throws IOException {
        interrupt(JOIN + " WHERE a >= 0");
        append(JOIN + " WHERE day = 2");
        choice = answer;

        assertThatThrownBy(() -> append(JOIN + " WHERE a >= -1"))
                .hasMessageContaining("[AMBIGUOUS_RERUN]")
                .hasMessageNotContaining(answer);

        assertThat(sorted(part())).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void aRunThatHasReadTheArrivedRowsDoesNotReplaceThem() throws IOException {
        List<String> seen = interrupt(JOIN);
        choice = "replace";

        assertThatThrownBy(() -> append("SELECT * FROM (" + JOIN + ") ANTI JOIN parquet.`" + out()
                        + "` USING (a, b) WHERE a IN (SELECT * FROM ids)"))
                .hasMessageContaining("[AMBIGUOUS_RERUN]")
                .hasMessageNotContaining("replace");

        assertThat(sorted(part())).isEqualTo(seen);
    }

    @Test
    void theSameStatementOnOtherInputLeavesTheRows() throws IOException {
        String input = folder.resolve("input").toString();
        String query = "SELECT a, b, day FROM parquet.`" + input + "` JOIN r USING (k)";
        session().table("l").write().parquet(input);
        List<String> seen = interrupt(query);
        session().table("l").where("day = 2").write().mode("overwrite").parquet(input);

        append(query);

        assertThat(sorted(part().where("day < 2"))).isEqualTo(seen);
    }

    @Test
    void aStatementThatDiffersInOneConstantLeavesTheRows() throws IOException {
        List<String> seen = interrupt(JOIN + " WHERE a + b > -1");

        append(JOIN + " WHERE a + b > 1000000");

        assertThat(sorted(part())).isEqualTo(seen);
    }

    /** A function may look at anything, such as the rows that the table has already. */
    @Test
    void aRerunWhoseFunctionNowGivesNoRowsCompletesTheFirstRun() throws IOException {
        String query = JOIN + " WHERE is_wanted(a)";
        List<String> seen = interrupt(query);
        Files.createFile(folder.resolve("nothing is wanted"));

        append(query);

        assertThat(sorted(table().where("day < 2"))).isEqualTo(seen);
        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rand() c, day FROM l JOIN r USING (k)",
                "uuid() c, day FROM l JOIN r USING (k)",
                "concat(rand(), uuid()) c, day FROM l JOIN r USING (k)",
                "0 c, day FROM l JOIN r USING (k) WHERE timestamp_seconds(a) < now() - INTERVAL 1 DAY",
                "is_wanted(a) c, day FROM l JOIN r USING (k)",
                "c, day FROM l JOIN r USING (k) LEFT JOIN (VALUES (0, 'x'), (1, NULL)) t(day, c) USING (day)",
                "(SELECT max(id) FROM range(5)) + (SELECT rand()) c, day FROM l JOIN r USING (k)",
                "0 c, day FROM l JOIN r USING (k) WHERE is_wanted(a) AND a < 9999 AND is_wanted(day) = (a >= 0)",
                "c, day FROM (SELECT *, monotonically_increasing_id() c FROM l) JOIN r USING (k)"
            })
    void aRerunThatMayGiveOtherRowsKeepsThoseThatHadArrivedAndAddsTheRest(String rest) throws IOException {
        List<String> seen = interrupt("SELECT a, b, " + rest);

        append("SELECT a, b, " + rest);

        assertThat(sorted(table().where("day < 2"))).isEqualTo(seen);
        assertThat(sorted(table().drop("c"))).isEqualTo(sessions.sparksRows(JOIN));
        assertThat(out().toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    /** It may be a retry, or the next copy of an unchanged table, however soon it follows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "now()",
                "concat(now(), rand(), uuid())",
                "named_struct('at', unix_micros(now()), 'on', to_date(now()), 'a', a)"
            })
    void aRunThatRecordsAnotherTimeAsksWhatToDo(String time) throws IOException {
        String query = "SELECT a, b, " + time + " c, day FROM l JOIN r USING (k)";
        List<String> seen = interrupt(query);

        assertThatThrownBy(() -> append(query)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
        choice = "complete";
        append(query);

        assertThat(sorted(table().where("day < 2"))).isEqualTo(seen);
        assertThat(sorted(table().drop("c"))).isEqualTo(sessions.sparksRows(JOIN));
        assertThat(out().toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    @Test
    void anotherStatementIsNotTakenForARerun() throws IOException {
        String query = "SELECT a, b, now() %s INTERVAL 1 DAY c, day FROM l JOIN r USING (k)";
        List<String> seen = interrupt(query.formatted("-"));

        asksAndThen("keep", query.formatted("+"));

        assertThat(part().count())
                .isEqualTo(seen.size() + sessions.sparksRows(JOIN).size());
    }

    /** The run's id is in an input that has been rewritten, or in a row that a constant or the clock picks. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "parquet.`INPUT` JOIN r USING (k)",
                "parquet.`RUNS` JOIN r USING (k) WHERE attempt = ATTEMPT",
                "parquet.`RUNS` JOIN r USING (k) WHERE (now() > 'MOMENT') = (attempt = 2)"
            })
    void aRerunThatReadsItsIdFromAFileDoublesNoRow(String from) throws IOException {
        String input = folder.resolve("input").toString();
        String attempts = folder.resolve("attempts").toString();
        String query = "SELECT a, b, run, day FROM "
                + from.replace("INPUT", input)
                        .replace("RUNS", attempts)
                        .replace(
                                "MOMENT",
                                Instant.now().plusSeconds(3600).toString().replace("Z", ""));
        session()
                .sql("SELECT * FROM l, VALUES (1, 1), (2, 2) t(attempt, run)")
                .write()
                .parquet(attempts);
        session().sql("SELECT *, 1 run FROM l").write().parquet(input);
        List<String> seen = interrupt(query.replace("ATTEMPT", "1"));
        session().sql("SELECT *, 2 run FROM l").write().mode("overwrite").parquet(input);
        zone = "+12:00";
        String rerun = query.replace("ATTEMPT", "2");

        assertThatThrownBy(() -> append(rerun)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
        choice = "replace";
        append(rerun);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows("SELECT a, b, 2, day FROM l JOIN r USING (k)"));
    }

    /** Version 0.2 hashed some plans otherwise, and recorded no shape. A batch records its line's id, and no plan. */
    @ParameterizedTest
    @ValueSource(strings = {"", "\"shape\": \"line1\","})
    void aRecordThatDescribesNoPlanMayBeOfAnyAppend(String shape) throws IOException {
        List<String> seen = interrupt(JOIN);
        try (Stream<Path> files = Files.walk(out())) {
            Files.writeString(
                    files.filter(file -> file.endsWith("moves.json")).findAny().orElseThrow(),
                    "{" + shape + "\"statement\": \"1\", \"form\": \"1\", \"inputs\": \"1\", \"replaced\": []}");
        }

        mode = "never";
        assertThatThrownBy(() -> append(JOIN)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        mode = "always";
        assertThatThrownBy(() -> append(JOIN)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
        choice = "replace";
        append(JOIN);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void aLoadOfOtherRowsWithAnotherIdAsksWhatToDo() throws IOException {
        String query = "SELECT a, b, '%s' run, day FROM l JOIN r USING (k) WHERE a %% 2 = %d";
        List<String> seen = interrupt(query.formatted("first", 0));

        assertThatThrownBy(() -> append(query.formatted("second", 1))).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
        choice = "keep";
        append(query.formatted("second", 1));

        assertThat(sorted(table().where("run = 'first'"))).isEqualTo(seen);
        assertThat(sorted(table().where("run = 'second'")))
                .isEqualTo(sessions.sparksRows(query.formatted("second", 1)));
    }

    /** Each pair differs in a seed or in a constant, which may be the id or the time of a rerun. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'run 1' | 'run 2'",
                "concat('run 1 of ', a) | concat('run 2 of ', a)",
                "timestamp'2027-01-05 10:00:00' | timestamp'2027-01-05 10:05:00'",
                "rand(1) | rand(2)",
                "(SELECT max(x) FROM VALUES (1), (2) t(x)) | (SELECT max(x) FROM VALUES (1), (3) t(x))",
                "(SELECT max(id) FROM range(5)) | (SELECT max(id) FROM range(6))",
                "least(now(), timestamp('2001-01-01 00:00:00.123')) | least(now(), timestamp('2001-01-01 00:00:00.456'))"
            })
    void aStatementWithOtherConstantsThatRepeatsRowsAsksWhatToDo(String first, String second) throws IOException {
        String query = "SELECT a, b, %s c, day FROM l JOIN r USING (k)";
        List<String> seen = interrupt(query.formatted(first));

        assertThatThrownBy(() -> append(query.formatted(second))).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
        choice = "keep";
        append(query.formatted(second));

        assertThat(table().count())
                .isEqualTo(seen.size() + sessions.sparksRows(JOIN).size());
    }

    /** The clock reaches a filter directly, through a column, through a common table, and as a special text. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                JOIN + " WHERE (now() > 'MOMENT') = (a % 2 = 0)",
                JOIN + " WHERE (now() > timestamp('MOMENT') + make_dt_interval(0, 0, 0, a % 1)) = (a % 2 = 0)",
                "SELECT a, b, day FROM (SELECT *, now() t FROM l) JOIN r USING (k) WHERE (unix_micros(t) > unix_micros(timestamp('MOMENT')) + a % 1) = (a % 2 = 0)",
                "WITH c AS (SELECT *, now() t FROM l) SELECT a, b, day FROM c JOIN r USING (k) WHERE (t > 'MOMENT') = (a % 2 = 0)",
                JOIN + " WHERE (cast('now' AS TIMESTAMP) > 'MOMENT') = (a % 2 = 0)"
            })
    void theNextRunOfAFilterByTheClockAsksWhatToDo(String template) throws IOException {
        Instant moment = Instant.now().plusSeconds(3600);
        String query = template.replace("MOMENT", moment.toString().replace("Z", ""));
        List<String> seen = interrupt(query);
        zone = "+12:00"; // In this zone the moment has passed.

        assertThatThrownBy(() -> append(query)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
        choice = "complete";
        append(query);
        append(query);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
        assertThat(out().toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    /** It may be a lookup whose answer has changed, or it may be random. */
    @Test
    void aRunWhoseFunctionSelectsOtherRowsAsksWhatToDo() throws IOException {
        String query = JOIN + " WHERE is_wanted(a) = (a % 2 = 0)";
        List<String> seen = interrupt(query);
        Files.createFile(folder.resolve("nothing is wanted"));

        assertThatThrownBy(() -> append(query)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);

        choice = "complete";
        append(query);
        append(query);
        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** The zones are a day apart. */
    @ParameterizedTest
    @ValueSource(strings = {"current_date()", "to_date(now())", "cast('today' AS DATE)"})
    void aRerunAfterMidnightThatSelectsTheSameRowsAddsThemOnce(String today) throws IOException {
        String query =
                "SELECT a, b, uuid() c, day FROM l JOIN r USING (k) WHERE date_from_unix_date(int(a)) < " + today;
        zone = "-12:00";
        interrupt(query);
        zone = "+12:00";

        append(query);

        assertThat(sorted(table().drop("c"))).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** The second run is on another day, its functions answer otherwise, and a file has been added to its input. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "complete | a, b, date_format(now(), 'yyyy-MM-dd') c, unix_timestamp() at, day FROM l JOIN r USING (k)",
                "replace | a, b, current_date() c, day FROM l JOIN r USING (k)",
                "keep | a, b, date_trunc('day', t) c, day FROM (SELECT *, now() t FROM l) JOIN r USING (k)",
                "keep | a, b, day_of_run(a) c, day FROM l JOIN r USING (k)",
                "replace | a, b, map(1, is_wanted(a)) c, day FROM l JOIN r USING (k)",
                "complete | a, b, unix_micros(now()) - a c, day FROM l JOIN r USING (k)",
                "replace | a, b, day FROM l JOIN r USING (k) WHERE a % 3 = 0 OR a % 2 = int(is_wanted(a)) OR a % 5 = 0",
                "keep | k, b, n, day FROM (SELECT k, day, sum(a) n FROM l WHERE is_wanted(a) = (a < 1000) GROUP BY ALL) JOIN r USING (k)",
                "replace | a, b, day FROM parquet.`INPUT` JOIN r USING (k)"
            })
    void aRunThatRepeatsSomeRowsAndHasOthersTooAsksWhatToDo(String answer, String rest) throws IOException {
        String input = folder.resolve("input").toString();
        String query = "SELECT " + rest.replace("INPUT", input);
        session().table("l").where("a % 2 = 0").write().parquet(input);
        zone = "-12:00";
        long first = session().sql(query).count();
        List<String> seen = interrupt(query);
        zone = "+13:00";
        Files.createFile(folder.resolve("nothing is wanted"));
        session().table("l").where("a % 2 = 1").write().mode("append").parquet(input);
        long second = session().sql(query).count();

        assertThatThrownBy(() -> append(query)).hasMessageContainingAll("[AMBIGUOUS_RERUN]", RERUN.key());
        assertThat(sorted(part())).isEqualTo(seen);

        String[] arrived = part().inputFiles();
        choice = answer;
        append(query);
        assertThat(table().count())
                .isEqualTo(answer.equals("complete") ? first : second + (answer.equals("keep") ? seen.size() : 0));
        if (answer.equals("replace")) {
            assertThat(table().inputFiles()).doesNotContain(arrived);
        } else {
            Set<String> rows = Set.copyOf(sorted(table())); // AssertJ would search the list for each row.
            assertThat(seen).allMatch(rows::contains);
        }
        assertThat(out().toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    /** The clock only makes sure that the two samples have no row in common, as small ones have by themselves. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT * FROM l WHERE rand() < 0.5)",
                "(SELECT * FROM l WHERE rand() * a < unix_timestamp())",
                "(SELECT * FROM l WHERE day_of_run(a) > 0)",
                "(SELECT * FROM l WHERE double(reflect('java.lang.Math', 'random')) < 0.5)",
                "l TABLESAMPLE (50 PERCENT)",
                "(SELECT * FROM l LIMIT 100000)",
                "(SELECT * FROM l ORDER BY day LIMIT 100000)",
                "(SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY day) n FROM l) WHERE n < 1000)",
                "first_of_each_a"
            })
    void aRerunThatDrawsAnotherSampleAsksWhatToDo(String sample) throws IOException {
        String query = "SELECT a, b, day FROM %s JOIN r USING (k) WHERE (now() > '%s') = (a %% 2 = 0)"
                .formatted(sample, Instant.now().plusSeconds(3600).toString().replace("Z", ""));
        List<String> seen = interrupt(query);
        zone = "+12:00";

        assertThatThrownBy(() -> append(query)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
    }

    /** The input's rows come in the other order, so every list does. */
    @Test
    void aRerunWhoseAggregateDependsOnTheOrderOfRowsIsNoNewLoad() throws IOException {
        String input = folder.resolve("input").toString();
        String query = "SELECT k, list, b, day FROM (SELECT k, day, collect_list(a) list FROM parquet.`" + input
                + "` GROUP BY ALL) JOIN r USING (k)";
        Dataset<Row> rows = session().range(60).selectExpr("id a", "400 + id % 6 k", "int(id % 3) day");
        rows.coalesce(1).write().parquet(input);
        List<String> seen = interrupt(query);
        rows.coalesce(1)
                .sortWithinPartitions(desc("a"))
                .write()
                .mode("overwrite")
                .parquet(input);

        assertThatThrownBy(() -> append(query)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
    }

    @Test
    void aJoinOfAnotherTypeIsAnotherStatement() throws IOException {
        List<String> seen = interrupt("SELECT a, b, day FROM l LEFT JOIN r ON l.k = r.k");

        asksAndThen("keep", "SELECT a, b, day FROM l JOIN r ON l.k = r.k");

        assertThat(part().count())
                .isEqualTo(seen.size() + sessions.sparksRows(JOIN).size());
    }

    /** It may be the next night's copy of the same rows. */
    @Test
    void aRunThatRecordsAMuchLaterTimeAsksWhatToDo() throws IOException {
        String query = "SELECT a, b, now() c, day FROM l JOIN r USING (k)";
        List<String> seen = interrupt(query);
        try (Stream<Path> files = Files.walk(out())) {
            Path manifest = files.filter(file -> file.endsWith("_manifest.json"))
                    .findAny()
                    .orElseThrow();
            Files.writeString(
                    manifest, Files.readString(manifest).replaceFirst("(committedAt\" : \")\\d{4}", "$12001"));
        }

        assertThatThrownBy(() -> append(query)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
    }

    @Test
    void aRunWithoutRowsDoesNotCompleteWhatWasMendedByHand() throws IOException {
        String query = JOIN + " WHERE is_wanted(a)";
        interrupt(query);
        append(JOIN + " WHERE day = 2");
        Files.createFile(folder.resolve("nothing is wanted"));

        append(query);

        assertThat(sorted(part())).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** The rows behind an RDD have no version, and a rewritten file has another. */
    @ParameterizedTest
    @ValueSource(strings = {"ids", "parquet.`INPUT`"})
    void aRerunOnOtherVersionsThatGivesTheSameRowsAddsThemOnce(String ids) throws IOException {
        String input = folder.resolve("input").toString();
        String query =
                "SELECT a, b, uuid() c, rand() t, day FROM l JOIN r USING (k) WHERE a IS NULL OR a IN (SELECT * FROM "
                        + ids.replace("INPUT", input) + ")";
        session().table("ids").write().parquet(input);
        interrupt(query);
        session().table("ids").write().mode("overwrite").parquet(input);

        append(query);

        assertThat(sorted(table().drop("c", "t"))).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void aRerunThatWouldBeLeftToSparkStaysOursOrFails() throws IOException {
        List<String> seen = interrupt(JOIN);

        mode = "never";
        assertThatThrownBy(() -> append(JOIN)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
        mode = "auto";
        append(JOIN);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
        append(JOIN);
        assertThat(out().resolve("day=2").toFile().list()).anyMatch(name -> name.contains("snappy"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"k IN (SELECT k FROM r)", "NOT EXISTS (SELECT * FROM r WHERE r.k = l.k)"})
    void soDoesOneWhoseJoinIsASubquery(String test) throws IOException {
        String query = "SELECT a, day FROM l WHERE " + test;
        List<String> seen = interrupt(query);

        mode = "never";
        assertThatThrownBy(() -> append(query)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
        mode = "auto";
        append(query);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(query));
    }

    @Test
    void anAsOfJoinThatIsLeftToSparksWriterCompletesIt() throws IOException {
        SparkLine.assumeAtLeast("4.3", "ASOF JOIN");
        String query = "SELECT a, b, day FROM l ASOF JOIN r MATCH_CONDITION (a >= b) ON l.k = r.k";
        interrupt(query);

        mode = "auto";
        append(query);

        assertThat(sorted(table())).isEqualTo(sorted(session().sql(query)));
    }

    @Test
    void aRerunOfAnAppendWhoseFilesHadAllArrivedAddsNothing() throws IOException {
        interrupt(JOIN);
        try (Stream<Path> files = Files.walk(out())) {
            Files.move(files.filter(file -> file.endsWith("day=2")).findAny().orElseThrow(), out().resolve("day=2"));
        }
        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));

        append(JOIN);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** Nothing shows whether the rows have gone with their file. */
    @Test
    void aRerunAsksIfSomeOfTheRowsThatHadArrivedWereDeleted() throws IOException {
        interrupt(JOIN);
        FileUtil.fullyDelete(out().resolve("day=0").toFile());

        asksAndThen("replace", JOIN);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRerunAsksIfTheFilesThatHadArrivedWereCompacted(int days) throws IOException {
        interrupt(JOIN);
        for (int day = 0; day < days; day++) {
            File[] files = out().resolve("day=" + day).toFile().listFiles();
            for (int i = 0; i < files.length; i++) {
                Files.move(files[i].toPath(), files[i].toPath().resolveSibling("compacted-" + i + ".parquet"));
            }
        }

        asksAndThen("complete", JOIN);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
        assertThat(out().toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    @ParameterizedTest
    @CsvSource({
        "'', dynamic, INCOMPLETE_INPUT",
        "SEMI JOIN r USING (b), dynamic, AMBIGUOUS_RERUN",
        "SEMI JOIN r USING (b), static, AMBIGUOUS_RERUN"
    })
    void aCompactionDoesNotCommitThePartThatHasArrived(String join, String partitions, String error)
            throws IOException {
        interrupt(JOIN);

        assertThatThrownBy(() -> session()
                        .sql("SELECT a, b, day FROM parquet.`" + out() + "` " + join)
                        .write()
                        .mode("overwrite")
                        .option("partitionOverwriteMode", partitions)
                        .partitionBy("day")
                        .parquet(out().toString()))
                .hasMessageContaining(error);
        append(JOIN);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void anAppendWithoutAJoinDoesNotCopyThatPart() throws IOException {
        List<String> seen = interrupt(JOIN);

        Throwable unused = catchThrowable(() -> append("SELECT a, b, day + 7 AS day FROM parquet.`" + out() + "`"));

        assertThat(part().count()).isEqualTo(seen.size());
    }

    @Test
    void aRerunWhoseInputHasGainedAColumnAddsEachRowOnce() throws IOException {
        String input = folder.resolve("input").toString();
        String query = "SELECT a, b, day FROM parquet.`" + input + "` JOIN r USING (k)";
        session().table("l").write().parquet(input);
        interrupt(query);
        session().sql("SELECT 'x' note, * FROM l").write().mode("overwrite").parquet(input);

        append(query);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** A function may have looked at the rows that are left, and the rest of the first run would not make a whole result. */
    @Test
    void aRerunThatCanNeitherCompleteNorReplaceTheFirstRunFailsUntilItsListIsDeleted() throws IOException {
        String query = JOIN + " WHERE is_wanted(a)";
        interrupt(query);
        FileUtil.fullyDelete(out().resolve("day=0").toFile());
        List<String> seen = sorted(part());

        Throwable failure = catchThrowable(() -> append(query));

        assertThat(failure).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(sorted(part())).isEqualTo(seen);
        Files.delete(out().resolve(failure.getMessage().replaceAll("(?s).* (\\S+) lists its files.*", "$1")));
        append(query);
        assertThat(table().count())
                .isEqualTo(seen.size() + sessions.sparksRows(JOIN).size());
        assertThat(out().toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    /** Returns the rows that have arrived. */
    private List<String> interrupt(String query) throws IOException {
        Path obstacle = Files.createFile(Files.createDirectory(out()).resolve("day=2"));
        assertThatThrownBy(() -> append(query)).hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);
        List<String> arrived = sorted(part());
        assertThat(arrived).isNotEmpty();
        return arrived;
    }

    private void asksAndThen(String answer, String query) {
        List<String> before = sorted(part());
        assertThatThrownBy(() -> append(query)).hasMessageContainingAll("[AMBIGUOUS_RERUN]", answer);
        assertThat(sorted(part())).isEqualTo(before);
        choice = answer;
        append(query);
    }

    private void append(String query) {
        session().sql(query).write().mode("append").partitionBy("day").parquet(out().toString());
    }

    private SparkSession session() {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.MODE.key(), mode);
        Stream.of(Setting.MIN_JOIN_BYTES, Setting.MIN_PAIRS)
                .forEach(least -> spark.conf().set(least.key(), least.defaultValue()));
        spark.conf().set(RERUN.key(), choice);
        spark.conf().set("spark.sql.join.asofJoin.enabled", true);
        String flag = folder.resolve("nothing is wanted").toString();
        UDF1<Long, Boolean> isWanted = a -> !Files.exists(Path.of(flag));
        spark.udf().register("is_wanted", isWanted, DataTypes.BooleanType);
        spark.createDataFrame(spark.range(2000).toDF().rdd(), spark.range(0).schema())
                .createOrReplaceTempView("ids");
        spark.table("l").dropDuplicates("a").createOrReplaceTempView("first_of_each_a");
        spark.conf().set("spark.sql.session.timeZone", zone);
        long run = ++runs;
        spark.udf().register("day_of_run", (UDF1<Long, Long>) a -> run, DataTypes.LongType);
        return spark;
    }

    private Dataset<Row> table() {
        return sessions.newSession().read().parquet(out().toString());
    }

    /** The table while the interrupted append has been neither completed nor given up. Other reads of it fail. */
    private Dataset<Row> part() {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);
        return spark.read().parquet(out().toString());
    }

    private Path out() {
        return folder.resolve("out");
    }
}
