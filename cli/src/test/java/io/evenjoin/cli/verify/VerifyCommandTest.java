package io.evenjoin.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerifyCommandTest {
    /** Key 0 is hot in both; ids 1 and 2 meet partners 1 and 2. */
    private static final String LEFT = """
            SELECT i id, CASE WHEN i < 300 THEN 0 WHEN i < 900 THEN i END k, 'text ' || i AS text, 0.0::DOUBLE zero,
                0::DECIMAL(38, 0) wide, []::INTEGER[] list, {'a': NULL::INTEGER} struct, MAP {'x': i} map, '\\xAA'::BLOB blob,
                i::UBIGINT unsigned, TIMESTAMP_MS '2027-01-04 10:00:00.123' millis, TIMESTAMPTZ '2027-01-04 10:00:00Z' instant,
                DATE '2027-01-04' AS day, i % 2 = 0 flag, 'nan'::FLOAT nan, 1::TINYINT tiny, {'a': [i]}::VARIANT variant
            FROM range(1000) t(i)""";

    private static final String RIGHT = "SELECT i partner, if(i < 200, 0, i + 500) k FROM range(600) t(i)";
    private static final long ROWS = 300 * 200 + 700 + 200;

    private static Workspace committed;
    private Workspace work;

    @BeforeAll
    static void join(@TempDir Path folder) throws Exception {
        committed = new Workspace(folder).tables(LEFT, RIGHT);
        committed.join("--on", "k", "--how", "full", "--indicator").succeeded();
    }

    @BeforeEach
    void copyTheResult(@TempDir Path folder) throws Exception {
        work = new Workspace(folder);
        PathUtils.copyDirectory(committed.out(), work.out());
    }

    @ParameterizedTest
    @ValueSource(strings = {"--memory=1GB", "--on-workers"})
    void judgesEachOfSeveralResults(String option) throws Exception {
        rewrite("FROM result WHERE id IS DISTINCT FROM 999");
        Run run = Run.of("verify", work.path("none"), work.out(), committed.out(), option, "--master=local[2]");

        assertThat(run.json().findValuesAsText("status")).containsExactly("mismatch", "failed", "mismatch", "verified");
        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(run.err()).contains("Verified 1 of 3 results.");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a\\b[1].parquet", "a\\b?.parquet", "a[1]?.parquet"})
    void readsAFileWhoseNameLooksLikeAPattern(String name, @TempDir Path folder) throws Exception {
        Workspace odd = new Workspace(folder).tables("SELECT 1 k", "SELECT 1 k");
        Files.copy(odd.path("left/1.parquet"), odd.path("left/" + name));
        odd.join("--on=k").succeeded();

        assertThat(odd.verify().succeeded().get("rows").asLong()).isEqualTo(2);
    }

    @Test
    void acceptsTheSameRowsInAnyOrder() throws Exception {
        assertThat(work.verify().succeeded().get("rows").asLong()).isEqualTo(ROWS);
        rewrite("FROM result ORDER BY hash(id, partner)");
        work.verify().succeeded();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FROM result WHERE (id, partner) IS DISTINCT FROM (1, 1)       | -1
            FROM result WHERE id IS DISTINCT FROM 999                     | -1
            FROM result UNION ALL FROM result WHERE id = 1 AND partner = 1 | 1
            FROM result UNION ALL FROM result WHERE partner = 599          | 1
            """)
    void catchesADroppedOrDoubledRow(String query, long surplus) throws Exception {
        rewrite(query);
        Run run = assertMismatch("and DuckDB's join has 60,900");
        assertThat(run.json().get("rows").asLong()).isEqualTo(ROWS + surplus);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            partner  | 2
            partner  | NULL
            k_right  | 1
            text     | 'text 1 '
            zero     | '-0.0'::DOUBLE
            wide     | -1
            list     | NULL
            list     | [NULL]
            struct   | NULL
            map      | MAP {'y': 1}
            blob     | 'a'::BLOB
            unsigned | 2
            millis   | millis + INTERVAL 1 MICROSECOND
            instant  | instant + INTERVAL 1 HOUR
            day      | day + 1
            flag     | true
            _merge   | 'left_only'
            _merge   | 'right_only'
            _merge   | NULL
            nan      | NULL
            variant  | {'a': [2]}::VARIANT
            """)
    void catchesOneAlteredValue(String column, String value) throws Exception {
        rewrite("SELECT * REPLACE (if(id = 1 AND partner = 1, %s, \"%s\") AS \"%s\") FROM result"
                .formatted(value, column, column));
        assertMismatch("not the rows of DuckDB's join");
    }

    /** DuckDB's own hash is the same for these two texts. */
    @ParameterizedTest
    @ValueSource(strings = {"VARCHAR", "BLOB"})
    void catchesASimilarText(String type, @TempDir Path folder) throws Exception {
        committed(new Workspace(folder).tables("SELECT 1 k, '0000000000000002'::" + type + " id", "SELECT 1 k"));
        String file = work.out().toFile().list((any, name) -> name.endsWith(".parquet"))[0];
        work.write("out/" + file, "SELECT 1 k, '0000000900000007'::" + type + " id, 1 k_right");
        assertMismatch("not the rows of DuckDB's join");
    }

    private void committed(Workspace tables) {
        work = tables;
        work.join("--on=k", "--how=full").succeeded();
        work.verify().succeeded();
    }

    @Test
    void catchesPartnersSwappedBetweenRows() throws Exception {
        rewrite("SELECT * REPLACE (if(id IN (1, 2) AND id = partner, 3 - partner, partner) AS partner) FROM result");
        assertMismatch("not the rows of DuckDB's join");
    }

    @Test
    void catchesAFileThatTheManifestDoesNotList() throws Exception {
        work.write("out/stray.parquet", "FROM '" + committed.out() + "/*.parquet' LIMIT 0");
        assertMismatch("not those that the manifest lists");
    }

    @Test
    void saysWhenTheInputsHaveChanged(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).tables("SELECT 1 k", "SELECT 1 k");
        work.join("--on", "k").succeeded();
        work.write("right/2.parquet", "SELECT 1 k");
        assertMismatch("right have changed since the commit");
    }

    @Test
    void asksForAConditionThatDuckDbLacksToBeRestated(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).tables("SELECT 1 k, 'abc' v", "SELECT 1 k");
        work.join("--on", "k", "--where", "left.v RLIKE 'b'").succeeded();

        work.verify().failed(2, "BAD_CONDITION", "verify --where");
        work.verify("--where", "regexp_matches(left.v, 'b')").succeeded();
        assertThat(work.verify("--where", "regexp_matches(left.v, 'x')").exitCode())
                .isOne();
    }

    /** The hot key has over 10^8 pairs of groups, so it is joined alone; and the memory limit needs several partitions. */
    @Test
    void verifiesAWindowOverAHotKeyInLittleMemory(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables(
                        "SELECT if(i < 11000, 0, i)::INTEGER k, i * 3 AS t FROM range(2500000) t(i)",
                        "SELECT if(i < 10000, 0, i) k, i * 4 AS t FROM range(20000) t(i)");
        work.join("--on=k", "--how=full", "--where=left.t BETWEEN right.t AND right.t + 1")
                .succeeded();
        work.verify("--memory", "400MB").succeeded();
    }

    @Test
    void acceptsAndCatchesTheSameOnWorkers() throws Exception {
        assertThat(work.verify("--on-workers", "--master=local[3]")
                        .succeeded()
                        .get("rows")
                        .asLong())
                .isEqualTo(ROWS);
        rewrite("SELECT * REPLACE (if(id IN (1, 2) AND id = partner, 3 - partner, partner) AS partner) FROM result");
        assertThat(work.verify("--on-workers", "--master=local[3]").err()).contains("not the rows of DuckDB's join");
    }

    @Test
    void joinsAKeyFromSeveralFilesOnWorkers(@TempDir Path folder) throws Exception {
        String rows = "SELECT i % 7 AS k, i AS t FROM range(100) t(i)";
        work = new Workspace(folder).tables(rows, rows).write("left/2.parquet", rows);
        work.join("--on=k", "--how=full", "--where=left.t > right.t + 50").succeeded();
        work.verify("--on-workers", "--master=local[3]").succeeded();
    }

    /** The times span zero and many bins. The full and the right join pad the intervals' side, and so use no bins. */
    @ParameterizedTest
    @ValueSource(strings = {"left", "anti", "full", "right"})
    void binsATimeWindowOnWorkers(String how, @TempDir Path folder) throws Exception {
        String rows =
                "SELECT i %% 2 AS k, TIMESTAMP '1970-01-01' + to_seconds(nullif(i * %d - 400, 20)) AS t FROM range(99) t(i)";
        String window = "left.t BETWEEN right.t - INTERVAL 2 SECOND AND right.t + INTERVAL %d SECOND";
        work = new Workspace(folder).tables(rows.formatted(7), rows.formatted(10));
        work.join("--on=k", "--how=" + how, "--where=" + window.formatted(3)).succeeded();

        work.verify("--on-workers", "--master=local[3]").succeeded();
        assertThat(work.verify("--on-workers", "--master=local[3]", "--where=" + window.formatted(4))
                        .exitCode())
                .isOne();
    }

    /** On workers these get bins or, in the full join, bounds for the hot key. Wrong ones would lose pairs of the reference. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            left  | left.t - right.t BETWEEN INTERVAL 1 SECOND AND INTERVAL 30 SECONDS
            right | right.t - left.t BETWEEN -INTERVAL 1 MINUTE AND -INTERVAL 5 SECOND
            anti  | right.t <= left.t AND right.t - left.t > -INTERVAL 3 SECOND
            inner | abs(right.n - left.n) < 9
            full  | left.n - right.n >= -2 AND right.n - left.n >= -11
            left  | left.n - right.n BETWEEN 0 AND 3 OR left.n - right.n BETWEEN 50 AND 51
            """)
    void boundsADifferenceOnWorkers(String how, String window, @TempDir Path folder) throws Exception {
        String rows = """
            SELECT 0 AS k, TIMESTAMP '1970-01-01' + to_seconds(nullif(i * %1$d - 400, 20)) AS t, (2147483647 - i * %1$d)::INT AS n
            FROM range(10100) t(i)""";
        work = new Workspace(folder).tables(rows.formatted(7), rows.formatted(10));
        work.join("--on=k", "--how=" + how, "--where=" + window).succeeded();
        work.verify("--on-workers", "--master=local[3]").succeeded();
    }

    @Test
    void readsAPackedResultOnWorkers(@TempDir Path folder) throws Exception {
        String rows = "SELECT if(i < 20000, 0, i) AS k, i AS id FROM range(20100) t(i)";
        work = new Workspace(folder).tables(rows, rows);
        work.join("--on=k", "--packed").succeeded();
        work.verify("--on-workers", "--master=local[3]").succeeded();

        try (DirectoryStream<Path> chunks = Files.newDirectoryStream(work.out(), "_left-*.packed")) {
            Path chunk = chunks.iterator().next();
            work.write("altered", "SELECT * REPLACE (id + 1 AS id) FROM read_parquet('" + chunk + "')");
            Files.copy(work.path("altered"), chunk, StandardCopyOption.REPLACE_EXISTING);
        }
        assertThat(work.verify("--on-workers", "--master=local[3]").err()).contains("not the rows of DuckDB's join");
    }

    @Test
    void reusesAReferenceOnlyForTheSameJoinOfTheSameFiles(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).tables("SELECT 1 k, 2 v", "SELECT 1 k");
        work.join("--on=k", "--where=left.v > 1").succeeded();
        String references = "--references=" + work.path("references");
        assertThat(work.verify(references).succeeded().get("rows").asLong()).isOne();
        Path kept = work.path("references").toFile().listFiles()[0].toPath();
        work.verify(references).succeeded();
        assertThat(work.verify(references, "--where=left.v > 2").exitCode()).isOne();

        Files.writeString(kept, "7\n0\n0");
        assertThat(work.verify(references).json().get("expected_rows").asLong()).isEqualTo(7);
        work.write("right/2.parquet", "SELECT 1 k");
        assertThat(work.verify(references).json().get("expected_rows").asLong()).isEqualTo(2);
    }

    @Test
    void namesAFolderThatIsNotAResult() {
        Run.of("verify", committed.path("left")).failed(2, "MISSING_INPUT", "not a committed result");
    }

    private Run assertMismatch(String discrepancy) {
        Run run = work.verify();
        assertThat(run.exitCode()).as(run.err()).isOne();
        assertThat(run.json().get("status").asText()).isEqualTo("mismatch");
        assertThat(run.err()).contains(discrepancy);
        return run;
    }

    /** Replaces the result's rows but keeps its files' names, so that only the rows show the change. */
    private void rewrite(String query) throws Exception {
        String result = "WITH result AS (FROM '" + committed.out() + "/*.parquet') ";
        work.write("rows", result + query).write("none", result + query + " LIMIT 0");
        try (Stream<Path> entries = Files.list(work.out())) {
            List<Path> files =
                    entries.filter(file -> file.toString().endsWith(".parquet")).toList();
            for (Path file : files) {
                Files.copy(
                        work.path(file.equals(files.get(0)) ? "rows" : "none"),
                        file,
                        StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
