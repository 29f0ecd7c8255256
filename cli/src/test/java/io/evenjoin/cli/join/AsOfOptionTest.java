package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --asof} gives each left row its nearest partner by the stated rule, and {@code verify} holds it against DuckDB's {@code ASOF JOIN}. */
class AsOfOptionTest {
    private static final String CLICKS =
            "FROM (VALUES (1, 'a', 5), (2, 'a', 3), (3, 'a', 0), (4, 'a', NULL), (5, 'b', 9), (6, NULL, 9)) t(id, k, t)";
    private static final String IMPRESSIONS = """
            FROM (VALUES ('a', 3, 'x', 9), ('a', 3, 'y', 1), ('a', 3, NULL, 20), ('a', 1, 'z', 0), ('a', 6, 'w', 0), ('a', NULL, 'n', 0), (NULL, 1, 'n', 0))
            t(k, t, site, bid)""";

    /** A hot key, few times, identical rows, and ties in columns of every type. */
    private static final String SKEWED = """
            SELECT n %% 7 = 0 AS flag, [1.5, -2, 'nan'::DOUBLE, NULL, -1][1 + (hash(n, 1) %% 5)::INT] AS bid,
              [1e25, -1e25, 0, 300, NULL][1 + (hash(hash(n, 2)) %% 5)::INT]::DECIMAL(30, 2) AS wide, ['é', 'z', '', NULL][1 + n %% 4] AS site,
              n AS id, CASE WHEN hash(n, %1$d) %% 2 = 0 THEN 0 ELSE nullif(hash(n, %1$d) %% 500, 7) END::INT AS k, step, %2$s AS t
            FROM (SELECT i - (i %% 50 = 1)::INT AS n, nullif(hash(hash(n, %1$d, 5)) %% 60, 9)::INT AS step FROM range(6000) t(i))""";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            left  | right.t <= left.t | id, site, bid | 1 y 1, 2 y 1, 3 null null, 4 null null, 5 null null, 6 null null
            inner | left.t >= right.t | id, bid       | 1 20, 2 20
            inner | right.t < left.t  | id, site      | 1 y, 2 z
            inner | left.t < right.t  | id, site      | 1 w, 2 w, 3 z
            """)
    void takesTheNearestAndThenTheGreatest(String how, String asOf, String columns, String rows) throws Exception {
        Workspace work = new Workspace(folder).tables(CLICKS, IMPRESSIONS);
        work.join("--on=k", "--how=" + how, "--asof=" + asOf, "--select=" + columns)
                .succeeded();
        assertThat(work.rows()).containsExactlyInAnyOrder(rows.split(", "));
        work.verify().succeeded();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            left  | <= | TIMESTAMP '2027-01-01' + to_seconds(step)   |
            left  | <  | TIMESTAMPTZ '2027-01-01' + to_seconds(step) | --where=left.t - right.t <= INTERVAL 2 SECOND
            inner | >= | DATE '2027-01-01' + step                    | --where=left.id % 3 <> right.id % 3 AND right.flag
            left  | >  | if(step < 3, ['nan', 'inf', '-inf'][step + 1]::DOUBLE, step / 4) | --nulls-equal
            inner | <= | step::DECIMAL(9, 2)                         | --select=left.id, right.id + left.step AS total, upper(right.site) AS site
            left  | <= | step                                        | --never-match=0
            """)
    void agreesWithDuckDb(String how, String operator, String time, String option) throws Exception {
        Workspace work = new Workspace(folder).tables(SKEWED.formatted(1, time), SKEWED.formatted(2, time));
        List<String> options = new ArrayList<>(List.of(
                "--on=k",
                "--how=" + how,
                "--asof=right.t " + operator + " left.t",
                "--conf=spark.evenjoin.minTaskRows=64"));
        options.addAll(option == null ? List.of() : List.of(option));
        assertThat(work.join(options.toArray(String[]::new))
                        .succeeded()
                        .get("rows")
                        .asInt())
                .isBetween(1000, 6000);
        work.verify().succeeded();
    }

    @Test
    void verifyTellsTheOtherOfTwoTiedRows() throws Exception {
        Workspace work = new Workspace(folder).tables(CLICKS, IMPRESSIONS);
        work.join("--on=k", "--asof=right.t <= left.t", "--where=right.site <> 'y'")
                .succeeded();
        work.verify().succeeded();
        assertThat(work.verify("--where=true").exitCode()).isOne();
        assertThat(Files.readString(work.out().resolve("_manifest.json"))).contains("right.t <= left.t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "make_timestamp_ns(1800000000000000000 + step)",
                "(10000000000000000000 + step)::UBIGINT",
                "'https://example.org/archive/' || step"
            })
    void takesTypesThatDoNotFitALong(String time) throws Exception {
        Workspace work = new Workspace(folder).tables(SKEWED.formatted(1, time), SKEWED.formatted(2, time));
        work.join("--on=k", "--how=left", "--asof=right.t < left.t", "--conf=spark.evenjoin.minTaskRows=64")
                .succeeded();
        work.verify().succeeded();
    }

    @Test
    void aBatchDoesNotMistakeItForTheJoinOfAllPairs() throws Exception {
        Workspace work = new Workspace(folder).tables(CLICKS, IMPRESSIONS);
        String tables = "%s %s --on k ".formatted(work.path("left"), work.path("right"));
        Path jobs = Files.writeString(
                work.path("jobs"),
                "%1$s--out %2$s\n%1$s--asof 'right.t <= left.t' --out %3$s\n"
                        .formatted(tables, work.path("all"), work.out()));
        Run.of("batch", jobs, "--master=local[3]").succeeded();
        assertThat(work.rows()).hasSize(2);
    }

    @Test
    void refusesWhatIsNoAsOfJoin() throws Exception {
        Workspace work = new Workspace(folder).tables(CLICKS, IMPRESSIONS);
        work.join("--on=k", "--asof=right.t = left.t").failed(2, "BAD_CONDITION", "--where");
        work.join("--on=k", "--asof=right.t <= right.bid").failed(2, "BAD_CONDITION", "a left and a right column");
        work.join("--on=k", "--asof=right.site <= left.t").failed(2, "BAD_CONDITION", "not times or numbers");
        work.join("--on=k", "--asof=right.sitee <= left.t").failed(2, "UNKNOWN_COLUMN", "right.site");
        work.join("--on=k", "--asof=right.t <= left.t", "--how=full").failed(2, "BAD_OPTION", "swap the tables");
    }

    @Test
    void explainCountsOneRowForEachAndSaysWhenEveryPairIsTested() throws Exception {
        Workspace work = new Workspace(folder).tables(SKEWED.formatted(1, "step"), SKEWED.formatted(2, "step"));
        Run asOf = explain(work, "--asof=right.t <= left.t");
        assertThat(asOf.succeeded().get("estimated_rows").asInt()).isBetween(4000, 6500);
        assertThat(asOf.out()).contains("as of right.t <= left.t").doesNotContain("every pair");
        assertThat(explain(work, "--where=abs(left.t - right.t) < 2")
                        .succeeded()
                        .get("tests_every_pair")
                        .asBoolean())
                .isFalse();
        Run blind = explain(work, "--where=(left.t + right.t) % 50 = 0");
        long pairs = blind.succeeded().get("pairs_of_equal_keys").asLong();
        assertThat(pairs).isBetween(8_000_000L, 10_000_000L);
        assertThat(blind.out()).contains("every pair of equal keys, about %,d".formatted(pairs));
    }

    @Test
    void theSummarySaysHowManyPairsAConditionWasTestedOn() throws Exception {
        String table = "SELECT 1 k, i t FROM range(11000) t(i)";
        Workspace work = new Workspace(folder).tables(table, table);
        assertThat(work.join("--on=k", "--where=left.t + right.t = 5")
                        .succeeded()
                        .get("warnings")
                        .toString())
                .contains("every pair of equal keys", "121,000,000");
        assertThat(work.join("--on=k", "--where=left.t = right.t OR left.t = -right.t", "--overwrite")
                        .succeeded()
                        .get("warnings"))
                .isEmpty();
    }

    private static Run explain(Workspace work, String option) {
        return Run.of("explain", work.path("left"), work.path("right"), "--on=k", "--master=local[3]", option);
    }
}
