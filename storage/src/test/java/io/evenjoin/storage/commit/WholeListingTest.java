package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.IfExists.OVERWRITE;
import static io.evenjoin.storage.commit.PausingBucket.client;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.storage.commit.PausingBucket.Hook;
import io.evenjoin.storage.commit.WholeListing.Listing;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.table.AtomicCopy;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command lists its input while a commit of many steps changes it. The old files are another program's. */
class WholeListingTest {
    private static final List<String> OLD = List.of("day=1 old", "day=2 old");
    private static final List<String> NEW = List.of("day=1 new", "day=2 new", "day=2 newer", "day=3 new");

    @TempDir
    private Path out;

    @BeforeEach
    void writeOldFiles() throws IOException {
        for (String day : List.of("day=1", "day=2")) {
            Files.writeString(Files.createDirectory(out.resolve(day)).resolve("old.parquet"), "old");
        }
    }

    /** The commit is paused in each state that a plain reader can see, until this reader has its listing or waits. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aReaderGetsAllOfARunningCommitOrNone(boolean onStore, boolean overwrites) throws Exception {
        List<List<String>> states = new ArrayList<>();
        List<FutureTask<List<String>>> readers = new ArrayList<>();

        commit(onStore, overwrites, request -> {
            if (!states.contains(PausingBucket.visible(out))) {
                states.add(PausingBucket.visible(out));
                FutureTask<List<String>> reader = new FutureTask<>(() -> read(client(any -> {}), onStore));
                readers.add(reader);
                PausingBucket.runUntilItWaits(new Thread(reader));
            }
        });

        assertThat(states).hasSizeGreaterThan(3);
        for (FutureTask<List<String>> reader : readers) {
            assertThat(reader.get()).isIn(OLD, result(overwrites));
        }
    }

    @Test
    void aListingThatSpansAWholeAppendIsRepeated() throws IOException {
        List<String> listed = new ArrayList<>();
        Hook reader = request -> {
            if (request.startsWith("list day=") && listed.add(request) && listed.size() == 2) {
                commit(true, false, any -> {});
            }
        };

        assertThat(read(client(reader), true)).isEqualTo(result(false));
    }

    /** The reader misses a partition that is set aside just then, and lists no file of the job. */
    @Test
    void soIsOneThatMissesAReplacedPartition() throws IOException {
        Files.move(out.resolve("day=2"), out.resolve(".aside"));
        Hook reader = request -> {
            if (request.equals("list day=1") && !Files.exists(out.resolve("day=2"))) {
                Path partition = Files.createDirectory(out.resolve("day=2"));
                Files.writeString(partition.resolve("part-00000-0-0-0123456789abcdef.parquet"), "new");
            }
        };

        assertThat(read(client(reader), true)).containsExactly("day=1 old", "day=2 new");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void partOfAnInterruptedCommitIsAnError(boolean onStore, boolean overwrites) throws IOException {
        Configuration impatient = client(any -> {});
        impatient.set(CommitterFolder.PATIENCE, "1ms");
        Hook dying = request -> {
            if (PausingBucket.visible(out).stream().anyMatch(NEW::contains)) {
                throw new IOException("Connection refused");
            }
        };

        assertThatThrownBy(() -> commit(onStore, overwrites, dying)).hasStackTraceContaining("Connection refused");
        assertThatThrownBy(() -> read(impatient, onStore)).hasMessageContaining("[INCOMPLETE_INPUT]");
    }

    /** The commit's record lies in the table's folder, so the copy of a partition would pass for whole. */
    @ParameterizedTest
    @ValueSource(strings = {"", "/day=2"})
    void soIsItsCopy(String partition, @TempDir Path copies) {
        Configuration impatient = new Configuration();
        impatient.set(CommitterFolder.PATIENCE, "1ms");
        Hook dying = request -> {
            if (PausingBucket.visible(out).stream().anyMatch(row -> row.startsWith("day=2 new"))) {
                throw new IOException("Connection refused");
            }
        };
        assertThatThrownBy(() -> commit(false, false, dying)).hasStackTraceContaining("Connection refused");

        assertThatThrownBy(() -> new AtomicCopy(impatient, "file:" + out + partition, "file:" + copies + "/copy").run())
                .hasMessageContaining("[INCOMPLETE_INPUT]");
        assertThat(copies).isEmptyDirectory();
    }

    @Test
    void aFolderThatWeNeverWroteCostsAtMostOneMoreListing() throws IOException {
        List<String> requests = new ArrayList<>();

        TableFiles.list(
                client(requests::add), PausingBucket.path(out.resolve("day=1")).toString());
        // The second is of the table's folder, where an overwrite that deletes this partition has its record.
        assertThat(requests).hasSize(2);

        requests.clear();
        read(client(requests::add), true);
        assertThat(requests).hasSize(OLD.size() + 2);
    }

    /** The listing is always one partition behind, and the reader leaves out a file of each job. */
    @Test
    void aBusyTableCanBeReadThroughAFilter() throws IOException {
        WholeListing.Reader reader = new WholeListing.Reader() {
            private final Set<org.apache.hadoop.fs.Path> files = new HashSet<>();
            private int days;

            @Override
            public Listing listing() {
                return new Listing(Set.of(PausingBucket.path(out)), Set.copyOf(files));
            }

            @Override
            public void refresh() throws IOException {
                files.add(PausingBucket.path(file(0, 0)));
                file(0, 1);
                files.add(PausingBucket.path(out.resolve("day=1/old.parquet")));
                file(++days, 0);
            }

            @Override
            public void restore() {}

            private Path file(int day, int number) throws IOException {
                Path partition = Files.createDirectories(out.resolve("day=1" + day));
                return Files.writeString(partition.resolve("part-0-%d-%016x.parquet".formatted(number, day)), "new");
            }
        };
        reader.refresh();

        assertThat(WholeListing.settle(client(any -> {}), reader.listing(), reader))
                .isEmpty();
    }

    @Test
    void aReaderThatMayListOnlyItsPartitionReadsIt() throws IOException {
        commit(true, false, any -> {});
        Configuration confined = client(request -> {
            if (!request.equals("list day=3")) {
                throw new UnsupportedOperationException(request);
            }
        });

        assertThat(TableFiles.list(
                                confined,
                                PausingBucket.path(out.resolve("day=3")).toString())
                        .files())
                .hasSize(1);
    }

    @Test
    void aLookThatFailsDoesNotHideAnInterruptedCommit() throws IOException {
        commit(true, false, any -> {});
        Configuration throttled = client(request -> {
            if (!request.equals("list day=3")) {
                throw new IOException("503 Slow Down");
            }
        });

        assertThatThrownBy(() -> TableFiles.list(
                        throttled, PausingBucket.path(out.resolve("day=3")).toString()))
                .hasStackTraceContaining("Slow Down");
    }

    private static List<String> result(boolean overwrites) {
        return overwrites
                ? NEW
                : Stream.concat(OLD.stream(), NEW.stream()).sorted().toList();
    }

    /** Takes the rows from the names, since the old files may have gone by now. */
    private List<String> read(Configuration hadoop, boolean onStore) throws IOException {
        List<String> rows = new ArrayList<>();
        String location = onStore ? PausingBucket.path(out).toString() : out.toString();
        for (FileStatus file : TableFiles.list(hadoop, location).files()) {
            String text = file.getPath().getName().equals("old.parquet")
                    ? "old"
                    : Files.readString(Path.of(file.getPath().toUri().getPath()));
            rows.add(file.getPath().getParent().getName() + " " + text);
        }
        return rows.stream().sorted().toList();
    }

    private void commit(boolean onStore, boolean overwrites, Hook hook) throws IOException {
        Statement statement = new Statement(
                files -> overwrites
                        ? files.stream().map(DataFile::folder).distinct().toList()
                        : List.of(),
                folders -> Optional.empty(),
                Optional.empty());
        if (onStore) {
            PausingBucket.commit(
                    new CommitterOutput(client(hook), PausingBucket.path(out), statement, ""), "any", OVERWRITE, NEW);
            return;
        }
        Configuration hadoop = new Configuration(false);
        FaultInjector calls = FaultInjector.none().telling(call -> Failable.run(() -> hook.before(call)));
        FolderOutput inside = FolderOutput.of(hadoop, out + "/" + InPlaceOutput.NAME);
        Output output =
                new InPlaceOutput(FolderOutput.of(hadoop, out.toString()), inside.withStore(calls::around), statement);
        try (PendingCommit commit = (PendingCommit) output.begin(CommitFixture.job("any"), OVERWRITE)) {
            List<DataFile> files = new ArrayList<>();
            for (String content : NEW) {
                String[] folderAndText = content.split(" ", -1);
                NewFile file = commit.staging()
                        .filesOf(FileKind.PLAIN, "task" + files.size())
                        .create();
                try (OutputStream stream = file.stream()) {
                    stream.write(folderAndText[1].getBytes(StandardCharsets.UTF_8));
                }
                files.add(new DataFile(file.name(), 1, folderAndText[1].length()).in(folderAndText[0]));
            }
            commit.publish(files, CommitFixture.report(files.size()), step -> {});
        }
    }
}
