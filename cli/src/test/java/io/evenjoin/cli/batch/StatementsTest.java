package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.spark.script.Checkpoint;
import io.evenjoin.spark.script.Footprint;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch's statements give what they would give one after another, and each takes effect once. */
class StatementsTest {
    private static final String TABLES = """
            CREATE TABLE l USING parquet LOCATION 'DIR/left';
            CREATE TABLE r USING parquet OPTIONS (path 'DIR/right');
            CREATE TABLE t (v BIGINT, w BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION 'DIR/t';
            """;

    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables(
                        "SELECT nullif(i % 100, 7) k, i v FROM range(1000) t(i)",
                        "SELECT i % 60 - 10 k, i w FROM range(120) t(i)");
    }

    @Test
    void insertsAndNewTablesShareOneJoin() throws Exception {
        String jobs = TABLES + """
                DIR/left DIR/right --on k --how full --out DIR/plain
                CREATE TABLE log (v BIGINT, note STRING) USING parquet OPTIONS (compression 'snappy');
                SET day = 5;
                INSERT OVERWRITE TABLE t PARTITION (day = ${day}) SELECT v, w FROM l LEFT JOIN r USING (k);
                INSERT OVERWRITE t PARTITION (day = 6) SELECT v + 1, w FROM l JOIN r ON l.k = r.k AND v > w;
                INSERT INTO log SELECT v, concat('w', w) FROM l JOIN r USING (k);
                WITH few AS (SELECT * FROM r WHERE w < 30) INSERT INTO TABLE log SELECT v, 'none' FROM l ANTI JOIN few USING (k);
                DROP TABLE IF EXISTS made;
                CREATE TABLE made USING parquet PARTITIONED BY (part) AS SELECT int(v % 3) part, v, w * 2 twice FROM l FULL JOIN r USING (k);
                """;
        JsonNode first = batch(jobs).succeeded();

        assertThat(all(first, "shared_with")).isEqualTo("5 0 5 5 5 5 0 5");
        assertThat(all(first, "out")).endsWith("log t/day=5 t/day=6 log log made made");
        assertRows("SELECT v, w, day FROM 'DIR/t/*/*.parquet'", """
                SELECT v, w, 5 FROM l LEFT JOIN r USING (k) UNION ALL SELECT v + 1, w, 6 FROM l JOIN r ON l.k = r.k AND v > w""");
        String log =
                "SELECT v, 'w' || w FROM l JOIN r USING (k) UNION ALL SELECT v, 'none' FROM l ANTI JOIN (FROM r WHERE w < 30) USING (k)";
        assertRows("FROM 'DIR/warehouse/log/*.parquet'", log);
        assertRows(
                "SELECT DISTINCT compression FROM parquet_metadata('DIR/warehouse/log/*.parquet')", "SELECT 'SNAPPY'");

        JsonNode second = batch(
                        jobs + "INSERT OVERWRITE DIRECTORY 'DIR/copy' USING parquet SELECT part, v, twice FROM made")
                .succeeded();
        assertThat(all(second, "already_committed")).isEqualTo("true true true true true true true true false");
        assertRows("FROM 'DIR/warehouse/log/*.parquet'", log);
        assertRows("FROM 'DIR/copy/*.parquet'", "SELECT v % 3, v, w * 2 FROM l FULL JOIN r USING (k)");
        Run.of("verify", work.path("warehouse/made")).failed(2, "BAD_OPTION", "written by Spark SQL");
    }

    @Test
    void aStatementWaitsForThoseThatChangeWhatItReadsOrReadWhatItChanges() throws Exception {
        String jobs = TABLES + """
                CREATE TEMPORARY VIEW latest AS SELECT v, w FROM t WHERE day = 1;
                INSERT INTO t SELECT v, w, 1 FROM l JOIN r USING (k);
                CREATE TABLE sums AS SELECT v, sum(w) w FROM latest GROUP BY v;
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT t.v, r.k FROM parquet.`DIR/t/day=*` t JOIN r USING (w);
                INSERT OVERWRITE t PARTITION (day = 1) SELECT v, -w FROM l JOIN sums USING (v);
                INSERT OVERWRITE t PARTITION (day = '01') SELECT v, 0 FROM l WHERE v IN (SELECT v FROM sums WHERE w > 100);
                CREATE OR REPLACE TEMPORARY VIEW latest AS SELECT k v, w FROM r;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT v, w FROM l JOIN latest USING (v);
                """;
        assertThat(batch(jobs, "--explain").out())
                .contains(
                        "Line 6 runs by itself: it is planned once line 5",
                        "Line 9 runs by itself: it is planned once line 8");
        assertThat(work.path("t")).doesNotExist();
        batch(jobs).succeeded();

        assertRows("FROM 'DIR/1/*.parquet'", "SELECT v, r.k FROM l JOIN r USING (k)");
        assertRows(
                "SELECT v, w FROM 'DIR/t/*/*.parquet'",
                "SELECT v, 0 FROM l JOIN r USING (k) GROUP BY v HAVING sum(w) > 100");
        assertRows("FROM 'DIR/2/*.parquet'", "SELECT v, w FROM l JOIN r ON v = r.k");
    }

    @Test
    void aStatementWaitsForAFolderThatItKnowsByAnotherName() throws Exception {
        work.write("t/day=0/old.parquet", "SELECT -1::BIGINT v, -1::BIGINT w");
        Files.createSymbolicLink(work.path("link"), work.path("t"));
        batch(TABLES + """
                INSERT INTO t SELECT v, w, 1 FROM l JOIN r USING (k);
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT count(*) n FROM parquet.`DIR/link`;
                """).succeeded();

        assertRows("FROM 'DIR/1/*.parquet'", "SELECT count(*) + 1 FROM l JOIN r USING (k)");
        Footprint reader = new Footprint(List.of("hdfs://name-node/t/day=1"), "hdfs://name-node/copy");
        assertThat(new Footprint(List.of(), "hdfs://name-node:8020/t").changesInputOf(reader))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"hdfs://lake/t, false", "s3a://lake/t, true"})
    void appendsToOneTableTakeTurnsOnlyOnAnObjectStore(String folder, boolean takeTurns) {
        Footprint append = new Footprint(List.of(), List.of("table:default.t", folder), Map.of(), true);
        assertThat(append.conflictsWith(append)).isEqualTo(takeTurns);
    }

    @Test
    void aFailureHoldsBackOnlyWhatWaitsForIt() throws Exception {
        String jobs = TABLES + """
                CREATE TABLE ratios AS SELECT v, v / (w - 30) ratio FROM l JOIN r USING (k);
                INSERT INTO t SELECT v, w, 1 FROM l JOIN r USING (k);
                INSERT INTO t SELECT count(*), 0, 2 FROM ratios;
                """;
        Run first = batch(jobs);
        assertThat(first.exitCode()).isEqualTo(2);
        assertThat(all(first.json().get("jobs"), "status")).isEqualTo("failed committed failed");
        assertThat(first.err()).contains("line 6: FAILED. It must come after line 4");
        assertThat(work.path("warehouse/ratios")).doesNotExist();

        work.write("right/more.parquet", "SELECT 1000::BIGINT k, 1::BIGINT w");
        assertThat(all(batch(jobs.replace("w - 30", "w + 30")).succeeded(), "already_committed"))
                .isEqualTo("false true false");
        assertRows(
                "SELECT v, w FROM 'DIR/t/*/*.parquet'",
                "SELECT v, w FROM l JOIN r USING (k) UNION ALL SELECT count(*), 0 FROM l JOIN r USING (k)");
    }

    @Test
    void anAppendThatStoppedHalfwayIsCompletedThoughItsInputHasChanged() throws Exception {
        String jobs = TABLES + """
                CREATE TEMPORARY VIEW inner_rows AS SELECT v, w, v % 3 FROM l JOIN r USING (k);
                INSERT INTO t SELECT * FROM inner_rows;
                """;
        // Readers skip an empty file, but no file can be moved into it.
        Path obstacle = Files.createFile(Files.createDirectories(work.path("t")).resolve("day=2"));
        assertThat(all(batch(jobs).json(), "error")).isEqualTo("COMMIT_UNKNOWN");
        assertThat(work.path("t/day=0")).isNotEmptyDirectory();

        Files.delete(obstacle);
        work.write("right/more.parquet", "SELECT 1::BIGINT k, -1::BIGINT w");
        batch(jobs).succeeded();
        batch(jobs).succeeded();
        assertRows("SELECT v, w FROM 'DIR/t/*/*.parquet'", "SELECT v, w FROM l JOIN r USING (k) WHERE w >= 0");

        PathUtils.deleteDirectory(work.path("checkpoint"));
        batch(jobs).succeeded();
        assertRows(
                "SELECT v, w FROM 'DIR/t/*/*.parquet'",
                "SELECT v, w FROM l JOIN r USING (k) WHERE w >= 0 UNION ALL SELECT v, w FROM l JOIN r USING (k)");
    }

    /** The driver has died between a new table's commit and its record, and then in the middle of an append. */
    @Test
    void anAppendOfSparksThatMayHaveHappenedIsNotRepeated() throws Exception {
        String create = TABLES + "CREATE TABLE made AS SELECT v, w FROM l JOIN r USING (k);\n";
        batch(create).succeeded();
        new Night(work).forgetWhatIsDone();

        String jobs =
                create + "INSERT INTO t SELECT count(*), 0, day FROM made, VALUES (1), (2) days(day) GROUP BY day;";
        Path obstacle = Files.createFile(Files.createDirectories(work.path("t")).resolve("day=2"));
        assertThat(all(batch(jobs).json().get("jobs"), "status")).isEqualTo("committed unknown");
        assertThat(work.path("t/day=1")).isNotEmptyDirectory();

        // A finished task of a dead job of Spark's must not be committed either.
        Files.delete(obstacle);
        work.write("t/_temporary/0/task_202701050000000_0001_m_000000/day=1/1.parquet", "SELECT -1::BIGINT v");
        batch(jobs).succeeded();
        batch(jobs).succeeded();
        assertRows(
                "SELECT v FROM 'DIR/t/*/*.parquet'",
                "SELECT count(*) FROM l JOIN r USING (k), range(2) t(i) GROUP BY i");
    }

    @Test
    void aSecondBatchWaitsForTheOneThatHasItsCheckpoint() throws Exception {
        String jobs = TABLES + "INSERT INTO t SELECT v, w, 1 FROM l JOIN r USING (k);";
        FutureTask<Run> second = new FutureTask<>(() -> batch(jobs));
        try (Checkpoint first = new Checkpoint(new Configuration(), located("DIR/checkpoint"))) {
            first.lock(message -> {});
            new Thread(second).start();

            assertThatThrownBy(() -> second.get(15, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            assertThat(work.path("t")).doesNotExist();
        }
        assertThat(second.get().err()).contains("Waiting for another batch");
        assertRows("SELECT v, w FROM 'DIR/t/*/*.parquet'", "SELECT v, w FROM l JOIN r USING (k)");
    }

    /** As if it had been paused during its joins, and another batch had found its lease expired. */
    @Test
    void aBatchThatHasLostItsCheckpointCommitsNothing() throws Exception {
        String lose = "bigint(reflect('" + Rival.class.getName() + "', 'takeOver', 'DIR/checkpoint', w))";
        String jobs = TABLES + """
                INSERT INTO t SELECT v, LOSE, 1 FROM l JOIN r USING (k);
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT v, LOSE FROM l JOIN r USING (k);
                """;
        Run first = batch(jobs.replace("LOSE", lose));

        assertThat(all(first.json().get("jobs"), "error")).isEqualTo("JOB_FAILED JOB_FAILED");
        assertThat(first.err()).contains("has taken over its checkpoint");
        assertThat(work.path("t")).isEmptyDirectory();
        assertThat(work.path("1")).doesNotExist();
    }

    public static final class Rival {
        private Rival() {}

        public static synchronized long takeOver(String checkpoint, long value) throws IOException {
            try (DirectoryStream<Path> locks = Files.newDirectoryStream(Path.of(checkpoint), ".*.lock")) {
                for (Path lock : locks) {
                    Files.delete(lock);
                }
            }
            return value;
        }
    }

    @Test
    void aStatementIsNotTakenForAnotherWithItsText() throws Exception {
        String load = """
                CREATE OR REPLACE TEMPORARY VIEW some AS SELECT * FROM l WHERE v < %d;
                INSERT INTO t SELECT v, w, ${day} FROM some JOIN r USING (k);
                """;
        String firstDay = TABLES + "SET day = 1;\n";
        batch(firstDay + load.formatted(10) + load.formatted(20)).succeeded();

        batch(firstDay + load.formatted(10)).failed(2, "BAD_OPTION", "Line 6: An earlier run");
        batch(firstDay + load.formatted(10) + load.formatted(30)).failed(2, "BAD_OPTION", "Line 8: An earlier run");
        String secondDay = TABLES + "SET day = 2;\n" + load.formatted(10);
        batch(secondDay).failed(2, "BAD_OPTION", "Line 6: An earlier run", "made twice");
        JsonNode bothDays = batch(
                        firstDay + load.formatted(10) + load.formatted(20) + "SET day = 2;\n" + load.formatted(10))
                .succeeded();
        assertThat(all(bothDays, "already_committed")).isEqualTo("true true false");
        assertThat(all(bothDays, "rows")).isEqualTo("18");
    }

    @Test
    void aNewTableReplacesNoOtherFilesInAnyRun() throws Exception {
        work.write("taken/1.parquet", "SELECT 1 v");
        String jobs =
                TABLES + "CREATE TABLE made USING parquet LOCATION 'DIR/taken' AS SELECT v FROM l JOIN r USING (k)";
        assertThat(List.of(batch(jobs).exitCode(), batch(jobs).exitCode())).doesNotContain(0);
        assertRows("FROM 'DIR/taken/*.parquet'", "SELECT 1");
    }

    @Test
    void leavesOtherFormatsAndOtherQueriesToSpark() throws Exception {
        batch(TABLES + """
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT count(*) n FROM l JOIN r USING (k);
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING csv SELECT v, w FROM l JOIN r USING (k);
                """).succeeded();

        assertRows("FROM 'DIR/1/*.parquet'", "SELECT count(*) FROM l JOIN r USING (k)");
        assertRows("FROM read_csv('DIR/2/*.csv', header = false)", "SELECT v, w FROM l JOIN r USING (k)");
    }

    @Test
    void aStatementHasTheSettingsBeforeIt() throws Exception {
        JsonNode result = batch(TABLES + """
                INSERT INTO t SELECT v, w, v % 2 FROM l JOIN r USING (k);
                SET spark.sql.sources.partitionOverwriteMode = dynamic;
                INSERT OVERWRITE t SELECT v, w, 1 FROM l JOIN r USING (k) WHERE v < 5;
                SET spark.sql.ansi.enabled = false;
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT v / (w - 30) FROM l JOIN r USING (k);
                """).succeeded();
        assertThat(all(result, "shared_with")).isEqualTo("0 0 0");
        assertRows(
                "SELECT v, w FROM 'DIR/t/*/*.parquet'",
                "SELECT v, w FROM l JOIN r USING (k) WHERE v % 2 = 0 UNION ALL SELECT v, w FROM l JOIN r USING (k) WHERE v < 5");
        // As text, since 0.0 and -0.0 would be sorted in any order.
        assertRows(
                "SELECT COLUMNS(*)::TEXT FROM 'DIR/1/*.parquet'",
                "SELECT (v / nullif(w - 30, 0))::TEXT FROM l JOIN r USING (k)");
    }

    @Test
    void namesEveryStatementThatItCannotRun() throws Exception {
        run(TABLES + """
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT nothing FROM l JOIN r USING (k);
                INSERT INTO t SELECT v, w, 1 FROM l JOIN r USING (k);
                INSERT OVERWRITE DIRECTORY 'DIR/left' USING parquet SELECT a.v FROM l a JOIN l b USING (k);
                ALTER TABLE t RENAME TO u;
                INSERT INTO other.catalog.t SELECT 1;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT * FROM l JOIN JOIN JOIN;
                INSERT OVERWRITE DIRECTORY 'DIR/3' USING parquet SELECT w FROM r;
                """)
                .failed(
                        2,
                        "BAD_OPTION",
                        "6 of 10",
                        "`nothing`",
                        "Line 5: It appends",
                        "Line 6: It appends, or changes what the batch reads",
                        "Line 7: It is of a kind",
                        "Line 8: Its target",
                        "Line 9: Syntax error");
        assertThat(work.path("3")).doesNotExist();
    }

    private void assertRows(String found, String expected) throws Exception {
        try (DuckDb duckDb = new DuckDb(work.folder())) {
            duckDb.execute(
                    located("CREATE VIEW l AS FROM 'DIR/left/*.parquet'; CREATE VIEW r AS FROM 'DIR/right/*.parquet'"));
            assertThat(duckDb.query("FROM (" + located(found) + ") ORDER BY ALL"))
                    .isNotEmpty()
                    .isEqualTo(duckDb.query("FROM (" + expected + ") ORDER BY ALL"));
        }
    }

    private static String all(JsonNode summary, String field) {
        return String.join(" ", summary.findValuesAsText(field));
    }

    private Run batch(String jobs, String... options) throws Exception {
        return run(
                jobs,
                Stream.concat(Stream.of(located("--checkpoint=DIR/checkpoint")), Stream.of(options))
                        .toArray(String[]::new));
    }

    private Run run(String jobs, String... options) throws Exception {
        Path file = Files.writeString(work.path("jobs.sql"), located(jobs));
        return Run.of(
                "batch",
                file,
                "--master=local[4]",
                located("--conf=spark.sql.warehouse.dir=DIR/warehouse"),
                List.of(options));
    }

    private String located(String text) {
        return text.replace("DIR/", work.folder() + "/");
    }
}
