package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static io.evenjoin.spark.sql.TestSessions.sorted;
import static io.evenjoin.spark.sql.TestSessions.tableFor;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.evenjoin.spark.input.PlanInput;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A join's side is another join, or a union. */
class ChainsTest {
    private static TestSessions sessions;

    private SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path folder) {
        sessions = new TestSessions(folder);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @BeforeEach
    void open() {
        spark = sessions.newSession();
        spark.conf().set(Setting.CHAINS.key(), "auto");
    }

    /** The join on k multiplies rows, that on a does not, and that on day is a lookup. The order is that of the plan, last join first. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            LEFT JOIN r ON l.k = r.k LEFT JOIN r s ON a = s.b                                | k a
            JOIN r ON l.k = r.k LEFT JOIN r s ON a = s.b                                     | k a
            LEFT JOIN r ON l.k = r.k AND a < r.b JOIN r s ON a = s.b                         | k a
            LEFT JOIN r s ON a = s.b LEFT JOIN r ON l.k = r.k                                | k a
            LEFT JOIN range(3) ON day = id LEFT JOIN r ON l.k = r.k LEFT JOIN r s ON a = s.b | day k a
            FULL JOIN r ON l.k = r.k LEFT JOIN r s ON a = s.b                                | a k
            LEFT JOIN r ON l.k = r.k FULL JOIN r s ON a = s.b                                | a k
            LEFT JOIN r ON l.k = r.k LEFT JOIN r s ON a = s.b AND r.b < s.k                  | a k
            JOIN r ON l.k = r.k AND a < r.b LEFT JOIN r s ON a = s.b                         | a k
            JOIN r ON l.k = r.k LEFT JOIN r s ON a = s.b AND a + s.k > 0                     | a k
            """)
    void theJoinThatMultipliesGoesLastWhereTheOrderIsFree(String joins, String order) {
        String query = "SELECT a, r.b, s.k%s FROM l %s".formatted(joins.contains("range") ? ", id" : "", joins);
        String table = tableFor(spark, query);

        assertThat(keysOfJoins(table, query)).containsExactly(order.split(" "));
        spark.sql("INSERT INTO " + table + " " + query);

        assertThat(sorted(spark.table(table))).isEqualTo(sessions.sparksRows(query));
    }

    @Test
    void aValueThatDependsOnPositionsKeepsTheOrder() {
        String query = "SELECT a, r.b, s.k, rand(1) x FROM l LEFT JOIN r ON l.k = r.k LEFT JOIN r s ON a = s.b";

        assertThat(keysOfJoins(tableFor(spark, query), query)).containsExactly("a", "k");
    }

    @Test
    void aLowerJoinHandsOnColumns() {
        spark.conf().set(Setting.MODE.key(), "always");
        String lower =
                "SELECT a, upper(text) text, array(b) c, b FROM l FULL JOIN r ON a = b + 1000 WHERE a % 7 > 0 OR b > 9";
        String query = "SELECT a, text, c, k FROM (%s) FULL JOIN r USING (b)".formatted(lower);

        assertThat(inputOf(lower).readsShuffle()).isTrue();
        assertThat(sorted(spark.sql(query))).isEqualTo(sessions.sparksRows(query));
    }

    /** The upper join weighs a shuffle of these rows against a table of its other side. */
    @ParameterizedTest
    @CsvSource({"INNER, 32", "SEMI, 16"})
    void aLowerJoinsRowIsAsWideAsTheSidesThatItEmits(String type, double bytes) {
        spark.conf().set(Setting.MODE.key(), "always");
        String lower = "SELECT * FROM (SELECT a, day FROM l) %s JOIN (SELECT b, -b c FROM r) ON a = b";

        assertThat(inputOf(lower.formatted(type)).rowBytes()).hasValueCloseTo(bytes, within(1.0));
    }

    /** With batches so small, the larger branch has a dictionary for its second column. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT text, word FROM words WHERE text < '2'",
                "SELECT text, text FROM l",
                "SELECT word, text FROM words WHERE word = '3'",
                "SELECT string(b), 'constant' FROM r UNION ALL SELECT text, NULL FROM l WHERE a < 0"
            })
    void ourReaderReadsAUnion(String branches, @TempDir Path folder) {
        String words = folder.resolve("words").toString();
        spark.sql("SELECT string(id) text, string(id % 5) word FROM range(0, 3000, 1, 1)")
                .write()
                .parquet(words);
        spark.read().parquet(words).createOrReplaceTempView("words");
        spark.conf().set(Setting.BATCH_ROWS.key(), 7);
        String union = "SELECT text, word FROM words UNION ALL " + branches;
        String query = "SELECT u.text, word, a FROM (%s) u FULL JOIN l ON u.text = l.text".formatted(union);
        String table = tableFor(spark, query);

        assertThat(inputOf(union).isComputed()).isFalse();
        spark.sql("INSERT INTO " + table + " " + query);

        spark.conf().set(Setting.MODE.key(), "never");
        assertThat(sorted(spark.table(table))).isEqualTo(sorted(spark.sql(query)));
    }

    private PlanInput inputOf(String side) {
        return new PlanInput(spark.sql(side).queryExecution().executedPlan(), Expressions.seq(List.of()));
    }

    private List<String> keysOfJoins(String table, String query) {
        return Pattern.compile("(?:EvenJoin [A-Z]+, \\(+|BroadcastHashJoin \\[)(\\w+)#")
                .matcher(explain(spark, "INSERT INTO " + table + " " + query))
                .results()
                .map(join -> join.group(1))
                .toList();
    }
}
