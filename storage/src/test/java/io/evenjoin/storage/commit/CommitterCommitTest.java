package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commits through Hadoop's own committer, to a store that stops answering at each of its changes in turn. */
class CommitterCommitTest {
    private static final List<String> OLD = List.of("day=1 old", "day=2 old");
    private static final List<String> NEW = List.of("day=2 new", "day=3 new", "day=3 newer");
    static final AtomicInteger CHANGES_LEFT = new AtomicInteger();

    @TempDir
    private java.nio.file.Path scratch;

    private java.nio.file.Path out;

    public static final class Bucket extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("bucket:///");
        }

        @Override
        public boolean rename(Path from, Path to) throws IOException {
            change();
            return super.rename(from, to);
        }

        @Override
        public boolean delete(Path path, boolean recursive) throws IOException {
            change();
            return super.delete(path, recursive);
        }

        @Override
        protected OutputStream createOutputStreamWithMode(Path file, boolean append, FsPermission permission)
                throws IOException {
            change();
            return super.createOutputStreamWithMode(file, append, permission);
        }

        /** Without Hadoop's native library, each call would start a process. */
        @Override
        public void setPermission(Path path, FsPermission permission) {}

        private static void change() throws IOException {
            if (CHANGES_LEFT.getAndDecrement() <= 0) {
                throw new IOException("Connection refused");
            }
        }
    }

    @Test
    void anOverwriteKeepsTheOldFilesUntilAllTheNewAreThere() throws IOException {
        Statement statement =
                new Statement(files -> List.of("day=2", "day=3"), folders -> Optional.empty(), Optional.empty());

        underEachFault(statement, List.of("day=1 old", "day=2 new", "day=3 new", "day=3 newer"));
    }

    @Test
    void anAppendThatIsRunAgainUnlessCompleteAddsItsRowsOnce() throws IOException {
        underEachFault(
                appending("same"),
                Stream.concat(OLD.stream(), NEW.stream()).sorted().toList());
    }

    @Test
    void anotherAppendLeavesTheRowsOfAnInterruptedOne() throws IOException {
        for (int changes = 0; failsAfter(changes, appending("one")) != null; changes++) {
            List<String> expected = new ArrayList<>(visible());
            expected.add("day=4 other");

            Statement other = appending("other");
            RerunPolicy ofAnotherRun =
                    new RerunPolicy(RerunPolicy.Choice.FAIL, true, text -> true, folders -> false, () -> false);
            commit(
                    new Statement(other.replaced(), other.digest(), other.catalog(), ofAnotherRun),
                    List.of("day=4 other"));

            assertThat(visible()).isEqualTo(expected);
        }
    }

    /** A rerun that reads the folder asks only if it finds the record. */
    @Test
    void anOverwriteThatFailsAfterItsLastDeletionKeepsItsRecord() throws IOException {
        Statement overwrite = new Statement(files -> List.of(""), folders -> Optional.empty(), Optional.of(files -> {
            throw new IllegalStateException("The catalog is down");
        }));

        assertThat(failsAfter(Integer.MAX_VALUE, overwrite)).hasMessageContaining("[COMMIT_UNKNOWN]");

        assertThat(out.toFile().list()).anyMatch(name -> name.startsWith(CommitterOverwrite.RECORD));
    }

    @Test
    void aRerunAfterACompactionAsks() throws IOException {
        int changes = 0;
        while (failsAfter(changes, appending("same")) != null && visible().size() < OLD.size() + NEW.size()) {
            changes++;
        }
        try (Stream<java.nio.file.Path> all = Files.walk(out, 2)) {
            for (java.nio.file.Path file :
                    all.filter(path -> path.toString().endsWith(".parquet")).toList()) {
                Files.setLastModifiedTime(
                        Files.move(file, file.resolveSibling(UUID.randomUUID() + ".parquet")),
                        FileTime.from(Instant.now().plusSeconds(60)));
            }
        }

        assertThat(catchThrowable(() -> commit(appending("same"), NEW))).hasMessageContaining("[AMBIGUOUS_RERUN]");

        assertThat(visible()).hasSize(OLD.size() + NEW.size());
    }

    /** The other files are with the committer, so nothing shows whether the next run repeats the rows that have arrived. */
    @Test
    void aRunThatMayGiveOtherRowsChangesNothingUnlessItIsToldWhatToDo() throws IOException {
        int partial = 0;
        for (Choice choice : List.of(Choice.REPLACE, Choice.KEEP)) {
            for (int changes = 0; failsAfter(changes, withFunction(Choice.FAIL)) != null; changes++) {
                List<String> seen = visible();
                if (!seen.equals(OLD)) {
                    partial++;
                    for (Choice useless : List.of(Choice.FAIL, Choice.COMPLETE)) {
                        assertThat(catchThrowable(() -> commit(withFunction(useless), NEW)))
                                .hasMessageContaining("[AMBIGUOUS_RERUN]");
                        assertThat(visible()).isEqualTo(seen);
                    }
                }

                commit(withFunction(choice), NEW);

                assertThat(visible())
                        .isEqualTo(Stream.concat((choice == Choice.KEEP ? seen : OLD).stream(), NEW.stream())
                                .sorted()
                                .toList());
                assertThat(out.toFile().list()).noneMatch(name -> name.contains("evenjoin"));
            }
        }
        assertThat(partial).isPositive();
    }

    @Test
    void aLineOfABatchMayRepeatAnyAppend() throws IOException {
        int changes = 0;
        while (failsAfter(changes, line("first", Choice.FAIL)) != null
                && visible().equals(OLD)) {
            changes++;
        }
        List<String> seen = visible();

        assertThat(catchThrowable(() -> commit(line("second", Choice.FAIL), NEW)))
                .hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(catchThrowable(() -> commit(appending("other"), NEW))).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(visible()).isEqualTo(seen);
        commit(line("second", Choice.REPLACE), NEW);

        assertThat(visible())
                .isEqualTo(Stream.concat(OLD.stream(), NEW.stream()).sorted().toList());
    }

    private static Statement line(String id, Choice choice) {
        return new Statement(
                files -> List.of(),
                folders -> Optional.of(Statement.Digest.ofName(id)),
                Optional.empty(),
                RerunPolicy.of(choice));
    }

    private static Statement withFunction(Choice choice) {
        return new Statement(
                files -> List.of(),
                folders -> Optional.of(Statement.Digest.ofRows(JobFolder.newJobId())),
                Optional.empty(),
                RerunPolicy.of(choice));
    }

    private void underEachFault(Statement statement, List<String> expected) throws IOException {
        int partial = 0;
        for (int changes = 0; ; changes++) {
            Throwable failure = failsAfter(changes, statement);
            List<String> visible = visible();
            assertThat(visible.containsAll(OLD) || visible.containsAll(NEW))
                    .as("%s", visible)
                    .isTrue();
            assertThat(visible).doesNotContain("day=2 loser");
            if (!visible.equals(OLD) && failure != null) {
                assertThat(failure).hasMessageContaining("[COMMIT_UNKNOWN]");
            }
            if (!visible.equals(expected)) {
                partial += visible.equals(OLD) ? 0 : 1;
                commit(statement, NEW);
            }
            assertThat(visible()).isEqualTo(expected);
            if (failure == null) {
                break;
            }
        }
        assertThat(partial).isPositive();
        assertThat(out.toFile().list()).containsExactlyInAnyOrder("_SUCCESS", "day=1", "day=2", "day=3");
    }

    /** Commits the new files to a new copy of the old. Returns the failure, or null. */
    private Throwable failsAfter(int changes, Statement statement) throws IOException {
        out = Files.createTempDirectory(scratch, "out");
        CHANGES_LEFT.set(Integer.MAX_VALUE);
        commit(appending("old"), OLD);
        CHANGES_LEFT.set(changes);
        Throwable failure = catchThrowable(() -> commit(statement, NEW));
        CHANGES_LEFT.set(Integer.MAX_VALUE);
        return failure;
    }

    private static Statement appending(String digest) {
        return new Statement(
                files -> List.of(), folders -> Optional.of(Statement.Digest.ofRows(digest)), Optional.empty());
    }

    /** @param contents for each file, its folder, a space and its text */
    private void commit(Statement statement, List<String> contents) throws IOException {
        Configuration hadoop = new Configuration();
        hadoop.set("fs.bucket.impl", Bucket.class.getName());
        hadoop.set(CommitterFolder.PATIENCE, "1ms");
        Output output = new CommitterOutput(hadoop, new Path("bucket://" + out), statement, "");
        try (PendingCommit commit = (PendingCommit) output.begin(CommitFixture.job("any"), IfExists.OVERWRITE)) {
            write(commit, "00000-99", "day=2 loser");
            List<DataFile> files = new ArrayList<>();
            for (String content : contents) {
                files.add(write(commit, "00000-" + files.size(), content));
            }
            commit.publish(files, CommitFixture.report(files.size()), step -> {});
        }
    }

    private static DataFile write(PendingCommit commit, String attempt, String content) throws IOException {
        String[] folderAndText = content.split(" ", -1);
        NewFile file = commit.staging()
                .filesOf(FileKind.PLAIN, attempt)
                .in(folderAndText[0])
                .create();
        try (OutputStream stream = file.stream()) {
            stream.write(folderAndText[1].getBytes(UTF_8));
        }
        return new DataFile(file.name(), 1, folderAndText[1].length()).in(folderAndText[0]);
    }

    private List<String> visible() throws IOException {
        List<String> contents = new ArrayList<>();
        try (Stream<java.nio.file.Path> all = Files.walk(out, 2)) {
            for (java.nio.file.Path file :
                    all.filter(path -> path.toString().endsWith(".parquet")).toList()) {
                contents.add(file.getParent().getFileName() + " " + Files.readString(file));
            }
        }
        return contents.stream().sorted().toList();
    }
}
