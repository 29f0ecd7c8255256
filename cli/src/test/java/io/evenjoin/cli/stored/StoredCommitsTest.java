package io.evenjoin.cli.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commits of Spark SQL in which earlier releases were killed. Each table first had the row -1 on the days 0 and 1. */
class StoredCommitsTest {
    private static final String ROWS = " SELECT v, v % 2 FROM l JOIN r USING (k)";
    private static final String CHOICE = "spark.evenjoin.ambiguousRerun";

    @AutoClose
    private final StoredFiles stored = Uncheck.get(StoredFiles::new);

    @AutoClose
    private SparkSession spark;

    @BeforeEach
    void start(@TempDir Path warehouse) throws IOException {
        SparkSession.Builder builder = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.warehouse.dir", warehouse.toString())
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.extensions", "io.evenjoin.spark.EvenJoinExtensions")
                .config("spark.evenjoin.mode", "always");
        StoredFiles.bucketSettings().stream()
                .map(line -> line.split("=", 2))
                .forEach(pair -> builder.config(pair[0], pair[1]));
        spark = builder.getOrCreate();
    }

    /** Unpacking has given the inputs other versions, so the rerun has to ask. */
    @EachRelease
    void anAppendIsCompleted(String release) throws Exception {
        open(release, "appended/table", 52);

        askedAndAnswered("INSERT INTO appended" + ROWS, "complete");

        assertThat(stored.totals("appended/table/day=*")).isEqualTo("102 4948");
        assertThat(stored.records("appended")).isEmpty();
    }

    @EachRelease
    void anOverwriteOfPartitionsIsRefusedToReadersAndThenRunAgain(String release) throws Exception {
        open(release, "partitions/table", 50);

        assertThatThrownBy(() -> spark.read()
                        .parquet(StoredFiles.ROOT + "/partitions/table")
                        .count())
                .hasMessageContaining("interrupted");
        runAgain("INSERT OVERWRITE partitions" + ROWS);

        assertThat(stored.totals("partitions/table/day=*")).isEqualTo("100 4950");
        assertThat(stored.records("partitions")).isEmpty();
    }

    /** Unpacking has given the inputs other versions, so the rerun has to ask. */
    @EachRelease
    void anOverwriteOfItsOwnInputIsAppliedOnce(String release) throws Exception {
        open(release, "own_input/table", 2);
        spark.sql("ALTER TABLE own_input ADD PARTITION (day = 0) PARTITION (day = 1)");

        askedAndAnswered("INSERT OVERWRITE own_input SELECT v - 1, day FROM own_input JOIN r ON day = k", "complete");

        assertThat(stored.select("count(*), min(v), max(v)", "own_input/table/day=*"))
                .isEqualTo("2 -2 -2");
        assertThat(stored.records("own_input")).isEmpty();
    }

    /** Version 0.2.0 had no such record. */
    @ParameterizedTest
    @ValueSource(strings = {"4dc6c761", "0.3.0", "0.4.0"})
    void aCatalogLearnsThePartitionsOfACommittedResult(String release) throws Exception {
        open(release, "uncatalogued/table", 100);
        // The record is for the table that was created at this second, as a metastore would still have it.
        File record = StoredFiles.ROOT
                .resolve("uncatalogued/table/_catalog_pending")
                .toFile()
                .listFiles()[0];
        long created = Long.parseLong(StringUtils.substringAfterLast(Files.readString(record.toPath()), '/'));
        FieldUtils.writeField(
                spark.sharedState().externalCatalog().getTable("default", "uncatalogued"),
                "createTime",
                created * 1000,
                true);

        assertThat(spark.table("uncatalogued").count()).isEqualTo(100);
        assertThat(stored.records("uncatalogued/table")).isEmpty();
    }

    @EachRelease
    void anAppendToAnObjectStoreIsReplaced(String release) throws Exception {
        open(release, "bucket/appended", 52);

        askedAndAnswered("INSERT INTO bucket_appended" + ROWS, "replace");

        assertThat(stored.totals("bucket/appended/day=*")).isEqualTo("102 4948");
        assertThat(stored.records("bucket/appended")).isEmpty();
    }

    @EachRelease
    void anOverwriteOnAnObjectStoreIsRunAgain(String release) throws Exception {
        open(release, "bucket/partitions", 52);

        String overwrite = "INSERT OVERWRITE bucket_partitions" + ROWS;
        if (release.equals(StoredFiles.VERSION_0_2)) {
            // That version left no record.
            spark.sql(overwrite);
        } else {
            runAgain(overwrite);
        }

        assertThat(stored.totals("bucket/partitions/day=*")).isEqualTo("100 4950");
        assertThat(stored.records("bucket/partitions")).isEmpty();
    }

