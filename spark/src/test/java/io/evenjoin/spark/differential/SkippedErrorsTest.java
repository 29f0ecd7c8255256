package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.differential.Sessions.Event;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries with a bad value that Spark happens to skip, and that our join would meet. The last row of r has it. */
class SkippedErrorsTest {
    private static SparkSession context;
    private Sessions sessions;

    @BeforeAll
    static void start() {
        context = Sessions.start();
    }

    @AfterAll
    static void stop() {
        context.stop();
    }

    @BeforeEach
    void createTables(@TempDir Path folder) {
        sessions = new Sessions(folder);
        sessions.set("spark.sql.ansi.enabled", "true");
        sessions.table("l", "SELECT id AS k, id + 2 AS n FROM range(0, 1000, 1, 1)");
        sessions.table(
                "r",
                "SELECT id AS k, IF(id < 999, '1', 'n/a') AS text, md5(string(id)) AS noise FROM range(0, 1000, 1, 1)");
        sessions.table("first", "SELECT id AS k FROM range(0, 1, 1, 1)");
    }

    /** Spark finishes only if the empty side's stage ends first, so there is nothing steady to compare with. */
    @Test
    void aSideBesideAnEmptyOneIsNotRead() {
        String query = "SELECT r.k FROM (SELECT * FROM l WHERE k % 2 = 2) l JOIN r ON l.k = CAST(text AS INT)";
        sessions.set("spark.sql.adaptive.enabled", "true");

        assertThat(sessions.ofOurs(query, false).lines()).isEmpty();
    }

    @Test
    void aColumnUnderTwoBroadcastJoinsIsComputedOnlyWhereItIsUsed() {
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "2000");
        sessions.set("spark.sql.adaptive.enabled", "false");

