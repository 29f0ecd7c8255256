package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.apache.spark.sql.functions.max;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark's operators stand between a large join and our write. */
class WholeStatementsTest {
    private static final String FROM = " FROM l LEFT JOIN r ON l.k = r.k";
    private static final String GROUPS = "SELECT l.k, count(*) n, sum(b) s" + FROM + " GROUP BY 1";
    private static TestSessions sessions;

    private SparkSession spark;
    private Path out;

    @BeforeAll
    static void start(@TempDir Path folder) {
        sessions = new TestSessions(folder);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @BeforeEach
    void open(@TempDir Path folder) {
        spark = sessions.newSession();
        spark.conf().set(Setting.WHOLE_STATEMENTS.key(), true);
        out = folder.resolve("out");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                GROUPS,
                "SELECT day, count(DISTINCT a) x, count(DISTINCT b) y" + FROM + " GROUP BY day",
                "SELECT a, b, rank() OVER (PARTITION BY a ORDER BY b) n" + FROM,
                "SELECT a, explode(array(b, a)) x" + FROM,
                "SELECT a, b" + FROM + " UNION ALL SELECT b, k FROM r",
                "SELECT a, b" + FROM + " ORDER BY b DESC, a LIMIT 7",
                "SELECT a, count(*) n" + FROM + " WHERE a + b < 0 GROUP BY a"
            })
    void commitsSparksRows(String query) {
        spark.sql(query).write().parquet(out.toString());

        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(sorted(spark.read().parquet(out.toString()))).isEqualTo(sessions.sparksRows(query));
    }

    /** A batch of one row that starts with a null looks like padding, and a task's eleventh file must follow its tenth. */
    @ParameterizedTest
    @ValueSource(strings = {"", " OFFSET 100"})
    void filesInTheOrderOfTheirNamesHaveTheQuerysOrder(String offset) {
        spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
        spark.conf().set(Setting.BATCH_ROWS.key(), 1);
        String query = "SELECT b, a" + FROM + " WHERE a % 10 > 0 ORDER BY a DESC, b" + offset;

        spark.sql(query).write().option("maxRecordsPerFile", 64).parquet(out.toString());

        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(rowsByFile("b, a").values().stream().flatMap(List::stream).toList())
                .isEqualTo(spark.sql(query).collectAsList());
    }

    /** With little memory, the rows of most folders wait in several records of a spill file. */
    @Test
    void eachPartitionsFileKeepsItsOrder() {
        spark.conf().set(Setting.TASK_MEMORY_BYTES.key(), 100_000);
        String query = "SELECT a, b, a % 41 p" + FROM + " DISTRIBUTE BY p SORT BY p, a DESC";

        spark.sql(query).write().partitionBy("p").parquet(out.toString());

        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(rowsByFile("-a").values())
                .hasSize(41)
                .allSatisfy(rows -> assertThat(rows).map(row -> row.getLong(0)).isSorted());
    }

