package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.IfExists.KEEP;
import static io.evenjoin.storage.commit.IfExists.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.FaultInjector.Fault;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;

/** Partitioned results and appends, with a fault at each call that a job makes to its file system. */
abstract class PartitionContract extends CommitFaultContract {
    private static final List<String> OLD = List.of("day=1/at=9%3A00 old", "day=2/at=9%3A00 old");
    private static final List<String> NEW = List.of("day=2/at=9%3A00 new", "day=3/at=8 new", "day=3/at=9 new");
    private static final List<String> ALL =
            Stream.concat(OLD.stream(), NEW.stream()).sorted().toList();

    /** Each takes seconds on HDFS, where the flat commit meets them all. */
    List<Fault> faults() {
        return List.of(Fault.CRASH);
    }

    @Test
    void aPartitionedOverwriteIsAllOrNothing() throws IOException {
        for (Fault fault : faults()) {
            overwriteUnder(fault);
        }
    }

    @Test
    void anAppendThatIsRunAgainUnlessCompleteAddsItsRowsOnce() throws IOException {
        for (Fault fault : faults()) {
            appendUnder(fault);
        }
    }

    private void overwriteUnder(Fault fault) throws IOException {
        Set<List<String>> seen = new HashSet<>();
        for (int call = 0; ; call++) {
            CommitFixture site = siteWithOld();
            FaultInjector wire = FaultInjector.failing(call, fault);
            FolderOutput faulty = site.destination().replacingPartitions().through(wire::around);
            Throwable failure = catchThrowable(() -> commit(faulty, OVERWRITE, NEW));
            wire.dropLeases();
            wire.arrive();

            assertThat(visible(site, "out")).isIn(OLD, NEW, List.of());
            new DeadJobCleaner(site.destination().store()).settle("out");
            List<String> settled = visible(site, "out");
            assertThat(settled)
                    .as("%s", wire.calls())
                    .isIn(failure == null ? List.of(NEW) : isUnknown(failure) ? List.of(OLD, NEW) : List.of(OLD));
            seen.add(settled);
            if (!wire.tripped()) {
                break;
            }
        }
        assertThat(seen).hasSize(2);
    }

    private void appendUnder(Fault fault) throws IOException {
        Set<List<String>> seen = new HashSet<>();
        for (int call = 0; ; call++) {
            CommitFixture site = siteWithOld();
            FaultInjector wire = FaultInjector.failing(call, fault);
            Throwable failure = append(site, wire);

            List<String> visible = visible(site, "out");
            seen.add(visible);
            if (failure == null || !isUnknown(failure)) {
                assertThat(visible).as("%s", wire.calls()).isEqualTo(failure == null ? ALL : OLD);
            }
            if (!visible.equals(ALL)) {
                assertThat(append(site, FaultInjector.none())).isNull();
            } else if (wire.tripped()) {
                new DeadJobCleaner(inside(site).store()).sweep();
            }
            assertThat(hidden(site)).as("%s", wire.calls()).isEmpty();
            wire.arrive();
            assertThat(visible(site, "out")).as("%s", wire.calls()).isEqualTo(ALL);
            if (!wire.tripped()) {
                break;
            }
        }
        assertThat(seen)
                .as("nothing, all, and between the two renames if nobody rolls back: a new folder comes whole")
                .hasSize(fault == Fault.CRASH || fault == Fault.CONTACT_LOST ? 3 : 2);
    }

    @Test
    void aCrashWhileRollingAnAppendBackLeavesTheRestToTheNextJob() throws IOException {
        for (int call = 0; ; call++) {
            CommitFixture site = siteWithOld();
            dieHalfwayThroughAnAppend(site).dropLeases();
            FaultInjector wire = FaultInjector.failing(call, Fault.CRASH);
            Throwable unused = catchThrowable(
                    () -> new DeadJobCleaner(wire.around(inside(site).store())).sweep());
            new DeadJobCleaner(inside(site).store()).sweep();

            assertThat(visible(site, "out")).as("%s", wire.calls()).isEqualTo(OLD);
            assertThat(site.files().exists(new Path(site.out(), "day=3"))).isFalse();
            if (!wire.tripped()) {
                break;
            }
        }
    }

    /** On HDFS, a lease outlives a driver on another machine by a minute. */
    @Test
    void anAppendWaitsUntilItsDeadPredecessorIsRolledBack() throws IOException {
        CommitFixture site = siteWithOld();
        FaultInjector dead = dieHalfwayThroughAnAppend(site);
        int longAfterItsUsualEnd = callsOfAnAppend().size() + 10;
        FaultInjector rerun = FaultInjector.pausing(
                longAfterItsUsualEnd, () -> assertThatCode(dead::dropLeases).doesNotThrowAnyException());

        assertThat(append(site, rerun)).isNull();
        assertThat(visible(site, "out")).isEqualTo(ALL);
    }

