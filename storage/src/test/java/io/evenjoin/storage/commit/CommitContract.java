package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.IfExists.KEEP;
import static io.evenjoin.storage.commit.IfExists.OVERWRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of the commit, on every file system that it supports. {@link CommitFaultContract} adds the faults. */
abstract class CommitContract extends PartitionContract {
    CommitFixture site;

    static void assertFails(ErrorCode code, String message, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        EvenJoinException.class, e -> assertThat(e.code()).isEqualTo(code))
                .hasMessageContaining(message);
    }

    @BeforeEach
    void makeSite() {
        site = newSite();
    }

    @Test
    void commitsTheWinnersAloneAndLeavesNothingElse() throws IOException {
        Committed committed = site.run("first", KEEP);

        assertThat(committed.alreadyThere()).isFalse();
        assertThat(site.read()).isEqualTo("first");
        assertThat(site.names()).containsExactly("out");
        assertThat(Manifest.read(site.hadoop(), site.out())).isEqualTo(committed.manifest());
    }

    @Test
    void keepsEveryByteHoweverItIsWritten() throws IOException {
        byte[] bytes = new byte[20 << 20];
        Random random = new Random(1);
        random.nextBytes(bytes);
        try (FolderCommit commit = site.begin("big", KEEP)) {
            var file = commit.staging().filesOf("a").create();
            try (OutputStream stream = file.stream()) {
                stream.write(bytes[0]);
                for (int done = 1, step; done < bytes.length; done += step) {
                    step = Math.min(bytes.length - done, random.nextInt(1 << random.nextInt(22)));
                    stream.write(bytes, done, step);
                }
            }
            commit.publish(List.of(new DataFile(file.name(), 1, bytes.length)), CommitFixture.report(1), step -> {});
            try (var in = site.files().open(new Path(site.out(), file.name()))) {
                assertThat(in.readAllBytes()).isEqualTo(bytes);
            }
        }
    }

    @Test
    void aRepeatSucceedsWithoutWork() {
        Manifest first = site.run("first", KEEP).manifest();

        assertThat(site.destination().begin(CommitFixture.job("first"), KEEP)).isEqualTo(new Committed(first, true));
    }

    @Test
    void otherOptionsOrInputsAreNoRepeat() {
        site.run("first", KEEP);
        JobDescription job = CommitFixture.job("first");
        JobDescription changed =
                new JobDescription(job.left(), new InputDescription("clicks", 1, 1, "another digest"), job.options());

        assertFails(ErrorCode.OUTPUT_EXISTS, "other options", () -> site.run("second", KEEP));
        assertFails(ErrorCode.OUTPUT_EXISTS, "clicks", () -> site.destination().begin(changed, KEEP));
    }

    @Test
    void aDamagedResultIsNoRepeat() throws IOException {
        String file = site.run("first", KEEP).manifest().files().get(0).name();
        site.put("out/" + file, "cut");

        assertFails(ErrorCode.OUTPUT_EXISTS, "other files than its manifest", () -> site.run("first", KEEP));
        assertThat(site.run("first", OVERWRITE).alreadyThere()).isFalse();
        assertThat(site.read()).isEqualTo("first");
    }

    @Test
    void overwritesAnotherProgramsParquetFolderOnlyWhenAsked() throws IOException {
        site.put("out/part-0.snappy.parquet", "theirs");
        site.put("out/.part-0.snappy.parquet.crc", "");
        site.put("out/" + Manifest.FILE_NAME, "not ours");

        assertFails(ErrorCode.OUTPUT_EXISTS, "--overwrite", () -> site.run("first", KEEP));
        site.run("first", OVERWRITE);
        assertThat(site.read()).isEqualTo("first");
        assertThat(site.names()).containsExactly("out");
    }

    @ParameterizedTest
    @ValueSource(strings = {"out", "out/thesis.tex", "out/.profile", "out/table.parquet/a.parquet", "out/_logs/a"})
    void neverOverwritesAnythingElse(String file) throws IOException {
        site.put(file, "precious");

        assertFails(ErrorCode.OUTPUT_EXISTS, "/out ", () -> site.run("first", OVERWRITE));
        assertThat(site.text(file)).isEqualTo("precious");
        assertThat(site.names()).containsExactly("out");
    }

    @Test
    void refusesAnOutputThatOverlapsAnInput() {
        for (Path input : List.of(site.out(), site.root(), new Path(site.out(), "day=1/a.parquet"))) {
            assertFails(
                    ErrorCode.BAD_OPTION, "overlaps", () -> site.destination().requireNoOverlap(List.of(input)));
        }
        site.destination().requireNoOverlap(List.of(new Path(site.root(), "outer"), new Path("s3a://bucket/")));
    }

    @Test
    void refusesAnOutputBelowAFile() throws IOException {
        site.put("file", "precious");
        CommitFixture below = new CommitFixture(site.hadoop(), new Path(site.root(), "file"));

        assertFails(ErrorCode.BAD_OPTION, "file/out", () -> below.run("first", KEEP));
    }

    @Test
    void commitsNothingUnlessRowsAndBytesReconcile() throws IOException {
        try (FolderCommit commit = site.begin("first", KEEP)) {
            DataFile file = site.write(commit, "a", "first");
            DataFile longer = new DataFile(file.name(), 1, file.bytes() + 1);

            assertFails(
                    ErrorCode.COUNTS_DISAGREE,
                    "2 rows",
                    () -> commit.publish(List.of(file), CommitFixture.report(2), s -> {}));
            assertFails(
                    ErrorCode.COUNTS_DISAGREE,
                    "sizes",
                    () -> commit.publish(List.of(longer), CommitFixture.report(1), s -> {}));
        }
        assertThat(site.names()).isEmpty();
    }

    @Test
    void aZombieAddsNothingDuringTheCommitOrAfterIt() throws IOException {
        FileSource zombie;
        OutputStream halfWritten;
        try (FolderCommit commit = site.begin("first", KEEP)) {
            zombie = commit.staging().filesOf("zombie");
            halfWritten = zombie.create().stream();
            List<DataFile> winners = List.of(site.write(commit, "a", "first"), site.write(commit, "b", "first"));
            commit.publish(winners, CommitFixture.report(2), step -> tryToWrite(() -> zombie.create().stream()));
        }
        tryToWrite(() -> halfWritten);

        assertThatIOException().isThrownBy(zombie::create);
        assertThat(site.read()).isEqualTo("first");
        assertThat(site.names()).containsExactly("out");
    }

    @ParameterizedTest
    @ValueSource(strings = {"STAGED", "CHECKED", "SET_ASIDE"})
    void aJobThatIsStoppedKeepsTheOldResult(CommitStep stop) throws IOException {
        site.run("old", KEEP);
        try (FolderCommit commit = site.begin("new", OVERWRITE)) {
            List<DataFile> files = List.of(site.write(commit, "a", "new"));

            assertFails(
                    ErrorCode.INTERRUPTED,
                    "Stop",
                    () -> commit.publish(files, CommitFixture.report(1), step -> {
                        if (step == stop) {
                            Thread.currentThread().interrupt();
                            throw new EvenJoinException(ErrorCode.INTERRUPTED, "Stop.", "");
                        }
                    }));
        }
        assertThat(Thread.interrupted()).isTrue();
        assertThat(site.read()).isEqualTo("old");
        assertThat(site.names()).containsExactly("out");
    }

    @Test
    void anotherProcessesStagingIsRemovedWhenItDiesAndNoSooner() throws Exception {
        String java = ProcessHandle.current().info().command().orElseThrow();
        String classPath = System.getProperty("java.class.path");
        String sibling = new Path(site.root(), "last-night").toString();
        Process other = new ProcessBuilder(java, "-cp", classPath, IdleJob.class.getName(), sibling).start();
        try {
            String staging = other.inputReader(UTF_8).readLine();
            site.run("first", KEEP);
            assertThat(site.files().exists(new Path(site.root(), staging))).isTrue();
        } finally {
            other.destroyForcibly().waitFor();
        }
        site.run("first", KEEP);
        assertThat(site.names()).containsExactly("out");
    }

    private static void tryToWrite(Callable<OutputStream> file) {
        try (OutputStream stream = file.call()) {
            stream.write(1);
        } catch (Exception shutOut) {
            // Whether a zombie notices is of no concern.
        }
    }

    static final class IdleJob {
        public static void main(String[] arguments) throws IOException {
            BeginResult job = FolderOutput.of(new Configuration(), arguments[0]).begin(CommitFixture.job("idle"), KEEP);
            System.out.println(((FolderCommit) job).staging().folder());
            System.in.read();
        }
    }
}