    @ParameterizedTest
    @ValueSource(strings = {"COALESCE(1)", "REPARTITION(5, a)", "REPARTITION(day)", "REBALANCE(day)"})
    void filesHaveTheRowsOfSparks(String hint) {
        String query = "SELECT /*+ %s */ a, b, day%s".formatted(hint, FROM);
        spark.conf().set(Setting.MERGE_FILES.key(), true);
        List<List<List<String>>> layouts = new ArrayList<>();
        for (String mode : List.of("never", "auto")) {
            spark.conf().set(Setting.MODE.key(), mode);
            spark.sql(query).write().mode("overwrite").parquet(out.toString());
            layouts.add(rowsByFile("a, b").values().stream()
                    .map(rows -> rows.stream().map(Row::toString).sorted().toList())
                    .toList());
        }

        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(layouts.get(1)).isEqualTo(layouts.get(0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            COALESCE(1)               |     | 1 | overwrite
            COALESCE(3)               |     | 3 | append
            REPARTITION(1)            | day | 3 | overwrite
            COALESCE(2)               | day | 6 | overwrite
            REPARTITION(7, day)       | day | 3 | append
            REPARTITION_BY_RANGE(day) | day | 3 | overwrite
            REBALANCE(day)            | day | 3 | overwrite
            REBALANCE                 |     | 1 | overwrite
            """)
    void aNumberOfFilesNeedsNoShuffle(String hint, String byColumn, int files, String mode) {
        spark.conf().set(Setting.MERGE_FILES.key(), true);
        String query = "SELECT /*+ %s */ a, b, text, array(b) c, day%s".formatted(hint, FROM);
        String table = table(
                "a bigint, b bigint, text string, c array<bigint>, day bigint",
                byColumn == null ? "" : "PARTITIONED BY (day)");
        String statement = "INSERT %s %s %s".formatted(mode.equals("append") ? "INTO" : "OVERWRITE", table, query);

        assertThat(explain(spark, statement)).contains("EvenJoinWrite ").doesNotContain("Exchange", "Coalesce");
        spark.sql(statement);

        assertThat(spark.table(table).inputFiles()).hasSize(files);
        // A reader finds the row groups of a split by their offsets.
        spark.conf().set("spark.sql.files.maxPartitionBytes", 8000);
        assertThat(sorted(spark.table(table))).isEqualTo(sessions.sparksRows(query));
    }

    /** A shuffle keeps the order of each task's rows, so these values depend on who has run the join. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, b, rand(42) x FROM (%s)",
                "SELECT a, b FROM (%s) TABLESAMPLE (50 PERCENT) REPEATABLE (1)"
            })
    void aQueryRepeatsTheValuesThatAWriteDrawsAfterAShuffle(String draw) {
        String query = draw.formatted("SELECT /*+ REPARTITION(2) */ a, b FROM l FULL JOIN r ON a = b");

        spark.sql(query).write().parquet(out.toString());

        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(sorted(spark.read().parquet(out.toString()))).isEqualTo(sorted(spark.sql(query)));
    }

    @Test
    void allFilesOfATaskButItsLastHaveTheMostRowsAllowed() {
        spark.sql("SELECT /*+ REPARTITION(1) */ a, b FROM l FULL JOIN r ON a = b")
                .write()
                .option("maxRecordsPerFile", 300)
                .parquet(out.toString());

        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(rowsByFile("a").values()).map(List::size).containsExactly(300, 300, 300, 300, 300, 300, 200);
    }

    @Test
    void nullsAndEmptyTextsShareTheFileOfTheirFolder() {
        spark.sql("SELECT a, if(a % 2 = 0, '', NULL) p" + FROM + " ORDER BY a")
                .write()
                .partitionBy("p")
                .parquet(out.toString());

        assertThat(out.resolve("_manifest.json")).exists();
        assertThat(rowsByFile("a").keySet()).as("of one coalesced task").hasSize(1);
    }

    @Test
    void aSubqueryOfSeveralRowsThrowsSparksError() {
        assertThatThrownBy(() -> spark.sql("SELECT n, (SELECT b FROM r) b FROM (%s)".formatted(GROUPS))
                        .write()
                        .parquet(out.toString()))
                .hasMessageContaining("SCALAR_SUBQUERY_TOO_MANY_ROWS")
                .hasMessageNotContaining("JOB_FAILED");
    }

    @Test
    void aRequiredCommitDoesNotChangeTheModesThatWriteNothing() {
        spark.conf().set(Setting.ON_WRITE_FALLBACK.key(), "fail");
        spark.range(3).write().parquet(out.toString());

        spark.sql(GROUPS).write().mode("ignore").parquet(out.toString());
        assertThatThrownBy(() -> spark.sql(GROUPS).write().parquet(out.toString()))
                .hasMessageContaining("PATH_ALREADY_EXISTS");

        assertThat(spark.read().parquet(out.toString()).count()).isEqualTo(3);
    }

    @Test
    void aRequiredCommitLeavesTheOldTableOrTheNew() {
        spark.conf().set(Setting.ON_WRITE_FALLBACK.key(), "fail");
        String table = table("id bigint", "");

        Throwable refusal = catchThrowable(
                () -> spark.sql(GROUPS).write().mode("overwrite").format("json").saveAsTable(table));

        assertThat(spark.table(table).columns()).hasSize(refusal == null ? 3 : 1);
    }

    @Test
    void aFailedOverwriteKeepsTheOldRowsAndThrowsSparksError() {
        spark.range(3).write().parquet(out.toString());
        String query = "SELECT if(n > 0, raise_error('on purpose'), n) x FROM (%s)".formatted(GROUPS);

        assertThatThrownBy(() -> spark.sql(query).write().mode("overwrite").parquet(out.toString()))
                .hasMessageContaining("on purpose")
                .satisfies(failure -> assertThat(failure.getClass().getName()).doesNotStartWith("io.evenjoin"));

        assertThat(spark.read().parquet(out.toString()).count()).isEqualTo(3);
    }

    @Test
    void aTableGetsItsPartitionsAndAdaptiveExecutionRunsUnderTheWrite() {
        String query = "SELECT a, count(b) n, day" + FROM + " GROUP BY a, day";
        String table = table("a bigint, n bigint, day bigint", "PARTITIONED BY (day)");

        assertThat(explain(spark, "INSERT OVERWRITE " + table + " " + query))
                .containsSubsequence("EvenJoinWriteRows", "AdaptiveSparkPlan");
        spark.sql("INSERT OVERWRITE " + table + " " + query);

        assertThat(sorted(spark.table(table))).isEqualTo(sessions.sparksRows(query));
        assertThat(spark.table(table).inputFiles()).as("of one coalesced task").hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " SORT BY 1"})
    void everyLargeJoinIsOursAndALookupStaysABroadcast(String after) {
        spark.conf().set(Setting.MIN_PAIRS.key(), Long.MAX_VALUE);
        String bucketed = table("b bigint, k bigint", "CLUSTERED BY (b) INTO 2 BUCKETS");
        spark.sql("INSERT INTO " + bucketed + " SELECT * FROM r");
        String query =
                "SELECT a, r.k + s.k + id x FROM l LEFT JOIN %s s ON a = s.b LEFT JOIN r ON a + 1 = r.b JOIN range(3) ON day = id%s"
                        .formatted(bucketed, after);
        String table = table("a bigint, x bigint", "");

        String plan = explain(spark, "INSERT INTO " + table + " " + query);
        spark.sql("INSERT INTO " + table + " " + query);

        assertThat(Pattern.compile("EvenJoin LEFT").matcher(plan).results())
                .as(plan)
                .hasSize(2);
        assertThat(plan).contains("EvenJoinWrite", "BroadcastHashJoin");
        assertThat(sorted(spark.table(table))).isEqualTo(sessions.sparksRows(query));
    }

    /** The lower join runs in a stage before the write, where a rerun with other rows would fail the statement. */
    @ParameterizedTest
    @CsvSource({"l, 2", "(SELECT * FROM l WHERE rand() < 0.5) l, 1"})
    void aJoinInAnEarlierStageIsOursOnlyIfItRepeats(String side, int joins) {
        spark.conf().set(Setting.MIN_PAIRS.key(), Long.MAX_VALUE);
        String query =
                "SELECT a, n FROM l FULL JOIN (SELECT max(b) b, count(a) n FROM %s FULL JOIN r ON a = b GROUP BY text) ON a = b";

        String plan = explain(spark, "INSERT INTO " + table("a bigint, n bigint", "") + " " + query.formatted(side));

        assertThat(Pattern.compile("EvenJoin FULL").matcher(plan).results())
                .as(plan)
                .hasSize(joins);
    }

    @Test
    void anEvenJoinThatIsGroupedByItsKeyStaysSparksUnderOurWrite() {
        String query = "SELECT a, max(text || b) FROM l JOIN r ON a = b GROUP BY a";

        assertThat(explain(spark, "INSERT INTO " + table("a bigint, x string", "") + " " + query))
                .contains("EvenJoinWriteRows", "SortMergeJoin");
    }

    @Test
    void aSmallJoinHasOurWriterOnlyIfOurCommitIsRequired() {
        spark.conf().set(Setting.MIN_PAIRS.key(), Long.MAX_VALUE);
        spark.conf().set(Setting.MIN_JOIN_BYTES.key(), 1 << 30);

        spark.sql(GROUPS).write().parquet(out.toString());
        assertThat(out.resolve("_manifest.json")).doesNotExist();

        spark.conf().set(Setting.ON_WRITE_FALLBACK.key(), "fail");
        spark.sql(GROUPS).write().mode("overwrite").parquet(out.toString());
        assertThat(out.resolve("_manifest.json")).exists();
    }

    @Test
    void aRequiredCommitRefusesOtherWritesBeforeTheyDeleteAnything() throws IOException {
        spark.conf().set(Setting.ON_WRITE_FALLBACK.key(), "fail");
        Path old = Files.writeString(Files.createDirectories(out).resolve("old"), "rows");

        assertThatThrownBy(() -> spark.sql(GROUPS)
                        .write()
                        .mode("overwrite")
                        .options(TestSessions.SPARKS_COMMIT)
                        .parquet(out.toString()))
                .hasMessageContainingAll("UNSUPPORTED_WRITE", "not atomic", "summaries");
        assertThatThrownBy(() -> spark.sql(GROUPS)
                        .observe("seen", max("n"))
                        .write()
                        .mode("overwrite")
                        .parquet(Files.createSymbolicLink(out.resolveSibling("link"), out)
                                .toString()))
                .hasMessageContainingAll("UNSUPPORTED_WRITE", "CollectMetrics", "symbolic link");

        assertThat(old).exists();
        spark.range(3).write().mode("overwrite").csv(out.toString());
    }

    private String table(String columns, String layout) {
        String name = "t" + UUID.randomUUID().toString().replace("-", "");
        spark.sql("CREATE TABLE %s (%s) USING parquet %s".formatted(name, columns, layout));
        return name;
    }

    /** In the order of the files' names, each with its rows in their order. */
    private Map<String, List<Row>> rowsByFile(String columns) {
        Map<String, List<Row>> files = new TreeMap<>();
        spark.read()
                .parquet(out.toString())
                .selectExpr("input_file_name()", "struct(%s)".formatted(columns))
                .collectAsList()
                .forEach(row -> files.computeIfAbsent(row.getString(0), any -> new ArrayList<>())
                        .add(row.getStruct(1)));
        return files;
    }
}
