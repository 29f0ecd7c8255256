package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    private String mode = "always";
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
    void aRunThatHasReadTheArrivedRowsDoesNotReplaceThem() throws IOException {
        List<String> seen = interrupt(JOIN);
        choice = "replace";

        assertThatThrownBy(() -> append("SELECT * FROM (" + JOIN + ") ANTI JOIN parquet.`" + out()
                        + "` USING (a, b) WHERE a IN (SELECT * FROM ids)"))
                .hasMessageContaining("[AMBIGUOUS_RERUN]")
                .hasMessageNotContaining("replace");

        assertThat(sorted(part())).isEqualTo(seen);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rand() c, day FROM l JOIN r USING (k)",
                "c, day FROM l JOIN r USING (k) LEFT JOIN (VALUES (0, 'x'), (1, NULL)) t(day, c) USING (day)",
                "c, day FROM (SELECT *, monotonically_increasing_id() c FROM l) JOIN r USING (k)"
            })
    void aRerunThatMayGiveOtherRowsKeepsThoseThatHadArrivedAndAddsTheRest(String rest) throws IOException {
        List<String> seen = interrupt("SELECT a, b, " + rest);

        append("SELECT a, b, " + rest);

        assertThat(sorted(table().where("day < 2"))).isEqualTo(seen);
        assertThat(sorted(table().drop("c"))).isEqualTo(sessions.sparksRows(JOIN));
        assertThat(out().toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    /** The second run has another time, constant, function's answer or input. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "complete | a, b, now() c, day FROM l JOIN r USING (k)",
                "replace | a, b, RUN c, day FROM l JOIN r USING (k)",
                "keep | a, b, is_wanted(a) c, day FROM l JOIN r USING (k)",
                "complete | a, b, day FROM l JOIN r USING (k) WHERE a IS NULL OR a IN (SELECT * FROM ids)",
                "replace | a, b, day FROM parquet.`INPUT` JOIN r USING (k)"
            })
    void anyOtherAppendAsksWhatToDo(String answer, String rest) throws IOException {
        String input = folder.resolve("input").toString();
        String query = "SELECT " + rest.replace("INPUT", input);
        session().table("l").write().parquet(input);
        List<String> seen = interrupt(query.replace("RUN", "1"));
        session().table("l").write().mode("overwrite").parquet(input);

        asksAndThen(answer, query.replace("RUN", "2"));

        assertThat(table().count())
                .isEqualTo(sessions.sparksRows(JOIN).size() + (answer.equals("keep") ? seen.size() : 0));
        assertThat(Set.copyOf(sorted(table())).containsAll(seen)).isEqualTo(!rest.contains("RUN"));
        assertThat(out().toFile().list()).noneMatch(name -> name.contains("evenjoin"));
    }

    @Test
    void aRepairByHandAsksAndCanKeepTheRowsThatHadArrived() throws IOException {
        interrupt(JOIN);

        asksAndThen("keep", "SELECT * FROM (" + JOIN + ") ANTI JOIN parquet.`" + out() + "` USING (a, b)");

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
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
    void anAsOfJoinThatIsLeftToSparksWriterAsksAndCanCompleteIt() throws IOException {
        SparkLine.assumeAtLeast("4.3", "ASOF JOIN");
        String query = "SELECT a, b, day FROM l ASOF JOIN r MATCH_CONDITION (a >= b) ON l.k = r.k";
        interrupt(query);

        mode = "auto";
        asksAndThen("complete", query);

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
    void anAppendAsksUntilTheListOfTheFirstRunIsDeleted() throws IOException {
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
