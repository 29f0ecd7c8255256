package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry leaves out the commands that Spark has committed in an earlier try. */
class RetriedCommandsTest {
    private static final String ROWS = " SELECT 1L AS v, 0 AS day FROM range(0, 100, 1, 1)";
    private static final String CREATE = "CREATE TABLE $t (v LONG, day INT) USING parquet PARTITIONED BY (day)";
    private static final String LATER_LOAD = "INSERT INTO $t VALUES (7, 0)";

    @AutoClose
    private static TestSessions sessions;

    private String table = newName();

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    /** The first try ends after each of its statements in turn. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE TABLE $t; INSERT INTO $t TABLE $t_in; TRUNCATE TABLE $t_in",
                "DROP TABLE $t; CREATE TABLE $t USING parquet AS TABLE $t_in; INSERT INTO $t VALUES (0, 1); TRUNCATE TABLE $t_in",
                "DROP TABLE $t; " + CREATE
                        + "; ALTER TABLE $t ADD PARTITION (day = 0); INSERT INTO $t TABLE $t_in; TRUNCATE TABLE $t_in",
                "DROP TABLE IF EXISTS $t_new; CREATE TABLE $t_new USING parquet AS TABLE $t_in; DROP TABLE $t;"
                        + " ALTER TABLE $t_new RENAME TO $t"
            })
    void aJobThatBeginsWithADeletionEndsAsIfItHadRunOnce(String text) {
        String[] job = text.split(";", -1);
        for (int done = 1; done <= job.length; done++) {
            table = newName();
            run("", CREATE, "CREATE TABLE $t_in USING parquet AS" + ROWS);
            run("monday", Arrays.copyOf(job, done));

            SparkSession retry = run("monday", job);

            assertThat(total()).as("after %d", done).isEqualTo(100);
            assertThat(retry.table(table + "_in").inputFiles()).hasSize(text.endsWith("TRUNCATE TABLE $t_in") ? 0 : 1);
            assertThat(retry.catalog().tableExists(table + "_new")).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE TABLE $t", "DROP TABLE $t", "ALTER TABLE $t DROP IF EXISTS PARTITION (day = 0)"})
    void aDeletionAsksBeforeItTakesALaterLoad(String deletion) {
        String[] job = {deletion, CREATE.replace("$t", "IF NOT EXISTS $t"), "INSERT INTO $t" + ROWS};
        run("", CREATE);
        run("monday", job);
        run("tuesday", LATER_LOAD);

        assertThatThrownBy(() -> run("monday", job)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        run("monday", "SET spark.evenjoin.ambiguousRerun=complete", job[0], job[1], job[2]);

        assertThat(total()).isEqualTo(107);
    }

    @Test
    void aScratchTableGoesThroughItsStatesAgain() {
        for (int i = 0; i < 2; i++) {
            SparkSession spark = run("monday");
            for (String column : new String[] {"price", "cost"}) {
                spark.sql("DROP TABLE IF EXISTS " + table);
                spark.sql("CREATE TABLE %s USING parquet AS SELECT 1 AS %s".formatted(table, column));

                assertThat(spark.table(table).select(column).count()).isOne();
            }
        }
    }

    @Test
    void aTableThatTheRetryHasFilledAgainIsEmptiedAgain() {
        run("", CREATE);
        run("monday", "INSERT INTO $t" + ROWS, "TRUNCATE TABLE $t");
        run("monday", "INSERT INTO $t" + ROWS);

        run("monday", "INSERT INTO $t" + ROWS, "TRUNCATE TABLE $t");

        assertThat(total()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"error", "overwrite"})
    void saveAsTableMayFollowADropThatWasLeftOut(String mode) {
        run("", "CREATE TABLE $t_in USING parquet AS" + ROWS);
        for (int i = 0; i < 2; i++) {
            SparkSession spark = run("monday", "DROP TABLE IF EXISTS $t");
            spark.table(table + "_in").write().mode(mode).saveAsTable(table);
            spark.sql("TRUNCATE TABLE " + table + "_in");
        }

        assertThat(total()).isEqualTo(100);
    }

    @Test
    void aSaveAsTableWhoseFolderIsGoneLeavesALaterRunsTable() throws IOException {
        Consumer<String> night = day -> run(day).sql(ROWS)
                .write()
                .mode("overwrite")
                .option("path", folder.resolve(day).toString())
                .saveAsTable(table);
        night.accept("monday");
        night.accept("tuesday");
        FileUtils.deleteDirectory(folder.resolve("monday").toFile());

        assertThatThrownBy(() -> night.accept("monday")).hasMessageContaining("[AMBIGUOUS_RERUN]");

        assertThat(run("").table(table).inputFiles()).isNotEmpty().allMatch(file -> file.contains("tuesday"));
    }

    @Test
    void anOverwriteThatSparkCommitsLeavesALaterLoadAndListsItsPartitionAgain() throws IOException {
        String[] job = {"ALTER TABLE $t DROP IF EXISTS PARTITION (day = 0)", "INSERT OVERWRITE $t" + ROWS};
        run("").sql(ROWS)
                .write()
                .options(TestSessions.SPARKS_COMMIT)
                .option("path", folder + "/t")
                .partitionBy("day")
                .saveAsTable(table);
        run("monday", job);
        run("", LATER_LOAD);

        run("monday", job);
        assertThatThrownBy(() -> run("monday", job[1] + " WHERE id > -1")).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(total()).isEqualTo(107);

        FileUtils.deleteDirectory(folder.resolve("t").toFile());
        run("monday", job);
        assertThat(total()).isEqualTo(100);
    }

    private SparkSession run(String id, String... statements) {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.RUN_ID.key(), id);
        for (String statement : statements) {
            spark.sql(statement.replace("$t", table));
        }
        return spark;
    }

    private long total() {
        return run("").sql("SELECT coalesce(sum(v), 0) FROM " + table).first().getLong(0);
    }

    private static String newName() {
        return "t" + UUID.randomUUID().toString().replace("-", "");
    }
}
