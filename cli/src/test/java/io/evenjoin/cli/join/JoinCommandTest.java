package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Results are compared with rows written out by hand, and must also pass {@code verify}. */
class JoinCommandTest {
    private static final String LEFT = "FROM (VALUES (1, 'a'), (1, 'b'), (2, 'c'), (NULL, 'd')) t(k, v)";
    private static final String RIGHT = "FROM (VALUES (1, 'b'), (3, 'y'), (NULL, 'z')) t(k, w)";

    private Workspace work;

    @BeforeEach
    void createWorkspace(@TempDir Path folder) {
        work = new Workspace(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --how=inner | 1 a 1 b; 1 b 1 b
            --how=left  | 1 a 1 b; 1 b 1 b; 2 c null null; null d null null
            --how=right | 1 a 1 b; 1 b 1 b; null null 3 y; null null null z
            --how=outer | 1 a 1 b; 1 b 1 b; 2 c null null; null d null null; null null 3 y; null null null z
            --how=semi  | 1 a; 1 b
            --how=anti  | 2 c; null d
            --nulls-equal                              | 1 a 1 b; 1 b 1 b; null d null z
            --how=anti --nulls-equal                   | 2 c
            --how=left --where=left.v<right.w          | 1 a 1 b; 1 b null null; 2 c null null; null d null null
            --how=right --where=v="a" --select=w,v     | b a; y null; z null
            --how=full --indicator --select=v,w        | a b both; b b both; c null left_only; d null left_only; null y right_only; null z right_only
            --how=right --indicator --select=w         | b both; b both; y right_only; z right_only
            --select=right.*,left.v                    | 1 b a; 1 b b
            --how=anti --never-match=1 --nulls-equal   | 1 a; 1 b; 2 c
            """)
    void joins(String options, String rows) throws Exception {
        work.tables(LEFT, RIGHT).join(("--on=k " + options).split(" ", -1)).succeeded();
        assertResult(rows.split("; ", -1));
    }

    @Test
    void writesOnePartitionOfATable() throws Exception {
        work.tables(LEFT, RIGHT)
                .join("--on=k", "--partition=day=1", "--partition=at=9:00")
                .succeeded();
        work.join("--on=k", "--partition=day=2", "--partition=at=9:00").succeeded();
        work.join("--on=k", "--how=full", "--partition=day=1", "--partition=at=9:00", "--overwrite")
                .succeeded();

        Run.of("verify", work.path("out/day=1/at=9%3A00")).succeeded();
        Run read = Run.of(
                "sql",
                "--master=local[2]",
                "--table=t=" + work.out(),
                "SELECT concat_ws(' ', day, at, count(*)) FROM t GROUP BY day, at");
        assertThat(read.out()).contains("1 9:00 6", "2 9:00 2");
        work.join("--on=k", "--partition=V=1").failed(2, "BAD_OPTION", "'V'", "--select");
    }

    @ParameterizedTest
    @ValueSource(strings = {"out", "out/day=1"})
    void refusesAPartitionThatWouldHideTheFilesBesideIt(String folder) throws Exception {
        work.tables(LEFT, RIGHT).write(folder + "/flat.parquet", "SELECT -1 k");

        work.join("--on=k", "--partition=day=1", "--partition=site=a", "--overwrite")
                .failed(2, "OUTPUT_EXISTS", "flat.parquet");
    }

    /** DuckDB and Arrow escape a space, and Spark does not. */
    @Test
    void refusesAPartitionThatExistsUnderAnotherSpelling() throws Exception {
        work.tables(LEFT, RIGHT).write("out/day=1/site=New%20York/0.parquet", "SELECT -1 k");

        work.join("--on=k", "--partition=day=1", "--partition=site=New York", "--overwrite")
                .failed(2, "OUTPUT_EXISTS", "site=New%20York");
        work.join("--on=k", "--partition=day=2", "--partition=site=New York").succeeded();
    }

    @Test
    void refusesAPartitionThatExistsAsAnotherTextOfItsNumber() throws Exception {
        work.tables(LEFT, RIGHT).write("out/month=01/day=2/0.parquet", "SELECT -1 k");

        work.join("--on=k", "--partition=month=1", "--partition=day=2", "--overwrite")
                .failed(2, "OUTPUT_EXISTS", "month=01/day=2");
        work.join("--on=k", "--partition=month=01", "--partition=day=02", "--overwrite")
                .failed(2, "OUTPUT_EXISTS", "month=01/day=2");
        work.join("--on=k", "--partition=month=01", "--partition=day=2", "--overwrite")
                .succeeded();
    }

    @ParameterizedTest
    @CsvSource({"1.50, 1.5", "2027-1-5, 2027-01-05", "2027-01-05%2009%3A00%3A00.000000, 2027-01-05 9:00:00"})
    void refusesAPartitionThatExistsAsAnotherTextOfItsFractionOrTime(String stored, String given) throws Exception {
        work.tables(LEFT, RIGHT).write("out/p=" + stored + "/0.parquet", "SELECT -1 k");

        work.join("--on=k", "--partition=p=" + given, "--overwrite").failed(2, "OUTPUT_EXISTS", "p=" + stored);
    }

    @Test
    void aFilterOfPartitionsMayCallWhatOnlyTheOptimizerComputes() throws Exception {
        work.write("left/day=2027-01-04/c=de/1.parquet", "SELECT 1 k")
                .write("left/day=2027-01-05/c=de/1.parquet", "SELECT 1 k")
                .write("left/day=2027-01-05/c=us/1.parquet", "SELECT 1 k")
                .write("right/1.parquet", "SELECT 1 k");

        work.join("--on=k", "--select=c", "--left-filter=day = to_date('2027-01-05') AND c ILIKE 'DE'")
                .succeeded();

        assertThat(work.rows()).containsExactly("de");
    }

    /** They also escape each byte of a letter outside ASCII, and Spark reads each as a letter. */
    @Test
    @EnabledIfSystemProperty(named = "sun.jnu.encoding", matches = "UTF-8")
    void refusesAPartitionThatExistsEscapedAsUtf8() throws Exception {
        work.tables(LEFT, RIGHT).write("out/site=M%C3%BCnchen/0.parquet", "SELECT -1 k");

        work.join("--on=k", "--partition=site=München", "--overwrite").failed(2, "OUTPUT_EXISTS", "site=M%C3%BCnchen");
        work.join("--on=k", "--partition=site=Münster").succeeded();
        work.join("--on=k", "--partition=site=Münster", "--overwrite").succeeded();
    }

    @Test
    void hasItsPhasesInTheSummary() throws Exception {
        JsonNode summary =
                work.tables(LEFT, RIGHT).join("--on", "k", "--how", "full").succeeded();

        assertThat(summary.get("phases").findValuesAsText("name"))
                .startsWith("start")
                .contains("route 1")
                .endsWith("commit");
        List<Double> times = new ArrayList<>();
        for (JsonNode phase : summary.get("phases")) {
            List.of("start", "half", "ninety", "last")
                    .forEach(time -> times.add(phase.get(time).asDouble()));
        }
        assertThat(times).startsWith(0.0).isSorted();
        for (JsonNode shares : summary.findValues("shares")) {
            assertThat(shares.fieldNames()).toIterable().containsExactly("computing", "sending", "disk", "waiting");
        }
        assertThat(summary.get("phases").findValues("read")).anyMatch(bytes -> bytes.asLong() > 0);
    }

    @Test
    void endsWithASummary() throws Exception {
        Run run = work.tables(LEFT, RIGHT).join("--on", "k", "--how", "full");

        JsonNode summary = run.succeeded();
        assertThat(summary.fieldNames())
                .toIterable()
                .contains("status", "rows", "seconds", "load_ratio", "byte_load_ratio", "warnings", "workers", "keys");
        assertThat(summary.get("load_ratio_by_time").asDouble()).isEqualTo(1);
        assertThat(summary.at("/workers/0/available_seconds").asDouble())
                .isStrictlyBetween(0.0, summary.get("seconds").asDouble());
        assertThat(summary.get("core_seconds").fieldNames())
                .toIterable()
                .containsExactly("computing", "fetching", "writing", "idle");
        assertThat(summary.get("status").asText()).isEqualTo("committed");
        assertThat(summary.get("rows").asLong()).isEqualTo(6);
        assertThat(summary.findValues("rows_out").stream()
                        .mapToLong(JsonNode::asLong)
                        .sum())
                .isEqualTo(6);
        assertThat(run.err()).contains("%  commit", "Committed 6 rows").doesNotContain("WARN", "INFO", "\033");
    }

    @Test
    void repeatsWithoutWorkAndOverwritesOnlyIfTold() throws Exception {
        JsonNode first = work.tables(LEFT, RIGHT).join("--on", "k").succeeded();
        JsonNode again = work.join("--on", "k").succeeded();
        assertThat(again.get("already_committed").asBoolean()).isTrue();
        assertThat(again.get("job_id")).isEqualTo(first.get("job_id"));

        work.join("--on", "k", "--how", "anti")
                .failed(2, "OUTPUT_EXISTS", work.out().toString(), "--overwrite");
        assertResult("1 a 1 b", "1 b 1 b");

        work.join("--on", "k", "--how", "anti", "--overwrite").succeeded();
        assertResult("2 c", "null d");
    }

    @Test
    void aRunIdKeepsItsResultWhateverTheInputsHoldNow() throws Exception {
        JsonNode first = work.tables(LEFT, RIGHT)
                .join("--on=k", "--overwrite", "--run-id=monday")
                .succeeded();
        work.verify().succeeded();
        work.tables("SELECT 1 k", "SELECT 1 k");

        assertThat(work.join("--on=k", "--overwrite", "--run-id=monday")
                        .succeeded()
                        .get("job_id"))
                .isEqualTo(first.get("job_id"));
        work.join("--on=k", "--overwrite", "--run-id=tuesday").succeeded();
        assertResult("1 1");
    }

    @Test
    @KnownBug("retry-without-inputs")
    void aRunIdKeepsItsResultWhenAnInputIsGone() throws Exception {
        work.tables(LEFT, RIGHT).join("--on=k", "--run-id=monday").succeeded();
        Files.move(work.path("left"), work.path("archived"));

        work.join("--on=k", "--run-id=monday").succeeded();
    }

    @Test
    void aRunIdDoesNotReplaceALaterResult() throws Exception {
        work.tables(LEFT, RIGHT)
                .join("--on=k", "--overwrite", "--run-id=monday")
                .succeeded();
        work.join("--on=k", "--how=anti", "--overwrite", "--run-id=tuesday").succeeded();

        work.join("--on=k", "--overwrite", "--run-id=monday").failed(2, "AMBIGUOUS_RERUN", "monday");

        assertResult("2 c", "null d");
    }

    @Test
    void aRunIdKeepsItsResultWhenALateFileChangesAnInferredType() throws Exception {
        Path input = Files.createDirectory(work.tables(LEFT, RIGHT).path("text"));
        Files.writeString(input.resolve("a.csv"), "k,cost\n1,10\n");
        Function<String, Run> join = option -> Run.of(
                "join",
                input,
                work.path("right"),
                "--out",
                work.out(),
                "--master=local[3]",
                "--on=k",
                "--run-id=monday",
                option);
        JsonNode first = join.apply("--overwrite").succeeded();
        Files.writeString(input.resolve("b.csv"), "k,cost\n1,30.5\n");

        assertThat(join.apply("--overwrite").succeeded().get("job_id")).isEqualTo(first.get("job_id"));
        join.apply("--left-option=nullValue=10").failed(2, "OUTPUT_EXISTS", "other options");
    }

    @Test
    void aRunIdDoesNotTakeAJoinOfOtherTablesForItsOwn() throws Exception {
        work.tables(LEFT, RIGHT).join("--on=k", "--run-id=monday").succeeded();

        Run.of(
                        "join",
                        work.path("right"),
                        work.path("left"),
                        "--out",
                        work.out(),
                        "--master=local[3]",
                        "--on=k",
                        "--run-id=monday")
                .failed(2, "OUTPUT_EXISTS", "other tables");
    }

    @Test
    void comparesCompositeKeysOfDifferentTypesAndKeepsTheTypes() throws Exception {
        work.tables(
                        "SELECT i::INTEGER a, (i / 2)::DECIMAL(9, 2) b, DATE '2027-01-04' c FROM range(3) t(i)",
                        "SELECT i::BIGINT x, 0.5::DOUBLE y, TIMESTAMP '2027-01-04' z FROM range(3) t(i)")
                .join("--left-on", "a,b,c", "--right-on", "x,y,z", "--select", "a,b,x,y")
                .succeeded();

        assertResult("1 0.50 1 0.5");
        assertThat(work.columns()).containsExactly("a INTEGER", "b DECIMAL(9,2)", "x BIGINT", "y DOUBLE");
    }

    @Test
    void keepsAndComparesNanoseconds() throws Exception {
        String table =
                "SELECT make_timestamp_ns(i % 2) k, make_timestamp_ns(i) t, TIME '10:00:01' clock FROM range(3) t(i)";
        work.tables(table, table)
                .join("--on=k", "--where=left.t < right.t", "--select=t_right,clock")
                .succeeded();

        assertResult("1970-01-01 00:00:00.000000002 10:00:01");
        assertThat(work.columns()).containsExactly("t_right TIMESTAMP_NS", "clock TIME");
    }

    @Test
    void takesNamesWithDotsSpacesAndCommas() throws Exception {
        work.tables("SELECT 1 \"user.id\", 2 \"a b\", 3 \"c,d\"", "SELECT 1 \"USER.ID\", 5 \"a b\"")
                .join("--on", "user.id", "--where", "left.`a b` < right.`a b`", "--select", "`c,d`,right.a b,user.id")
                .succeeded();

        assertResult("3 5 1");
        assertThat(work.columns()).containsExactly("c,d INTEGER", "a b_right INTEGER", "user.id INTEGER");
    }

    @Test
    void readsPartitionedFoldersWithEmptyFilesAndAddedColumns() throws Exception {
        work.write("left/month=01/site=a%2Fb/1.parquet", "SELECT 10 v")
                .write("left/month=02/site=__HIVE_DEFAULT_PARTITION__/1.parquet", "SELECT 20 v, 'new' added")
                .write("left/month=03/site=c/1.parquet", "SELECT 30 v LIMIT 0")
                .write("right/nested/deeper/[1].parquet", "FROM (VALUES (1), (2), (3)) t(month)");
        Files.createFile(work.path("left/month=03/site=c/no-bytes.parquet"));
        Files.createFile(work.path("left/_SUCCESS"));

        work.join("--on", "month").succeeded();
        assertResult("10 null 1 a/b 1", "20 new 2 null 2");
    }

    @Test
    void readsFolderNamesAsTheirWritersMeantThem() throws Exception {
        work.write("left/zip=007/home%20town=Z%C3%BCrich/1.parquet", "SELECT 1 v")
                .write("left/zip=7/home%20town=Bern/1.parquet", "SELECT 2 v")
                .write("right/zip=7/w=3.50/1.parquet", "SELECT '7' zip, 3.5::DOUBLE w");

        work.join("--on", "zip", "--how", "left").succeeded();
        assertResult("1 007 Zürich null null", "2 7 Bern 7 3.5");
    }

    @Test
    void joinsEmptyTables() throws Exception {
        work.tables(LEFT + " LIMIT 0", RIGHT + " LIMIT 0")
                .join("--on", "k", "--how", "full")
                .succeeded();

        assertResult();
        assertThat(work.columns()).containsExactly("k INTEGER", "v VARCHAR", "k_right INTEGER", "w VARCHAR");
    }

    @Test
    void joinsAFileWithItself() throws Exception {
        Path file = work.tables(LEFT, RIGHT).path("left/1.parquet");
        Run.of("join", file, file, "--on", "k", "--where", "left.v < right.v", "--out", work.out())
                .succeeded();
        assertResult("1 a 1 b");
    }

    @Test
    void neverMatchesAPlaceholderInTheKeysThatCanHoldIt() throws Exception {
        String table = "FROM (VALUES ('none', 1.0), ('a', 2.0), ('a', 3.0), ('', 4.0)) t(device, hour)";
        work.tables(table, table)
                .join(
                        "--on=device,hour",
                        "--how=semi",
                        "--never-match=none",
                        "--never-match=3",
                        "--never-match=1.99",
                        "--never-match",
                        "")
                .succeeded();
        assertResult("a 2.0");
    }

    @Test
    void validatesOnlyTheKeysThatCouldMatch() throws Exception {
        work.tables(LEFT, RIGHT + " UNION ALL SELECT NULL, 'again'");

        work.join("--on=k", "--validate=1:m").failed(2, "DUPLICATE_KEY", "the left table has 2 rows with k = 1");
        work.join("--on=k", "--validate=m:1", "--nulls-equal")
                .failed(2, "DUPLICATE_KEY", "right table has 2 rows with k = null");
        assertThat(work.out()).doesNotExist();

        work.join("--on=k", "--validate=m:1").succeeded();
        work.join("--on=k", "--validate=1:1", "--never-match=1", "--overwrite").succeeded();
    }

    @Test
    void explainsHotKeysAndWritesNothing() throws Exception {
        String table = "SELECT if(i % 2 = 0, 'unknown', i::VARCHAR) k FROM range(200000) t(i)";
        work.tables(table, table);

        Run run = Run.of(
                "explain", work.path("left"), work.path("right"), "--on=k", "--master=local[4]", "--out", work.out());

        assertThat(run.succeeded().at("/hot_keys/0/pairs").asLong()).isEqualTo(10_000_000_000L);
        assertThat(run.out()).containsPattern("unknown +100,000 +100,000 +10,000,000,000 +hot in both");
        assertThat(work.folder().toFile().list()).containsExactlyInAnyOrder("left", "right");
    }

    @Test
    void explainAcceptsEveryOptionOfJoin() {
        assertThat(optionsOf(new ExplainCommand())).containsAll(optionsOf(new JoinCommand()));
    }

    private static Set<String> optionsOf(Object command) {
        return new CommandLine(command).getCommandSpec().optionsMap().keySet();
    }

    private void assertResult(String... rows) throws Exception {
        assertThat(work.rows()).containsExactlyInAnyOrder(rows);
        assertThat(work.verify().succeeded().get("rows").asInt()).isEqualTo(rows.length);
    }
}
