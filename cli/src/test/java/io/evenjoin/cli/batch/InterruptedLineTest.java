package io.evenjoin.cli.batch;

import static io.evenjoin.cli.batch.Night.all;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An append has stopped halfway, because a file had the name of its third partition. */
class InterruptedLineTest {
    private static final String TABLES =
            Night.TABLES + "CREATE TABLE t (v BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION 'DIR/t';\n";
    private static final String APPEND = "INSERT INTO t SELECT v, v % 3 FROM l JOIN r USING (k);\n";
    private static final String SUMS = "SELECT count(*), sum(v) FROM 'DIR/t/day=*/*.parquet'";

    private Night night;

    @BeforeEach
    void interrupt(@TempDir Path folder) throws Exception {
        night = Night.in(folder);
        Path obstacle =
                Files.createFile(Files.createDirectories(night.work().path("t")).resolve("day=2"));
        assertThat(all(night.run(TABLES + APPEND), "error")).isEqualTo("COMMIT_UNKNOWN");
        Files.delete(obstacle);
    }

    /** Completing would be wrong if it were another statement, so that choice is not taken. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunWithAnotherCheckpointOrTextAsksWhatToDo(boolean isEdited) throws Exception {
        String arrived = night.rows(SUMS);
        String lines = TABLES + (isEdited ? APPEND.replace("SELECT", "SELECT /* tonight */") : APPEND);
        String checkpoint = "--checkpoint=file:DIR/" + (isEdited ? "checkpoint" : "another");
        String choice = "--conf=spark.evenjoin.ambiguousRerun=";

        assertThat(all(
                        night.runWithoutCheckpoint(lines, checkpoint, choice + (isEdited ? "complete" : "fail")),
                        "error"))
                .isEqualTo("AMBIGUOUS_RERUN");
        assertThat(night.rows(SUMS)).isEqualTo(arrived);
        night.runWithoutCheckpoint(lines, checkpoint, choice + "replace").succeeded();

        assertThat(night.rows(SUMS)).isEqualTo("100 4950");
    }

    @ParameterizedTest
    @ValueSource(strings = {"l EXCEPT ALL SELECT v, day FROM t", "l WHERE v NOT IN (SELECT v FROM parquet.`DIR/t`)"})
    void aLineThatRepairsTheTableMayReadItsPart(String missing) throws Exception {
        String lines = TABLES + "INSERT INTO t SELECT v, int(v % 3) FROM " + missing + ";\n";

        night.runWithoutCheckpoint(lines, "--checkpoint=file:DIR/another", "--conf=spark.evenjoin.ambiguousRerun=keep")
                .succeeded();

        assertThat(night.rows(SUMS)).isEqualTo("100 4950");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t/day=*", "t/*/*.parquet"})
    void aLineThatWritesElsewhereMayNot(String path) throws Exception {
        String line = "INSERT OVERWRITE DIRECTORY 'DIR/copy' USING parquet SELECT v FROM parquet.`DIR/%s`;";

        assertThat(night.runWithoutCheckpoint(line.formatted(path)).err()).contains("Only a part of a write is there");

        assertThat(night.work().path("copy")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t WHERE v <= (SELECT max(v) FROM t)"})
    void theRerunOfALineMayReadItsOwnTable(String source) throws Exception {
        night.run(TABLES + APPEND).succeeded();
        String lines = TABLES + APPEND + "INSERT INTO t SELECT v, day + 1 FROM " + source + ";\n";
        Path obstacle = Files.createFile(night.work().path("t/day=3"));
        assertThat(all(night.run(lines), "error")).contains("COMMIT_UNKNOWN");
        Files.delete(obstacle);

        night.run(lines).succeeded();

        assertThat(night.rows(SUMS)).isEqualTo("200 9900");
    }

    @Test
    void aLineThatDiedAfterItsMarkDoesNotBlockTheNextNight() throws Exception {
        Path manifest = staged("_manifest.json");
        Path moves = staged("moves.json");
        List<String> contents = List.of(Files.readString(manifest), Files.readString(moves));
        night.run(TABLES + APPEND).succeeded();
        Files.createDirectories(manifest.getParent());
        Files.writeString(manifest, contents.get(0));
        Files.writeString(moves, contents.get(1));

        night.run(TABLES + APPEND).succeeded();
        night.runWithoutCheckpoint(TABLES + APPEND, "--checkpoint=file:DIR/next")
                .succeeded();

        assertThat(night.rows(SUMS)).isEqualTo("200 9900");
    }

    @Test
    void anOlderRevisionsAppendOfWhatItsTableLacksIsCompleted() throws Exception {
        String lines = TABLES + APPEND.replace(";", " ANTI JOIN t USING (v);");
        String checkpoint = "--checkpoint=file:DIR/next";
        PathUtils.cleanDirectory(night.work().path("t"));
        Path obstacle = Files.createFile(night.work().path("t/day=2"));
        assertThat(all(night.runWithoutCheckpoint(lines, checkpoint), "error")).isEqualTo("COMMIT_UNKNOWN");
        Files.delete(obstacle);
        Path manifest = staged("_manifest.json");
        Files.writeString(manifest, Files.readString(manifest).replaceFirst("(\"revision\" : )\\d+", "$12"));

        night.runWithoutCheckpoint(lines, checkpoint).succeeded();

        assertThat(night.rows(SUMS)).isEqualTo("100 4950");
    }

    @Test
    void aRunIdIsNotIgnored() throws Exception {
        night.run(TABLES + APPEND, "--conf=spark.evenjoin.runId=monday").failed(2, "BAD_OPTION", "--checkpoint");
    }

    @Test
    void aCheckpointWithoutItsEmptyFoldersIsRefused() throws Exception {
        night.run(TABLES + APPEND).succeeded();
        night.forgetWhatIsDone();
        PathUtils.deleteDirectory(night.work().path("checkpoint/first-run"));

        night.run(TABLES + APPEND).failed(2, "BAD_OPTION", "empty folders");
    }

    private Path staged(String name) throws Exception {
        try (Stream<Path> all = Files.walk(night.work().path("t"))) {
            return all.filter(path -> path.endsWith(name)).findAny().orElseThrow();
        }
    }

    @Test
    void anotherLineOfItsBatchLeavesItToItsRerun() throws Exception {
        night.run(TABLES + "INSERT INTO t SELECT 50, 7;\n" + APPEND, "--jobs=1").succeeded();

        assertThat(night.rows(SUMS)).isEqualTo("101 5000");
    }
}
