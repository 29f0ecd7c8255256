package io.evenjoin.cli.batch;

import static io.evenjoin.cli.batch.Night.TABLES;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Each line of a batch means what it would in Spark, after all lines before it. */
class OrderTest {
    private static final String DAILY =
            "CREATE TABLE daily (id BIGINT, day STRING) USING parquet PARTITIONED BY (day) LOCATION 'DIR/daily';\n";

    private Night night;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        night = Night.in(folder);
    }

    @Test
    void aTableIsDeclaredAfterTheJoinLineThatWritesItsFolder() throws Exception {
        night.work().write("joined/old.parquet", "SELECT 1::BIGINT v");
        night.run("""
                DIR/left DIR/right --on k --select v,w --out DIR/joined --overwrite
                CREATE TABLE joined USING parquet LOCATION 'DIR/joined';
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT * FROM joined WHERE v = 13;
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("13 6");
    }

    @Test
    void aJoinLineMayReadAFolderOverWhichATableWasMade() throws Exception {
        night.run("DIR/left DIR/right --on k --out DIR/before\n" + TABLES + "DIR/left DIR/right --on k --out DIR/after")
                .succeeded();

        assertThat(night.rows("SELECT count(*) FROM 'DIR/after/*.parquet'")).isEqualTo("100");
    }

    @Test
    void aTemporaryViewHidesItsTableHoweverItIsNamed() throws Exception {
        night.run("""
                CREATE TABLE clicks USING parquet LOCATION 'DIR/left';
                SET spark.sql.caseSensitive=true;
                CREATE TEMPORARY VIEW clicks AS SELECT * FROM range(1);
                INSERT OVERWRITE DIRECTORY 'DIR/out/computed' USING parquet SELECT count(*) n FROM IDENTIFIER('cli' || 'cks');
                CREATE TEMPORARY VIEW Clicks AS SELECT * FROM range(2);
                INSERT OVERWRITE DIRECTORY 'DIR/out/case' USING parquet SELECT count(*) n FROM clicks;
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*/*.parquet'")).isEqualTo("1, 1");
    }

    @Test
    void aViewWhoseTableIsGoneFailsOnlyAComputedNameThatMeansIt() throws Exception {
        String failures = night.run("""
                CREATE TABLE clicks USING parquet LOCATION 'DIR/left';
                CREATE TABLE stage USING parquet LOCATION 'DIR/stage' AS SELECT 1 v;
                CREATE TEMPORARY VIEW clicks AS SELECT * FROM stage;
                DROP TABLE stage;
                INSERT OVERWRITE DIRECTORY 'DIR/table' USING parquet SELECT count(*) n FROM IDENTIFIER('default.' || 'clicks');
                INSERT OVERWRITE DIRECTORY 'DIR/view' USING parquet SELECT count(*) n FROM IDENTIFIER('cli' || 'cks');
                """).err();

        assertThat(failures).doesNotContain("line 5: FAILED").contains("line 6: FAILED", "can no longer be defined");
        assertThat(night.rows("SELECT count(*) FROM 'DIR/table/*.parquet'")).isEqualTo("1");
        assertThat(night.work().path("view")).doesNotExist();
    }

    /** The writer waits for a line of its own, so a reader that did not wait for it would run first. */
    @Test
    void aStatementWaitsForAFolderHoweverItReadsIt() throws Exception {
        night.work().write("x/day=1/1.parquet", "SELECT 1::BIGINT v").write("linked/1.parquet", "SELECT 1::BIGINT v");
        Files.createSymbolicLink(
                night.work().path("linked/2.parquet"), night.work().path("x/day=2"));
        String count = "(SELECT count(*) FROM parquet.`DIR/x`)";
        night.run("""
                CREATE TABLE days (v BIGINT) USING parquet LOCATION 'DIR/x/day=*';
                INSERT OVERWRITE DIRECTORY 'DIR/new' USING parquet SELECT id v FROM range(3);
                INSERT OVERWRITE DIRECTORY 'DIR/x/day=2' USING parquet SELECT id v FROM range(3) WHERE EXISTS (FROM new);
                INSERT OVERWRITE DIRECTORY 'DIR/out/pattern' USING parquet SELECT count(*) n FROM days;
                INSERT OVERWRITE DIRECTORY 'DIR/out/pipe' USING parquet FROM VALUES (0L) t(n) |> SET n = COUNT;
                INSERT OVERWRITE DIRECTORY 'DIR/out/window' USING parquet
                SELECT count(*) OVER w n FROM range(6) WINDOW w AS (PARTITION BY id < COUNT) ORDER BY id LIMIT 1;
                INSERT OVERWRITE DIRECTORY 'DIR/out/link' USING parquet
                SELECT count(*) n FROM parquet.`DIR/linked` WITH ('recursiveFileLookup' = 'true');
                """.replace("(FROM new)", "(SELECT 1 FROM parquet.`DIR/new`)").replace("COUNT", count))
                .succeeded();

        assertThat(night.rows("FROM 'DIR/out/*/*.parquet'")).isEqualTo("4, 4, 4, 4");
    }

    @Test
    void aPartitionThatExistsIsKeptIfTheStatementSaysSo() throws Exception {
        night.work().write("daily/day=1/1.parquet", "SELECT 1::BIGINT id");
        night.run(TABLES + DAILY + """
                INSERT INTO daily PARTITION (day = '2') SELECT 2;
                INSERT OVERWRITE daily PARTITION (day = '1') IF NOT EXISTS SELECT -1;
                INSERT OVERWRITE daily PARTITION (day = '2') IF NOT EXISTS SELECT v FROM l JOIN r USING (k);
                INSERT OVERWRITE daily PARTITION (day = '3') IF NOT EXISTS SELECT 3;
                """).succeeded();

        assertThat(night.rows("SELECT id FROM 'DIR/daily/*/*.parquet'")).isEqualTo("1, 2, 3");
    }

    @Test
    void anEmptyPartitionValueIsAnErrorAsInSpark() throws Exception {
        night.work().write("daily/day=__HIVE_DEFAULT_PARTITION__/1.parquet", "SELECT 1::BIGINT id");

        assertThat(night.run(DAILY + "INSERT OVERWRITE daily PARTITION (day = '') SELECT -1;")
                        .exitCode())
                .isEqualTo(2);
        assertThat(night.rows("SELECT id FROM 'DIR/daily/*/*.parquet'")).isEqualTo("1");
    }

    @Test
    void aTableHasThePartitionsInItsFolderAlsoAfterReset() throws Exception {
        night.work().write("daily/day=1/1.parquet", "SELECT 1::BIGINT id");
        night.run("RESET;\n" + DAILY + """
                INSERT OVERWRITE DIRECTORY 'DIR/daily/day=2' USING parquet SELECT 2L id;
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT id FROM daily;
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("1, 2");
    }

    @Test
    void aTableHasThePartitionsThatARepairPassesOver() throws Exception {
        for (String folder : new String[] {"day=1/hour=7", "day=1/hour=8", "day=2/hour=7"}) {
            night.work().write("nested/v1/" + folder + "/1.parquet", "SELECT 1::BIGINT id");
        }
        night.run("""
                CREATE TABLE a (id BIGINT, hour INT, day INT) USING parquet PARTITIONED BY (hour, day) LOCATION 'DIR/nested/v1';
                CREATE TABLE b USING parquet OPTIONS (basePath 'DIR/nested/v1') LOCATION 'DIR/nested/v1/day=1';
                CREATE TABLE c USING parquet LOCATION 'DIR/nested';
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet
                SELECT 'a' t, day, hour FROM a UNION ALL SELECT 'b', day, hour FROM b UNION ALL SELECT 'c', day, hour FROM c WHERE day = 2;
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("a 1 7, a 1 8, a 2 7, b 1 7, b 1 8, c 2 7");
    }

    @Test
    void aTableWithTwoFoldersForOnePartitionIsNotRead() throws Exception {
        night.work().write("daily/day=a b/1.parquet", "SELECT 1::BIGINT id");
        night.work().write("daily/day=a%20b/1.parquet", "SELECT 2::BIGINT id");

        night.run(DAILY + "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT id FROM daily;")
                .failed(2, "BAD_OPTION", "would lack some of its files", "day=a%20b");
    }

    @Test
    void norIsOneWhoseFilesAllLieOutsidePartitions() throws Exception {
        night.work().write("daily/1.parquet", "SELECT 1::BIGINT id");
        String read = "INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT v FROM %s;";

        night.run(DAILY + read.replace("v FROM", "id FROM").formatted("daily"))
                .failed(2, "BAD_OPTION", "would lack some of its files");
        night.run(TABLES + """
                CREATE TABLE joined USING parquet PARTITIONED BY (k) AS SELECT v, k FROM l JOIN r USING (k) WHERE v + w < 0;
                CREATE TABLE copied USING parquet PARTITIONED BY (k) AS SELECT v, k FROM l WHERE v < 0;
                """ + read.formatted("(FROM joined UNION ALL FROM copied)"))
                .succeeded();
    }

    @Test
    void anOverwriteIsRefusedAPartitionWhoseFolderItWouldLeave() throws Exception {
        night.work().write("t/day=01/hour=1/1.parquet", "SELECT 1::BIGINT id");
        String table =
                "CREATE TABLE t (id BIGINT, day %s, hour INT) USING parquet PARTITIONED BY (%s) LOCATION 'DIR/t';\n";
        String overwrite = "INSERT OVERWRITE t PARTITION (day = '01', hour = 1) SELECT 2;";

        night.run(table.formatted("INT", "day, hour") + overwrite)
                .failed(2, "BAD_OPTION", "spells that partition otherwise");
        night.run(table.formatted("STRING", "hour, day") + overwrite).failed(2, "BAD_OPTION", "exactly once");
        night.run(table.formatted("STRING", "day, hour") + overwrite).succeeded();
        assertThat(night.rows("SELECT id FROM 'DIR/t/*/*/*.parquet'")).isEqualTo("2");
    }

    @Test
    void soIsOneThatLearnsThePartitionFromItsRows() throws Exception {
        night.work().write("daily/day=01/1.parquet", "SELECT 1::BIGINT id");

        Run run = night.run(DAILY.replace("STRING", "INT") + """
                SET spark.sql.sources.partitionOverwriteMode = dynamic;
                INSERT OVERWRITE daily SELECT 2, 1;
                """);

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.out()).contains("OUTPUT_EXISTS", "day=01");
        assertThat(night.rows("SELECT id FROM 'DIR/daily/*/*.parquet'")).isEqualTo("1");
    }

    @Test
    @EnabledIfSystemProperty(named = "sun.jnu.encoding", matches = "UTF-8")
    void soIsOneWhosePartitionIsEscapedAsUtf8() throws Exception {
        night.work().write("daily/day=M%C3%A4rz/1.parquet", "SELECT 1::BIGINT id");
        String named = DAILY + "INSERT OVERWRITE daily PARTITION (day = '%s') SELECT 2;";
        String dynamic = DAILY + """
                SET spark.sql.sources.partitionOverwriteMode = dynamic;
                INSERT OVERWRITE daily SELECT 2, '%s';
                """;

        for (String lines : List.of(named, dynamic)) {
            assertThat(night.runWithoutCheckpoint(lines.formatted("März")).out())
                    .contains("OUTPUT_EXISTS", "day=M%C3%A4rz");
            night.runWithoutCheckpoint(lines.formatted("Jänner")).succeeded();
        }
        assertThat(night.rows("SELECT id FROM 'DIR/daily/*/*.parquet'")).isEqualTo("1, 2");
    }

    @Test
    void sparksWriterStoresNoPartitionValueAsAnother() throws Exception {
        Run run = night.run(DAILY.replace("STRING", "TIMESTAMP") + """
                SET spark.sql.session.timeZone = Europe/Berlin;
                INSERT INTO daily SELECT id, timestamp_seconds(1824946200 + id) FROM range(1);
                """);

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.out()).contains("BAD_QUERY", "would be read back as another");
    }

    @Test
    void joinsOfAPartitionedTableAreSharedAndNotRepeated() throws Exception {
        night.work().write("daily/day=1/1.parquet", "SELECT i id FROM range(5) t(i)");
        String lines = TABLES + DAILY + """
                INSERT OVERWRITE DIRECTORY 'DIR/1' USING parquet SELECT id, w FROM daily JOIN r ON id = k;
                INSERT OVERWRITE DIRECTORY 'DIR/2' USING parquet SELECT day, w FROM daily LEFT JOIN r ON id = k;
                """;
        assertThat(Night.all(night.runWithoutCheckpoint(lines), "shared_with")).isEqualTo("1 1");
        assertThat(Night.all(night.runWithoutCheckpoint(lines), "already_committed"))
                .isEqualTo("true true");
    }

    @Test
    void aSettingWithoutItsSemicolonIsAnError() throws Exception {
        night.run("""
                SET day = 5
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet SELECT 1 n;
                """).failed(2, "BAD_OPTION", "Line 1: A SET must end");
    }
}