    /** This pins the hashes by which a retry finds its record. */
    @EachReleaseSince03
    void aRunTakesEffectOnce(String release) throws Exception {
        open(release, "run_killed/table", 52);
        Path manifest = StoredFiles.ROOT.resolve("run_whole/table/_manifest.json");
        String ofFirstRun = Files.readString(manifest);
        spark.conf().set("spark.evenjoin.runId", "night");

        spark.sql("INSERT INTO run_done" + ROWS);
        spark.sql("INSERT INTO run_killed" + ROWS);
        spark.sql("INSERT OVERWRITE run_whole" + ROWS);

        assertThat(stored.totals("run_done/table/day=*")).isEqualTo("102 4948");
        assertThat(stored.totals("run_killed/table/day=*")).isEqualTo("102 4948");
        assertThat(manifest).hasContent(ofFirstRun);

        spark.conf().set("spark.evenjoin.runId", "next night");
        spark.sql("INSERT INTO run_done" + ROWS);

        assertThat(stored.totals("run_done/table/day=*")).isEqualTo("202 9898");
    }

    @Test
    void aWriteOf04StandsOnlyForItsPartition() throws Exception {
        open("0.4.0", "run_partition/table", 100);
        spark.conf().set("spark.evenjoin.runId", "night");

        for (int day = 0; day < 2; day++) {
            spark.sql("INSERT INTO run_partition PARTITION (day = " + day + ") SELECT v FROM l JOIN r USING (k)");
        }

        assertThat(stored.totals("run_partition/table/day=*")).isEqualTo("200 9900");
    }

    @Test
    void aReceiptOf04StandsForARecordThatWasLeftBehind() throws Exception {
        open("0.4.0", "run_done/table", 102);
        FileUtils.deleteDirectory(
                StoredFiles.ROOT.resolve("run_done/.table.evenjoin-runs").toFile());
        spark.conf().set("spark.evenjoin.runId", "night");

        spark.sql("INSERT INTO run_done" + ROWS);

        assertThat(stored.totals("run_done/table/day=*")).isEqualTo("102 4948");
    }

    @Test
    void aRunOf04WithSeveralWritesOrACommandAsksForThatVersion() throws Exception {
        open("0.4.0", "run_twice/table", 200);
        spark.conf().set("spark.evenjoin.runId", "night");

        assertThatThrownBy(() -> spark.sql("INSERT INTO run_twice" + ROWS))
                .hasMessageContainingAll("[AMBIGUOUS_RERUN]", "Finish that run");
        assertThatThrownBy(() ->
                        spark.table("l").write().mode("overwrite").parquet(StoredFiles.ROOT + "/run_command/table"))
                .hasMessageContainingAll("[AMBIGUOUS_RERUN]", "Finish that run");

        assertThat(stored.select("count(*)", "run_twice/table/day=*")).isEqualTo("200");
    }

    /** The first is another job's rewrite of the folder, and the second an overwrite that the run had made before its append. */
    @ParameterizedTest
    @ValueSource(strings = {"", "night"})
    @KnownBug("runs-of-0.3")
    void soItDoesAfterAnOverwriteWithoutAJoin(String ofOverwrite) throws Exception {
        open("0.3.0", "run_killed/table", 52);
        spark.sql("MSCK REPAIR TABLE run_done");
        spark.sql("CREATE TABLE copied USING parquet AS SELECT * FROM run_done"
                + (ofOverwrite.isEmpty() ? "" : " WHERE v < 0"));
        spark.conf().set("spark.evenjoin.runId", ofOverwrite);
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", ofOverwrite.isEmpty() ? "static" : "dynamic");

        Throwable unused = catchThrowable(() -> {
            spark.sql("INSERT OVERWRITE run_done TABLE copied");
            spark.conf().set("spark.evenjoin.runId", "night");
            spark.sql("INSERT INTO run_done" + ROWS);
        });

        assertThat(stored.totals("run_done/table/day=*")).isEqualTo("102 4948");
    }

    private void open(String release, String table, int rows) throws Exception {
        stored.unpack(release);
        assertThat(stored.select("count(*)", table + "/day=*"))
                .as("the rows that a plain reader finds")
                .isEqualTo("" + rows);
        Files.readAllLines(StoredFiles.SOURCES.resolve("tables.sql")).forEach(spark::sql);
    }

    /** No earlier version has recorded the digest that would prove it to be the same statement. */
    private void runAgain(String overwrite) {
        assertThatThrownBy(() -> spark.sql(overwrite)).hasMessageContainingAll(CHOICE, "keep");
        spark.conf().set(CHOICE, "keep");
        spark.sql(overwrite);
    }

    private void askedAndAnswered(String statement, String choice) {
        assertThatThrownBy(() -> spark.sql(statement)).hasMessageContainingAll(CHOICE, choice + ", to ");
        spark.conf().set(CHOICE, choice);
        spark.sql(statement);
    }
}