        assertFinishesAsSparkDoes("""
                SELECT number FROM (SELECT k, CAST(text AS INT) AS number FROM r) r
                LEFT JOIN first a ON r.k = a.k JOIN first b ON coalesce(a.k, r.k) = b.k""", false);
    }

    @Test
    void aWrittenChainOfJoinsStopsWhereAMergeJoinWould() {
        assertFinishesAsSparkDoes(
                "SELECT l.k FROM l JOIN r ON l.k = r.k AND l.n > CAST(text AS INT) JOIN first ON first.k = l.k", true);
    }

    @Test
    void aUdfUnderABroadcastJoinIsCalledOnlyWhereItIsUsed() {
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "2000");

        assertFinishesAsSparkDoes(
                "SELECT number FROM (SELECT k, parse_int(text) AS number FROM r) JOIN first USING (k)", false);
    }

    @Test
    void aWriteBesideAnEmptySideIsStillOurs() {
        String query = "SELECT r.k FROM (SELECT * FROM l WHERE k % 2 = 2) l JOIN r ON l.k = CAST(text AS INT)";
        assertThat(sessions.ofOurs(query, true).lines()).isEmpty();
        assertThat(sessions.events()).contains(Event.COMMITTED);
    }

    @Test
    void soIsOneWhoseRowsSparkHasJoined() {
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "2000");
        assertFinishesAsSparkDoes(
                "SELECT k, number, number AS again FROM (SELECT k, parse_int(text) AS number FROM r) JOIN first USING (k)",
                true);
        assertThat(sessions.events()).contains(Event.COMMITTED);
    }

    @Test
    void anErrorThatSparkMeetsTooLeavesTheOldResult(@TempDir Path folder) {
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "1m");
        String query = "SELECT l.k, number FROM (SELECT k, %s AS number FROM r) r JOIN l ON l.k = r.k";
        String out = folder.resolve("out").toString();
        sessions.planned(query.formatted("1")).write().parquet(out);
        assertThatThrownBy(() -> sessions.planned(query.formatted("parse_int(text)"))
                        .write()
                        .mode("overwrite")
                        .parquet(out))
                .hasStackTraceContaining("n/a");
        assertThat(context.read().parquet(out).count()).isEqualTo(1000);
    }

    /** The lower join is skewed. The upper one has no reason of its own to be ours. */
    @Test
    void aChainWhoseConditionOverflowsStopsWhereAMergeJoinWould() {
        declareSkewedTable();
        assertFinishesAsSparkDoes(
                "SELECT a.k FROM hot a JOIN hot b ON a.k = b.k AND a.n + b.n > 3 JOIN first ON first.k = a.k", false);
        assertThat(sessions.plan()).contains("EvenJoin INNER");
    }

    /** Only what is above the join drops the bad row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT number FROM (@) j JOIN first ON first.k = greatest(j.k, j.other)",
                "SELECT IF(k = 0, number, 0) FROM (@)"
            })
    void aUdfIsCalledOnlyWhereAnOperatorAboveUsesIt(String query) {
        declareSkewedTable();
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "1m");
        sessions.table("few", "SELECT k FROM hot");
        assertFinishesAsSparkDoes(query.replace("@", """
                SELECT h.k, few.k AS other, number FROM (SELECT k, parse_int(text) AS number FROM hot) h
                LEFT JOIN few ON h.k = few.k"""), false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CAST(text AS INT)", "parse_int(text)"})
    void anAggregateReadsOnlyTheRowsThatABroadcastJoinKeeps(String number) {
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "2000");
        assertFinishesAsSparkDoes(
                "SELECT sum(number) FROM (SELECT k, %s AS number FROM r) JOIN first USING (k)".formatted(number),
                false);
    }

    @Test
    void anAggregateBesideAnEmptySideReadsNothing() {
        String query = "SELECT count(*) FROM (SELECT * FROM l WHERE k % 2 = 2) l JOIN r ON l.k = CAST(text AS INT)";
        assertThat(sessions.ofOurs(query, false).lines()).containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DISTINCT k, CAST(text AS INT) FROM r",
                "DISTINCT k, to_date(text, 'd') FROM r",
                "k, 1 / sum(999 - k) FROM r GROUP BY k",
                "k, 2147483647 + int(max(k) + count(text) - 1) FROM r GROUP BY k"
            })
    void aSemiJoinThatSparkMovesBelowTheBadValue(String side) {
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "2000");
        assertFinishesAsSparkDoes(
                "SELECT * FROM (SELECT %s) AS x(k, v) SEMI JOIN first USING (k)".formatted(side), true);
        assertThat(sessions.events()).contains(Event.COMMITTED);
    }

    /** Only a sample of the left side shows the skew. */
    @Test
    void suchAWriteStaysOursOnItsEvidence() {
        declareSkewedTable();
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "1m");
        sessions.set(Setting.MIN_PAIRS.key(), "1");
        sessions.table("events", "SELECT 0L AS k, id AS t, string(id % 10) AS text FROM range(0, 20000, 1, 1)");
        sessions.table("valid", "SELECT 0L AS k, id * 100 AS since FROM range(0, 200, 1, 1)");

        assertFinishesAsSparkDoes("""
                SELECT * FROM (SELECT DISTINCT k, t, CAST(text AS INT) v FROM events) x
                SEMI JOIN valid ON x.k = valid.k AND t BETWEEN since AND since + 1""", true);
        assertThat(sessions.events()).contains(Event.COMMITTED);
    }

    /** Spark moves the join before it folds the constant. Afterwards the join has no key, and stays where it is. */
    @Test
    @KnownBug(value = "Q14", symptom = "error CAST_INVALID_INPUT")
    void evenUnderAnAntiJoinWithAConstantKey() {
        SparkLine.assumeAtLeast("4.0", "This bug");
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "2000");
        assertFinishesAsSparkDoes("""
                SELECT * FROM (SELECT DISTINCT k, CAST(text AS INT) v FROM r WHERE k > 990) x
                ANTI JOIN (SELECT 999L k, k AS least FROM first) y ON x.k = y.k AND x.k > least""", true);
    }

    @Test
    @KnownBug(value = "Q14", symptom = "error FAILED_EXECUTE_UDF")
    void evenInASideThatIsUsedTwice() {
        sessions.set("spark.sql.autoBroadcastJoinThreshold", "2000");
        assertFinishesAsSparkDoes("""
                WITH parsed AS (SELECT k, parse_int(text) AS number FROM r)
                SELECT number FROM parsed JOIN first USING (k)
                UNION ALL SELECT number + 1 FROM parsed JOIN first USING (k)""", false);
    }

    /** The key 0 is hot. The last row has a bad text and the greatest number. */
    private void declareSkewedTable() {
        sessions.set(Setting.MODE.key(), "auto");
        sessions.set("spark.sql.adaptive.enabled", "false");
        sessions.table("hot", """
                SELECT IF(id < 200, 0, id) AS k, IF(id < 249, 2, 2147483647) AS n, IF(id < 249, '1', 'n/a') AS text
                FROM range(0, 250, 1, 1)""");
    }

    private void assertFinishesAsSparkDoes(String query, boolean written) {
        Outcome stock = sessions.ofStock(query);
        if (stock.failed()) {
            throw new IllegalStateException("Spark itself meets the bad value", stock.failure());
        }
        List<String> ours = sessions.ofOurs(query, written).lines();

        assertThat(ours).isEqualTo(stock.lines());
    }
}
