package io.evenjoin.storage.commit;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another user plants files with the names of a job's beside the output. */
@Timeout(value = 2 * 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedFolderTest {
    private static final String JOB = ".x.evenjoin-0123456789abcdef";
    private static final int NOBODY = 65534;
    private static final int FILES = 3000;

    @TempDir
    private Path scratch;

    private Path shared;
    private CommitFixture fixture;

    @BeforeEach
    void layOut() throws IOException {
        shared = Files.createDirectory(scratch.resolve("shared"));
        fixture = new CommitFixture(new Configuration(), new org.apache.hadoop.fs.Path(shared.toString()));
        assertThat(fixture.out().getParent().toString()).endsWith("/shared");
    }

    @ParameterizedTest
    @ValueSource(strings = {".lease", ".trash", ".fenced/moves.json"})
    void aNamedPipeDelaysNoJob(String suffix) throws Exception {
        Path pipe = shared.resolve(JOB + suffix);
        Files.createDirectories(pipe.getParent());
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        fixture.run("new", IfExists.KEEP);

        assertThat(fixture.read()).isEqualTo("new");
    }

    @Test
    void anotherUsersFolderIsLeftAlone() throws IOException {
        assumeTrue(Files.getAttribute(scratch, "unix:uid").equals(0), "Only root can give a folder away.");
        Path previous = Files.createDirectories(shared.resolve(JOB + ".fenced/aside/previous"));
        Files.createDirectory(shared.resolve(JOB + ".fenced/result"));
        Files.setAttribute(shared.resolve(JOB + ".fenced"), "unix:uid", NOBODY);

        fixture.run("new", IfExists.KEEP);

        assertThat(shared.resolve("x")).doesNotExist();
        assertThat(previous).exists();
    }

    /** Opening a pipe waits for a writer, and no check before that can rule one out. */
    @ParameterizedTest
    @ValueSource(strings = {"read", "list", "delete"})
    void aFileOrFolderThatBecomesAPipeDelaysNoJobForGood(String call) throws Exception {
        Path pipe = scratch.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Store store = Store.at(shared.toUri(), SharedFolderTest::impatient);
        AtomicBoolean isOver = new AtomicBoolean();
        Thread attacker = new Thread(() -> {
            while (!isOver.get()) {
                Throwable unused = catchThrowable(() -> swapForPipe(pipe, call.equals("read")));
            }
        });
        attacker.setDaemon(true);
        attacker.start();

        try {
            for (int calls = 0, gaveUp = 0; calls < 20_000 && gaveUp < 3; calls++) {
                Throwable failure = catchThrowable(() -> {
                    switch (call) {
                        case "read" -> store.read("bait");
                        case "list" -> store.list("bait");
                        default -> store.delete("bait");
                    }
                });
                gaveUp += failure instanceof InterruptedIOException ? 1 : 0;
            }
        } finally {
            isOver.set(true);
            FileChannel.open(pipe, READ, WRITE).close();
        }
        attacker.join();
    }

    /** Under the sticky bit, nobody else can have moved our folder aside. */
    @Test
    void aPlantedOverwriteOfAnExistingFolderIsIgnored() throws IOException {
        Files.setAttribute(shared, "unix:mode", 01777);
        Files.createDirectory(shared.resolve("out"));
        Path planted = shared.resolve(".out.evenjoin-0123456789abcdef.staging");
        Files.createDirectories(planted.resolve("aside/previous"));
        Files.createDirectory(planted.resolve("result"));
        giveAway(planted);

        assertThat(new MissingFiles(fixture.hadoop(), fixture.out().toString()).exist())
                .isFalse();
        fixture.run("new", IfExists.OVERWRITE);

        assertThat(fixture.read()).isEqualTo("new");
        assertThat(planted).exists();
    }

    /** Its list of files would let it have any of ours moved or deleted. But it may be true, so it is not passed over. */
    @ParameterizedTest
    @ValueSource(strings = {"staging", "fenced"})
    void anotherUsersInterruptedAppendIsNeitherCompletedNorRepeated(String state) throws IOException {
        Path out = Files.createDirectory(shared.resolve("out"));
        Files.setAttribute(out, "unix:mode", 01777);
        Path dead = dieAfterTheMoves(List.of());
        Path record = Files.move(dead, Path.of(dead.toString().replace(".staging", "." + state)));
        giveAway(record);

        assertThatThrownBy(() -> commitInPlace(List.of(), Choice.COMPLETE, files -> {}))
                .hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(out.resolve("day=1").toFile().list()).hasSize(1);
        commitInPlace(List.of(), Choice.KEEP, files -> {});

        assertThat(out.resolve("day=1").toFile().list()).hasSize(2);
        assertThat(record).exists();
    }

    /** Whoever may write in a folder without the sticky bit may rename all that is in it anyway. */
    @Test
    void aColleaguesDeadJobIsCleanedUpAndItsCatalogIsTold() throws IOException {
        Path out = Files.createDirectory(shared.resolve("out"));
        Files.setAttribute(out, "unix:mode", 0775);
        Path dead = dieAfterTheMoves(List.of("day=1"));
        giveAway(dead);
        List<DataFile> told = new ArrayList<>();

        InPlaceOutput.recover(impatient(), out.toString());
        new PendingCatalog(fixture.hadoop(), out.toString(), "t"::equals)
                .finish((files, replaced) -> told.addAll(files));

        assertThat(dead).doesNotExist();
        assertThat(told).hasSize(1);
    }

    @Test
    void aColleaguesLinkLeadsNoRollbackIntoAPrivateFolder() throws IOException {
        Files.setAttribute(shared, "unix:mode", 0775);
        Path home = scratch.resolve("home");
        Path previous = Files.createDirectories(home.resolve("_files/aside/previous"));
        Files.createDirectory(home.resolve("_files/result"));
        Path planted = Files.createDirectory(shared.resolve(".x.evenjoin-v2-0123456789abcdef.fenced"));
        Files.createSymbolicLink(planted.resolve("_job"), home);
        giveAway(planted);

        fixture.run("new", IfExists.KEEP);

        assertThat(previous).exists();
    }

    @Test
    void aFolderThatBecomesALinkWhileItIsDeletedLeadsNowhereElse() throws Exception {
        Path bait = Files.createDirectories(shared.resolve("trash/bait"));
        Path home = Files.createDirectory(scratch.resolve("home"));
        for (int file = 0; file < FILES; file++) {
            Files.createFile(bait.resolve("" + file));
            Files.createFile(home.resolve("" + file));
        }
        Path first;
        try (Stream<Path> files = Files.list(bait)) {
            first = files.findFirst().orElseThrow();
        }
        FutureTask<Path> swap = new FutureTask<>(() -> {
            while (Files.exists(first)) {
                Thread.onSpinWait();
            }
            Files.move(bait, shared.resolve("moved"));
            return Files.createSymbolicLink(bait, home);
        });
        Thread attacker = new Thread(swap);
        attacker.start();

        try {
            Store.at(shared.toUri(), Configuration::new).delete("trash");
        } catch (IOException disturbed) {
            // The trash may stay.
        }

        attacker.join();
        assertThat(home.toFile().list().length).isEqualTo(FILES);
    }

    private static Configuration impatient() {
        Configuration hadoop = new Configuration();
        hadoop.set(Store.PATIENCE, "200ms");
        return hadoop;
    }

    private void giveAway(Path path) throws IOException {
        assumeTrue(Files.getAttribute(scratch, "unix:uid").equals(0), "Only root can give a folder away.");
        Files.setAttribute(path, "unix:uid", NOBODY);
    }

    private void swapForPipe(Path pipe, boolean isFile) throws IOException {
        Path bait = shared.resolve("bait");
        Path link = scratch.resolve("link");
        Files.deleteIfExists(link);
        Files.createLink(link, pipe);
        Files.deleteIfExists(bait);
        Files.deleteIfExists(isFile ? Files.createFile(bait) : Files.createDirectory(bait));
        Files.move(link, bait, ATOMIC_MOVE);
    }

    /** Returns the job's staging directory. */
    private Path dieAfterTheMoves(List<String> replaced) throws IOException {
        assertThatThrownBy(() -> commitInPlace(replaced, Choice.FAIL, files -> {
                    throw new IllegalStateException("the catalog is down");
                }))
                .hasMessageContaining("[COMMIT_UNKNOWN]");
        try (Stream<Path> entries = Files.list(shared.resolve("out"))) {
            return entries.filter(entry -> entry.toString().endsWith(".staging"))
                    .findAny()
                    .orElseThrow();
        }
    }

    private void commitInPlace(List<String> replaced, Choice choice, Consumer<List<DataFile>> catalog)
            throws IOException {
        Statement statement = new Statement(
                files -> replaced,
                folders -> Optional.of(Statement.Digest.ofRows("statement")),
                Optional.of(catalog),
                RerunPolicy.of(choice));
        WriteProtectionTest.commit(InPlaceOutput.of(impatient(), fixture.out().toString(), statement)
                .withCatalog("t"));
    }
}
