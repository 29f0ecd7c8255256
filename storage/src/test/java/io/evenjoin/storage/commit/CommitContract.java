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
abstract class CommitContract extends ResumeContract {
    CommitFixture fixture;

    static void assertFails(ErrorCode code, String message, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        EvenJoinException.class, e -> assertThat(e.code()).isEqualTo(code))
                .hasMessageContaining(message);
    }

    @BeforeEach
    void createFixture() {
        fixture = newFixture();
    }

    @Test
    void commitsOnlyTheWinningAttemptsFiles() throws IOException {
        Committed committed = fixture.run("first", KEEP);

        assertThat(committed.alreadyThere()).isFalse();
        assertThat(fixture.read()).isEqualTo("first");
        assertThat(fixture.names()).containsExactly("out");
        assertThat(Manifest.read(fixture.hadoop(), fixture.out())).isEqualTo(committed.manifest());
    }

    @Test
    void keepsEveryByteHoweverItIsWritten() throws IOException {
        byte[] bytes = new byte[20 << 20];
        Random random = new Random(1);
        random.nextBytes(bytes);
        try (FolderCommit commit = fixture.begin("big", KEEP)) {
            var file = commit.staging().filesOf(FileKind.PLAIN, "a").create();
            try (OutputStream stream = file.stream()) {
                stream.write(bytes[0]);
                for (int done = 1, step; done < bytes.length; done += step) {
                    step = Math.min(bytes.length - done, random.nextInt(1 << random.nextInt(22)));
                    stream.write(bytes, done, step);
                }
            }
            commit.publish(List.of(new DataFile(file.name(), 1, bytes.length)), CommitFixture.report(1), step -> {});
            try (var in = fixture.files().open(new Path(fixture.out(), file.name()))) {
                assertThat(in.readAllBytes()).isEqualTo(bytes);
            }
        }
    }

    @Test
    void aRepeatSucceedsWithoutWork() {
        Manifest first = fixture.run("first", KEEP).manifest();

        assertThat(fixture.output().begin(CommitFixture.job("first"), KEEP)).isEqualTo(new Committed(first, true));
    }

    @Test
    void otherOptionsOrInputsAreAnotherJob() {
        fixture.run("first", KEEP);
        JobDescription job = CommitFixture.job("first");
        JobDescription changed =
                new JobDescription(job.left(), new InputDescription("clicks", 1, 1, "another digest"), job.options());

        assertFails(ErrorCode.OUTPUT_EXISTS, "other options", () -> fixture.run("second", KEEP));
        assertFails(ErrorCode.OUTPUT_EXISTS, "clicks", () -> fixture.output().begin(changed, KEEP));
    }

    @Test
    void aDamagedResultDoesNotCountAsCommitted() throws IOException {
        String file = fixture.run("first", KEEP).manifest().files().get(0).name();
        fixture.put("out/" + file, "cut");

        assertFails(ErrorCode.OUTPUT_EXISTS, "other files than its manifest", () -> fixture.run("first", KEEP));
        assertThat(fixture.run("first", OVERWRITE).alreadyThere()).isFalse();
        assertThat(fixture.read()).isEqualTo("first");
    }

    @Test
    void overwritesAnotherProgramsParquetFolderOnlyWhenAsked() throws IOException {
        fixture.put("out/part-0.snappy.parquet", "theirs");
        fixture.put("out/.part-0.snappy.parquet.crc", "");
        fixture.put("out/" + Manifest.FILE_NAME, "not ours");

        assertFails(ErrorCode.OUTPUT_EXISTS, "--overwrite", () -> fixture.run("first", KEEP));
        fixture.run("first", OVERWRITE);
        assertThat(fixture.read()).isEqualTo("first");
        assertThat(fixture.names()).containsExactly("out");
    }

    @ParameterizedTest
    @ValueSource(strings = {"out", "out/thesis.tex", "out/.profile", "out/table.parquet/a.parquet", "out/_logs/a"})
    void neverOverwritesAnythingElse(String file) throws IOException {
        fixture.put(file, "precious");

        assertFails(ErrorCode.OUTPUT_EXISTS, "/out ", () -> fixture.run("first", OVERWRITE));
        assertThat(fixture.text(file)).isEqualTo("precious");
        assertThat(fixture.names()).containsExactly("out");
    }

    @Test
    void refusesAnOutputThatOverlapsAnInput() {
        for (Path input : List.of(fixture.out(), fixture.root(), new Path(fixture.out(), "day=1/a.parquet"))) {
            assertFails(ErrorCode.BAD_OPTION, "overlaps", () -> fixture.output().requireNoOverlap(List.of(input)));
        }
        fixture.output().requireNoOverlap(List.of(new Path(fixture.root(), "outer"), new Path("s3a://bucket/")));
    }

    @Test
    void refusesAnOutputBelowAFile() throws IOException {
        fixture.put("file", "precious");
        CommitFixture below = new CommitFixture(fixture.hadoop(), new Path(fixture.root(), "file"));

        assertFails(ErrorCode.BAD_OPTION, "file/out", () -> below.run("first", KEEP));
    }

    @Test
    void commitsNothingUnlessRowsAndBytesReconcile() throws IOException {
        try (FolderCommit commit = fixture.begin("first", KEEP)) {
            DataFile file = fixture.write(commit, "a", "first");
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
        assertThat(fixture.names()).isEmpty();
    }

    @Test
    void aZombieAddsNothingDuringTheCommitOrAfterIt() throws IOException {
        FileSource zombie;
        OutputStream halfWritten;
        try (FolderCommit commit = fixture.begin("first", KEEP)) {
            zombie = commit.staging().filesOf(FileKind.PLAIN, "zombie");
            halfWritten = zombie.create().stream();
            List<DataFile> winners = List.of(fixture.write(commit, "a", "first"), fixture.write(commit, "b", "first"));
            commit.publish(winners, CommitFixture.report(2), step -> tryToWrite(() -> zombie.create().stream()));
        }
        tryToWrite(() -> halfWritten);

        assertThatIOException().isThrownBy(zombie::create);
        assertThat(fixture.read()).isEqualTo("first");
        assertThat(fixture.names()).containsExactly("out");
    }

    @ParameterizedTest
    @ValueSource(strings = {"STAGED", "CHECKED", "SET_ASIDE"})
    void aJobThatIsStoppedKeepsTheOldResult(CommitStep stop) throws IOException {
        fixture.run("old", KEEP);
        try (FolderCommit commit = fixture.begin("new", OVERWRITE)) {
            List<DataFile> files = List.of(fixture.write(commit, "a", "new"));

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
        assertThat(fixture.read()).isEqualTo("old");
        assertThat(fixture.names()).containsExactly("out");
    }

    @Test
    void anotherProcessKeepsItsStagingDirectoryUntilItDies() throws Exception {
        String java = ProcessHandle.current().info().command().orElseThrow();
        String classPath = System.getProperty("java.class.path");
        String sibling = new Path(fixture.root(), "last-night").toString();
        Process other = new ProcessBuilder(java, "-cp", classPath, IdleJob.class.getName(), sibling).start();
        try {
            String staging = other.inputReader(UTF_8).readLine();
            fixture.run("first", KEEP);
            assertThat(fixture.files().exists(new Path(fixture.root(), staging)))
                    .isTrue();
        } finally {
            other.destroyForcibly().waitFor();
        }
        fixture.run("first", KEEP);
        assertThat(fixture.names()).containsExactly("out");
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
