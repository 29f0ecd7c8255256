package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.IfExists.KEEP;
import static io.evenjoin.storage.commit.IfExists.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.storage.commit.FaultInjector.Fault;
import io.evenjoin.storage.store.Store;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalCommitTest extends CommitContract {
    private static final Configuration HADOOP = new Configuration();

    @TempDir
    static java.nio.file.Path scratch;

    @Override
    CommitFixture newFixture() {
        return new CommitFixture(HADOOP, new Path(scratch + "/" + UUID.randomUUID() + "/a b%20c"));
    }

    @Override
    List<Fault> faults() {
        return List.of(Fault.CRASH, Fault.DISK_FULL, Fault.REPLY_LOST, Fault.CONTACT_LOST, Fault.DELAYED);
    }

    @Override
    int callsBetweenCrashesOfARerun() {
        return 1;
    }

    @Override
    String delayedCalls() {
        return "(rename|gather|delete|makeFolder).*";
    }

    @Test
    void refusesAFileSystemWithNoAtomicRename() {
        assertFails(ErrorCode.NO_ATOMIC_RENAME, "s3a://bucket/out", () -> FolderOutput.of(HADOOP, "s3a://bucket/out"));
    }

    @Test
    void refusesPathsThatCannotHoldAResult() {
        for (String out : List.of("", "/", "/tmp/..", "/tmp/.out.evenjoin-0123456789abcdef.staging/out")) {
            assertFails(ErrorCode.BAD_OPTION, "--out", () -> FolderOutput.of(HADOOP, out));
        }
    }

    @Test
    void aCopyOfAnOlderResultDoesNotCountAsANewerOne() throws IOException {
        Store store = fixture.output().store();
        fixture.run("backup", KEEP);
        store.rename("out", "backup");
        fixture.run("latest", KEEP);
        JobFolder dead = JobFolder.forNewJob(store, "out");
        dead.create();
        store.makeFolder(dead.result());
        dead.prepareToSetAside();
        store.rename("out", dead.previous());
        store.rename("backup", "out");

        new DeadJobCleaner(store).cleanUp();

        assertThat(dead.displaced()).isPresent();
    }

    @Test
    void seesAnInputThroughALink() throws IOException {
        fixture.run("old", KEEP);
        Path link = new Path(link().toString());

        assertFails(ErrorCode.BAD_OPTION, "overlaps", () -> fixture.output().requireNoOverlap(List.of(link)));
    }

    @Test
    void overwritesWhatALinkPointsTo() throws IOException {
        fixture.run("old", KEEP);
        java.nio.file.Path link = link();
        fixture.run(FolderOutput.of(HADOOP, link.toString()), "new", OVERWRITE);

        assertThat(fixture.read()).isEqualTo("new");
        assertThat(link).isSymbolicLink();
    }

    @Test
    void aListingAcrossAnOverwriteNamesOnlyFilesThatAreGone() throws IOException {
        fixture.run("old", KEEP);
        List<Path> listed;
        try (FolderCommit commit = fixture.begin("new", OVERWRITE)) {
            listed = listDataFiles(() -> fixture.finish(commit, "new"));
        }

        assertThat(listed).hasSize(1);
        assertThat(fixture.files().exists(listed.get(0))).isFalse();
    }

    /** The exception to "whole or missing" that the plan and docs/guarantees.md state. */
    @Test
    void aListingAcrossARolledBackOverwriteMayBePartial() throws IOException {
        fixture.run("old", KEEP);
        List<Path> listed;
        try (FolderCommit commit = fixture.begin("new", OVERWRITE)) {
            listed = listDataFiles(() -> failAfterSettingAside(fixture, commit));
        }

        assertThat(listed).hasSize(1);
        assertThat(fixture.files().exists(listed.get(0))).isTrue();
        assertThat(fixture.read()).isEqualTo("old");
    }

    @Test
    @KnownBug("W15")
    void aListingAcrossARolledBackOverwriteIsWholeOrNamesAFileThatIsGone() throws IOException {
        fixture.run("old", KEEP);
        List<Path> listed;
        try (FolderCommit commit = fixture.begin("new", OVERWRITE)) {
            listed = listDataFiles(() -> failAfterSettingAside(fixture, commit));
        }

        assertThat(listed.size() == 2 || !fixture.files().exists(listed.get(0))).isTrue();
    }

    /** No encoding that a locale is likely to have can spell the byte 255. */
    @Test
    void aNameThatTheLocaleCannotSpellIsListed() throws IOException, InterruptedException {
        fixture.run("old", KEEP);
        Process touch = new ProcessBuilder("sh", "-c", "touch \"$(printf '_\\377')\"")
                .directory(new File(fixture.out().toUri().getPath()))
                .start();
        Assumptions.assumeTrue(touch.waitFor() == 0, "This file system refuses such a name");

        assertThat(fixture.output().store().list("out").orElseThrow()).hasSize(5);
        fixture.run(fixture.output().asInSpark(), "new", OVERWRITE);
        assertThat(fixture.read()).isEqualTo("new");
        assertThat(fixture.names()).containsExactly("out");
    }

    /** Lists the output's two data files as Hadoop does, and runs the event once the first has been found. */
    private List<Path> listDataFiles(Runnable event) throws IOException {
        AtomicBoolean happened = new AtomicBoolean();
        try (FileSystem reader = new RawLocalFileSystem() {
            @Override
            public FileStatus getFileStatus(Path path) throws IOException {
                FileStatus status = super.getFileStatus(path);
                if (FileKind.PLAIN.matches(path.getName()) && !happened.getAndSet(true)) {
                    event.run();
                }
                return status;
            }
        }) {
            reader.initialize(reader.getUri(), HADOOP);
            return Stream.of(reader.listStatus(fixture.out()))
                    .map(FileStatus::getPath)
                    .filter(path -> FileKind.PLAIN.matches(path.getName()))
                    .toList();
        }
    }

    private java.nio.file.Path link() throws IOException {
        java.nio.file.Path out = java.nio.file.Path.of(fixture.out().toString());
        return Files.createSymbolicLink(out.resolveSibling("link"), out);
    }
}