    @Test
    void anOverwriteReplacesADeadAppendWithAllElse() throws IOException {
        CommitFixture site = siteWithOld();
        dieHalfwayThroughAnAppend(site).dropLeases();
        commit(site.destination().replacingPartitions(), OVERWRITE, NEW);

        assertThat(visible(site, "out")).isEqualTo(NEW);
        assertThat(hidden(site)).isEmpty();
    }

    @Test
    void aPartitionedTableIsReplacedOnlyByThoseWhoMay() throws IOException {
        CommitFixture site = siteWithOld();
        assertThatThrownBy(() -> site.run("flat", OVERWRITE)).hasMessageContaining("holds day=1");

        site.put("out/day=1/notes.txt", "old");
        assertThatThrownBy(() -> commit(site.destination().replacingPartitions(), OVERWRITE, NEW))
                .hasMessageContaining("holds day=1/notes.txt");
    }

    @Test
    void aPartitionedResultCountsAsARepeat() {
        CommitFixture site = siteWithOld();

        assertThat(site.destination().begin(CommitFixture.job(OLD.toString()), KEEP))
                .isInstanceOf(Committed.class);
    }

    private CommitFixture siteWithOld() {
        CommitFixture site = newSite();
        commit(site.destination(), KEEP, OLD);
        return site;
    }

    private static FolderOutput inside(CommitFixture site) {
        return FolderOutput.of(site.hadoop(), site.out() + "/" + AppendOutput.NAME);
    }

    /** Returns its failure, if any, after its process has ended. */
    private static Throwable append(CommitFixture site, FaultInjector wire) throws IOException {
        Throwable failure = appendAndKeepLease(site, wire);
        wire.dropLeases();
        return failure;
    }

    private static Throwable appendAndKeepLease(CommitFixture site, FaultInjector wire) {
        Output output = new AppendOutput(site.destination(), inside(site).through(wire::around));
        return catchThrowable(() -> commit(output, KEEP, NEW));
    }

    private List<String> callsOfAnAppend() throws IOException {
        FaultInjector wire = FaultInjector.none();
        assertThat(append(siteWithOld(), wire)).isNull();
        return wire.calls();
    }

    /** After the new folder's rename, and before the file's. */
    private FaultInjector dieHalfwayThroughAnAppend(CommitFixture site) throws IOException {
        int lastMove = callsOfAnAppend().indexOf("exists[day=3]") + 2;
        FaultInjector wire = FaultInjector.failing(lastMove, Fault.CRASH);
        assertThat(appendAndKeepLease(site, wire)).isInstanceOf(FaultInjector.Crash.class);
        assertThat(visible(site, "out")).hasSize(ALL.size() - 1);
        return wire;
    }

    private static boolean isUnknown(Throwable failure) {
        return failure instanceof FaultInjector.Crash
                || (failure instanceof EvenJoinException e && e.code() == ErrorCode.COMMIT_UNKNOWN);
    }

    /** @param contents for each file, its folder, a space and its text */
    private static void commit(Output output, IfExists ifExists, List<String> contents) {
        try (PendingCommit commit = (PendingCommit) output.begin(CommitFixture.job(contents.toString()), ifExists)) {
            var source = commit.staging().filesOf(FileKind.PLAIN, "task");
            List<DataFile> files = new ArrayList<>();
            for (String content : contents) {
                String[] folderAndText = content.split(" ", -1);
                var file = source.create();
                try (OutputStream stream = file.stream()) {
                    stream.write(folderAndText[1].getBytes(StandardCharsets.UTF_8));
                }
                files.add(new DataFile(file.name(), 1, folderAndText[1].length()).in(folderAndText[0]));
            }
            commit.publish(files, CommitFixture.report(files.size()), step -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FileStatus[] hidden(CommitFixture site) throws IOException {
        return site.files().listStatus(site.out(), path -> path.getName().startsWith("."));
    }

    /** What a reader of Parquet finds, in the form that {@link #commit} takes. */
    private static List<String> visible(CommitFixture site, String folder) throws IOException {
        List<String> contents = new ArrayList<>();
        Path path = new Path(site.root(), folder);
        for (FileStatus child : site.files().exists(path) ? site.files().listStatus(path) : new FileStatus[0]) {
            String name = child.getPath().getName();
            if (name.matches("[._].*")) {
                continue;
            }
            if (child.isDirectory()) {
                visible(site, folder + "/" + name)
                        .forEach(inner -> contents.add(name + (inner.startsWith(" ") ? "" : "/") + inner));
            } else {
                contents.add(" " + site.text(folder + "/" + name));
            }
        }
        return contents.stream().sorted().toList();
    }
}
