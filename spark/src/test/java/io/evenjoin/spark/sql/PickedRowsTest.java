package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The view {@code picked} takes one of several rows that tie. Its two uses must agree. */
class PickedRowsTest {
    /** Only one use reads e, so stock Spark computes them apart. */
    private static final String BOTH_USES = "SELECT x.d, y.d d2, x.e FROM picked x FULL JOIN picked y ON x.g <=> y.g";

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void declareJoin() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.sql("SELECT /*+ REPARTITION(3, a) */ * FROM l").createOrReplaceTempView("shuffled");
        spark.sql("SELECT * FROM shuffled JOIN r USING (k)").createOrReplaceTempView("joined");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT b % 7 g, first(a) d, max(text) e FROM joined GROUP BY 1",
                "SELECT b g, max_by(a, day) d, max(text) e FROM joined GROUP BY 1",
                "SELECT b g, collect_list(a) d, max(text) e FROM joined GROUP BY 1",
                "SELECT b g, a d, text e FROM (SELECT *, row_number() OVER (PARTITION BY b ORDER BY day) n FROM joined) WHERE n = 2",
                "SELECT (a, b) g, lag(a) OVER (PARTITION BY b ORDER BY day) d, text e FROM joined",
                "SELECT day g, a d, text e FROM joined WHERE k = 0 OR a + b < 0 ORDER BY day LIMIT 1",
                "SELECT k g, first(a) d, max(text) e FROM shuffled WHERE k IN (SELECT k FROM r) GROUP BY k",
                "SELECT b g, max_by(a, day) d, max_by(text, day) e FROM r JOIN shuffled s ON r.k = s.k AND day <= b GROUP BY b, r.k"
            })
    void twoUsesOverAJoinPickTheSameRow(String picked, @TempDir Path folder) {
        spark.sql(picked).createOrReplaceTempView("picked");
        Path out = folder.resolve("out");

        assertThat(disagreements()).isZero();

        spark.conf().set(Setting.MODE.key(), "auto");
        spark.sql(BOTH_USES).write().parquet(out.toString());
        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(spark.read().parquet(out.toString()).where("NOT d <=> d2").count())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT b, first(a) FROM joined GROUP BY b UNION ALL SELECT b, first(a) FROM joined GROUP BY b",
                "SELECT b, first(a) FROM joined GROUP BY b UNION ALL SELECT day, first(a) FROM joined GROUP BY day",
                "SELECT b, first(a) FROM joined GROUP BY b UNION ALL SELECT b, first(a) FROM joined WHERE day = 1 GROUP BY b",
                "SELECT b, avg(a) FROM joined GROUP BY b UNION ALL SELECT b, avg(day) FROM joined GROUP BY b",
                "SELECT count(DISTINCT a), count(DISTINCT k), sum(a) FROM joined GROUP BY b UNION ALL "
                        + "SELECT count(DISTINCT day), count(DISTINCT k), sum(a) FROM joined GROUP BY b",
                "SELECT a, rank() OVER (PARTITION BY b ORDER BY day) FROM joined UNION ALL "
                        + "SELECT k, sum(k) OVER (PARTITION BY b ORDER BY day) FROM joined"
            })
    void otherJoinsStayOurs(String query) {
        assertThat(explain(spark, query)).contains("EvenJoin INNER").doesNotContain("SortMergeJoin");
    }

    @Test
    void aFilterOfTheGroupsDoesNotHideASecondUse() {
        String picked = "SELECT s.k, first(a) FROM shuffled s JOIN r ON s.k = b %s GROUP BY 1";

        assertThat(explain(spark, picked.formatted("") + " UNION ALL " + picked.formatted("WHERE s.k < 99")))
                .doesNotContain("EvenJoin INNER");
    }

    @Test
    void twoUsesOfAnAsOfJoinPickTheSamePartner() {
        SparkLine.assumeAtLeast("4.3", "ASOF JOIN");
        spark.conf().set("spark.sql.join.asofJoin.enabled", true);
        spark.sql("SELECT b g, text d, a e FROM r ASOF JOIN shuffled s MATCH_CONDITION (b >= day) ON r.k = s.k")
                .createOrReplaceTempView("picked");

        assertThat(disagreements()).isZero();
    }

    /** Spark deals whole rows out by their content, so the use that reads one more column gets other partitions. */
    @Test
    void theUsesAgreeWhereSparksOwnDiffer() {
        spark.sql("SELECT k g, first(a) d, max(text) e FROM (SELECT /*+ REPARTITION(3) */ * FROM l) GROUP BY k")
                .createOrReplaceTempView("picked");
        assertOnlySparksOwnDisagree("k");
    }

    /** Only the use with a set spills, since its aggregate sorts its rows once it has 128 groups. */
    @Test
    void alsoIfSparkSpillsOnlyOne() {
        spark.sql("SELECT a % 300 g, first(a) d, size(collect_set(text)) e FROM l GROUP BY 1")
                .createOrReplaceTempView("picked");
        assertOnlySparksOwnDisagree("a % 300");
    }

    private long disagreements() {
        return spark.sql(BOTH_USES).collectAsList().stream()
                .filter(row -> !Objects.equals(row.get(0), row.get(1)))
                .count();
    }

    private void assertOnlySparksOwnDisagree(String group) {
        assertThat(explain(spark, BOTH_USES)).contains("EvenJoin FULL");
        assertThat(disagreements()).isZero();
        String rows = BOTH_USES.replace("x.e", "x.e, x.g");
        List<Row> ours = spark.sql(rows).collectAsList();
        spark.conf().set(Setting.MODE.key(), "never");

        assertThat(disagreements()).as("between Spark's own uses").isPositive();
        assertThat(columns(ours, 3, 2))
                .containsExactlyInAnyOrderElementsOf(columns(spark.sql(rows).collectAsList(), 3, 2));
        assertThat(columns(ours, 3, 0))
                .isSubsetOf(columns(spark.sql("SELECT " + group + ", a FROM l").collectAsList(), 0, 1));
    }

    private static List<String> columns(List<Row> rows, int first, int second) {
        return rows.stream().map(row -> row.get(first) + " " + row.get(second)).toList();
    }
}
