package io.evenjoin.cli.stored;

import static io.evenjoin.cli.stored.StoredFiles.ROOT;
import static io.evenjoin.cli.stored.StoredFiles.VERSION_0_2;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The checkpoints of earlier releases. Each batch is in the file of its name, and has written to the folder of that name. */
class StoredCheckpointsTest {
    private static final String FINISHED_LOG = "250 11125";

    @AutoClose
    private final StoredFiles stored = Uncheck.get(StoredFiles::new);

    /** This pins the hashes of a line's text and of its meaning. */
    @EachRelease
    void aFinishedBatchIsSkipped(String release) throws Exception {
        stored.unpack(release);

        Run run = batch("finished", text -> text);

        assertThat(skipped(run)).hasSize(6).containsOnly("true");
        assertThat(stored.totals("finished/log/day=*")).isEqualTo(FINISHED_LOG);
        assertThat(run.err().contains("evenjoin 0.2.0 began this checkpoint")).isEqualTo(release.equals(VERSION_0_2));
    }

    /** The later lines need the table that the first has made, with its format, its options and its partitions. */
    @EachRelease
    void aBatchThatWasKilledInACommitIsFinished(String release) throws Exception {
        stored.unpack(release);

        assertThat(skipped(batch("interrupted", text -> text)))
                .containsExactly("true", "true", "true", "true", "false");
        assertThat(skipped(batch("interrupted", text -> text))).containsOnly("true");

        assertThat(stored.select("*", "interrupted/sums")).isEqualTo("102 4948 5000");
        assertThat(stored.totals("interrupted/log/day=*")).isEqualTo("102 4948");
        assertThat(stored.records("interrupted/log")).isEmpty();
    }

    @Test
    void itsRerunCompletesTheCommitEvenIfItsInputNowGivesNoRows() throws Exception {
        stored.unpack("0.3.0");
        try (Stream<Path> all = Files.walk(ROOT.resolve("interrupted/warehouse/made"))) {
            for (Path file :
                    all.filter(each -> each.toString().endsWith(".csv")).toList()) {
                Files.delete(file);
            }
        }

        batch("interrupted", text -> text).succeeded();

        assertThat(stored.totals("interrupted/log/day=*")).isEqualTo("102 4948");
    }

    @EachRelease
    void anAppendThatHadChangedNothingRunsAgain(String release) throws Exception {
        stored.unpack(release);

        batch("begun", text -> text).succeeded();

        assertThat(stored.totals("begun/log/day=*")).isEqualTo("102 4948");
    }

    @EachRelease
    void anAppendOfSparksThatWasKilledHalfwayIsNeverDoubled(String release) throws Exception {
        stored.unpack(release);

        Run run = batch("copying", text -> text);

        if (release.equals(VERSION_0_2)) {
            assertThat(run.exitCode()).isEqualTo(5);
            assertThat(run.out()).contains("evenjoin 0.2.0 began this statement");
            assertThat(stored.select("count(*)", "copying/log/day=*")).isEqualTo("52");
        } else {
            run.succeeded();
            assertThat(stored.totals("copying/log/day=*")).isEqualTo("102 4948");
        }
    }

    @EachRelease
    void anEditedBatchIsRefused(String release) throws Exception {
        stored.unpack(release);

        batch("finished", text -> text.replace("v < 50", "v < 60")).failed(2, "BAD_OPTION", "other views");
        batch("finished", text -> text.replace("A comment", "This")).failed(2, "BAD_OPTION", "the batch no longer has");

        assertThat(stored.totals("finished/log/day=*")).isEqualTo(FINISHED_LOG);
    }

    @EachRelease
    void aJoinLineIsSkippedIfTheReleaseRecordedIt(String release) throws Exception {
        stored.unpack(release);

        Run run = batch("mixed", text -> text);

        if (release.equals(VERSION_0_2)) {
            assertThat(run.exitCode()).isEqualTo(2);
            assertThat(run.out()).contains("did not record join lines", "take this line out");
            run = batch("mixed", text -> "# " + text);
        }
        assertThat(skipped(run)).containsOnly("true");
        assertThat(stored.totals("mixed/log")).isEqualTo("100 4950");
    }

    /** The result loses a row here, as it could by the bugs of that revision. */
    @Test
    @KnownBug(value = "K19", symptom = "99 4851")
    void aLineThatAnOlderRevisionHasDoneIsNotTakenOnTrust() throws Exception {
        stored.unpack("4dc6c761");
        new Workspace(ROOT)
                .write(
                        "finished/directory/part-00000-18-0-8018230a879afa17.parquet",
                        "SELECT v, w FROM '%1$s/left/*.parquet' JOIN '%1$s/right/*.parquet' USING (k) WHERE v < 99"
                                .formatted(ROOT));

        Run run = batch("finished", text -> text);

        assertThat(run.exitCode() == 0 ? stored.totals("finished/directory") : "refused")
                .isIn("100 4950", "refused");
    }

    @Test
    void aCheckpointIsWrittenAsTheLastReleaseWroteIt() throws Exception {
        stored.unpack("4dc6c761");
        Map<Path, String> ofRelease = linesIn(ROOT.resolve("finished/checkpoint"));
        FileUtils.deleteDirectory(ROOT.resolve("finished").toFile());

        batch("finished", text -> text).succeeded();

        assertThat(linesIn(ROOT.resolve("finished/checkpoint")))
                .hasSizeGreaterThan(20)
                .containsAllEntriesOf(ofRelease);
    }

    private static Run batch(String name, UnaryOperator<String> edit) throws IOException {
        String text = edit.apply(Files.readString(StoredFiles.SOURCES.resolve(name + ".sql")));
        return Run.of(
                "batch",
                Files.writeString(ROOT.resolve("night.sql"), text),
                "--master=local[2]",
                "--checkpoint=" + ROOT.resolve(name + "/checkpoint"),
                "--conf=spark.sql.warehouse.dir=" + ROOT.resolve(name + "/warehouse"));
    }

    private static List<String> skipped(Run run) {
        return run.succeeded().get("jobs").findValuesAsText("already_committed");
    }

    /** The folders and files that describe lines, with their contents. The others have random names. */
    private static Map<Path, String> linesIn(Path checkpoint) throws IOException {
        Map<Path, String> found = new TreeMap<>();
        try (Stream<Path> all = Files.walk(checkpoint)) {
            for (Path path : all.filter(each -> each.toString().matches(".*\\.(begun|done|overtaken)(/.*)?"))
                    .toList()) {
                found.put(path, Files.isDirectory(path) ? "" : Files.readString(path));
            }
        }
        return found;
    }
}
