package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

    @AutoClose
    private static TestSessions sessions;

    @TempDir
    private Path folder;

    private long runs;
    private String zone = "UTC";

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
    void aRepairByHandSurvivesTheNextAppend() throws IOException {
        interrupt(JOIN);

        append("SELECT * FROM (" + JOIN + ") ANTI JOIN parquet.`" + out() + "` USING (a, b)");
        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));

        append("SELECT a, b, day FROM (SELECT a, k, 7 + day AS day FROM l) JOIN r USING (k)");
        assertThat(sorted(table().where("day < 7"))).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void theSameStatementOnOtherInputLeavesTheRows() throws IOException {
        String input = folder.resolve("input").toString();
        String query = "SELECT a, b, day FROM parquet.`" + input + "` JOIN r USING (k)";
        session().table("l").write().parquet(input);
        List<String> seen = interrupt(query);
        session().table("l").where("day = 2").write().mode("overwrite").parquet(input);

        append(query);

        assertThat(sorted(table().where("day < 2"))).isEqualTo(seen);
    }

    @Test
    void aStatementThatDiffersInOneConstantLeavesTheRows() throws IOException {
        List<String> seen = interrupt(JOIN + " WHERE a + b > -1");

        append(JOIN + " WHERE a + b > 1000000");

        assertThat(sorted(table())).isEqualTo(seen);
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
                "now() c, day FROM l JOIN r USING (k)",
                "concat(now(), rand(), uuid()) c, day FROM l JOIN r USING (k)",
                "named_struct('at', unix_timestamp(), 'on', to_date(now()), 'a', a) c, day FROM l JOIN r USING (k)",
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

    /** Each pair differs in a seed, in a time that the user wrote, in what is made of the clock, or in a function's state. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "rand(1) | rand(2)",
                "(SELECT max(x) FROM VALUES (1), (2) t(x)) | (SELECT max(x) FROM VALUES (1), (3) t(x))",
                "(SELECT max(id) FROM range(5)) | (SELECT max(id) FROM range(6))",
                "least(now(), timestamp('2001-01-01 00:00:00.123')) | least(now(), timestamp('2001-01-01 00:00:00.456'))",
                "now() - INTERVAL 1 DAY | now() + INTERVAL 1 DAY",
                "day_of_run(a) | day_of_run(a)"
            })
    void anotherStatementIsNotTakenForARerun(String first, String second) throws IOException {
        String query = "SELECT a, b, %s c, day FROM l JOIN r USING (k)";
        List<String> seen = interrupt(query.formatted(first));

        append(query.formatted(second));

        assertThat(table().count())
                .isEqualTo(seen.size() + sessions.sparksRows(JOIN).size());
    }

    /** The zones are a day apart. */
    @Test
    void theSameStatementOnAnotherDayIsNoRerun() throws IOException {
        String query =
                "SELECT a, b, date_format(now(), 'yyyy-MM-dd') c, unix_timestamp() at, day FROM l JOIN r USING (k)";
        zone = "-12:00";
        List<String> seen = interrupt(query);
        zone = "+12:00";

        append(query);

        assertThat(table().count())
                .isEqualTo(seen.size() + sessions.sparksRows(JOIN).size());
    }

    /** The rest of the first run would not make a whole result. */
    @Test
    void aRerunJoinsAgainIfSomeOfTheRowsThatHadArrivedWereDeleted() throws IOException {
        interrupt(JOIN);
        FileUtil.fullyDelete(out().resolve("day=0").toFile());

        append(JOIN);

        assertThat(sorted(table())).isEqualTo(sessions.sparksRows(JOIN));
    }

    /** The rows behind an RDD have no version. A function may have looked at the rows that are left. */
    @ParameterizedTest
    @ValueSource(strings = {"a IN (SELECT * FROM ids)", "is_wanted(a)"})
    void aRerunThatCanNeitherCompleteNorReplaceTheFirstRunFailsUntilItsListIsDeleted(String condition)
            throws IOException {
        String query = JOIN + " WHERE a IS NULL OR " + condition;
        interrupt(query);
        if (condition.contains("is_wanted")) {
            FileUtil.fullyDelete(out().resolve("day=0").toFile());
        }
        List<String> seen = sorted(table());

        Throwable failure = catchThrowable(() -> append(query));

        assertThat(failure).hasMessageContaining("[OUTPUT_EXISTS]");
        assertThat(sorted(table())).isEqualTo(seen);
        Files.delete(out().resolve(failure.getMessage().replaceAll("(?s).*files that (\\S+) in .*", "$1")));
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
        List<String> arrived = sorted(table());
        assertThat(arrived).isNotEmpty();
        return arrived;
    }

    private void append(String query) {
        session().sql(query).write().mode("append").partitionBy("day").parquet(out().toString());
    }

    private SparkSession session() {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.MODE.key(), "always");
        String flag = folder.resolve("nothing is wanted").toString();
        UDF1<Long, Boolean> isWanted = a -> !Files.exists(Path.of(flag));
        spark.udf().register("is_wanted", isWanted, DataTypes.BooleanType);
        spark.createDataFrame(spark.range(2000).toDF().rdd(), spark.range(0).schema())
                .createOrReplaceTempView("ids");
        spark.conf().set("spark.sql.session.timeZone", zone);
        long run = ++runs;
        spark.udf().register("day_of_run", (UDF1<Long, Long>) a -> run, DataTypes.LongType);
        return spark;
    }

    private Dataset<Row> table() {
        return session().read().parquet(out().toString());
    }

    private Path out() {
        return folder.resolve("out");
    }
}
