package io.evenjoin.cli.join;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.cli.Workspace;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.failure.JobFailures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** The table {@code left} is a link to {@code old}. Its file and that of {@code new} have one length and one time. */
class ChangedInputTest {
    private static final FileTime SOME_TIME = FileTime.fromMillis(1_000_000_000_000L);

    @AutoClose
    private static Session session;

    private Workspace work;

    enum Change {
        RENAMED_OVER,
        REWRITTEN_IN_PLACE,
        SHORTER,
        DELETED,
        FOLDER_SWAPPED,
        LINK_SWAPPED
    }

    enum Reader {
        OURS,
        SPARKS
    }

    @BeforeAll
    static void startSpark() {
        session = new Session(SparkSettings.defaultsFor("local[2]"));
    }

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .write("old/1.parquet", "SELECT i k, 'old' v FROM range(100) t(i)")
                .write("new/1.parquet", "SELECT i k, 'new' v FROM range(100) t(i)")
                .write("short/1.parquet", "SELECT 1::BIGINT k, 'new' v")
                .write("right/1.parquet", "SELECT i k FROM range(100) t(i)");
        Files.createSymbolicLink(work.path("left"), work.path("old"));
        Files.setLastModifiedTime(file("old"), SOME_TIME);
        Files.setLastModifiedTime(file("new"), SOME_TIME);
        assertThat(file("new")).hasSize(Files.size(file("old")));
    }

    static Stream<Arguments> changes() {
        return Stream.of(Reader.values())
                .flatMap(reader -> Stream.of(Change.values())
                        .flatMap(change -> Stream.of("profile", "route 1", "join 1")
                                .map(stage -> Arguments.of(reader, change, stage))));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void aChangeAtAnyStageCommitsNothing(Reader reader, Change change, String stage) throws IOException {
        assertChanged(prepare(reader), at(stage, change));
    }

    @ParameterizedTest
    @EnumSource
    void aChangeBeforeTheFootersAreReadCommitsNothing(Change change) throws IOException {
        JoinJob job = prepare(Reader.OURS);
        make(change);

        assertChanged(job, JoinProgress.NONE);
    }

    @ParameterizedTest
    @EnumSource
    void aFolderThatIsSwappedBackBeforeTheCommitIsNoticed(Reader reader) throws IOException {
        JoinProgress there = at("route 1", Change.FOLDER_SWAPPED);
        JoinProgress back = at("join 1", Change.FOLDER_SWAPPED);

        assertChanged(prepare(reader), (stage, done) -> List.of(there, back).forEach(each -> each.update(stage, done)));
    }

    /** A chmod looks the same as this change. */
    @ParameterizedTest
    @EnumSource
    void aChangeThatKeepsTheFileAndItsLengthStartsTheJobOver(Reader reader) throws Exception {
        prepare(reader).runToTheEnd(at("route 1", Change.REWRITTEN_IN_PLACE));

        assertThat(work.rows()).hasSize(100).allMatch(row -> row.toString().contains("new"));
    }

    @Test
    void aFileThatWasReplacedDoesNot() throws IOException {
        JoinJob job = prepare(Reader.OURS);

        assertThat(catchThrowable(() -> job.runToTheEnd(at("route 1", Change.RENAMED_OVER))))
                .hasMessageContaining("[INPUT_CHANGED]");
    }

    @Test
    void aFileThatCameAfterTheListingIsLeftOut() throws Exception {
        JoinOptions join = CommandLine.populateCommand(
                new JoinOptions(),
                work.path("left").toString(),
                work.path("right").toString(),
                "--on=k");
        InputTables inputs = InputTables.open(session.hadoop(), join);
        Files.copy(file("new"), work.path("old/2.parquet"));
        assertThat(inputs.query(session.spark()).joined().count()).isEqualTo(100);

        JoinJob job = prepare(Reader.OURS);
        Files.copy(file("new"), work.path("old/3.parquet"));
        job.run(JoinProgress.NONE);
        assertThat(work.rows()).hasSize(200);
    }

    @ParameterizedTest
    @EnumSource(names = {"RENAMED_OVER", "REWRITTEN_IN_PLACE", "FOLDER_SWAPPED", "LINK_SWAPPED"})
    void aRepeatOverAnotherVersionIsNotCalledCommitted(Change change) throws IOException {
        prepare(Reader.OURS).run(JoinProgress.NONE);
        assertThat(prepare(Reader.OURS).ifCommitted()).isPresent();

        make(change);

        assertThat(prepare(Reader.OURS).ifCommitted()).isEmpty();
    }

    private void assertChanged(JoinJob job, JoinProgress progress) {
        Throwable failure = catchThrowable(() -> job.run(progress));
        assertThat(failure).isNotNull();
        assertThat(JobFailures.of(failure).code()).as(failure.toString()).isEqualTo(ErrorCode.INPUT_CHANGED);
        assertThat(work.out()).doesNotExist();
    }

    /** Under this setting Spark's reader is used instead of ours. */
    private JoinJob prepare(Reader reader) throws IOException {
        session.spark().conf().set("spark.sql.parquet.int96TimestampConversion", reader == Reader.SPARKS);
        session.spark().conf().set("spark.sql.files.ignoreCorruptFiles", reader == Reader.SPARKS);
        return options().prepare(session);
    }

    private JobOptions options() {
        return CommandLine.populateCommand(
                new JobOptions(),
                work.path("left").toString(),
                work.path("right").toString(),
                "--on=k",
                "--out=" + work.out());
    }

    private JoinProgress at(String moment, Change change) {
        AtomicBoolean made = new AtomicBoolean();
        return (stage, done) -> {
            try {
                if (stage.equals(moment) && !made.getAndSet(true)) {
                    make(change);
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        };
    }

    private void make(Change change) throws IOException {
        switch (change) {
            case RENAMED_OVER -> Files.move(file("new"), file("old"), REPLACE_EXISTING);
            case REWRITTEN_IN_PLACE ->
                Files.setLastModifiedTime(Files.write(file("old"), Files.readAllBytes(file("new"))), SOME_TIME);
            case SHORTER -> Files.move(file("short"), file("old"), REPLACE_EXISTING);
            case DELETED -> Files.delete(file("old"));
            case FOLDER_SWAPPED -> {
                Files.move(work.path("old"), work.path("aside"));
                Files.move(work.path("new"), work.path("old"));
                Files.move(work.path("aside"), work.path("new"));
            }
            case LINK_SWAPPED -> {
                Files.delete(work.path("left"));
                Files.createSymbolicLink(work.path("left"), work.path("new"));
            }
        }
    }

    private Path file(String table) {
        return work.path(table + "/1.parquet");
    }
}
