package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.IfExists.KEEP;
import static io.evenjoin.storage.commit.IfExists.OVERWRITE;
import static io.evenjoin.storage.commit.PartitionContract.appending;
import static io.evenjoin.storage.commit.PartitionContract.commit;
import static io.evenjoin.storage.commit.PartitionContract.inPlace;
import static io.evenjoin.storage.commit.PartitionContract.replacingWritten;
import static io.evenjoin.storage.commit.PartitionContract.visible;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.storage.table.AtomicCopy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.function.FailableRunnable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One job writes inside what another replaces. One of them is paused at each call that it makes. */
class NestedWritersTest {
    private static final List<String> OLD = List.of("day=1 old", "day=2 old");
    private static final List<String> NEW = List.of("day=1 new", "day=2 new");
    private static final Statement REPLACING = replacingWritten(Optional.empty(), Optional.empty());
    private static final Configuration HADOOP = new Configuration();

    @TempDir
    private java.nio.file.Path scratch;

    @Test
    void aFileThatAPartitionGetsAfterAnOverwritesCheckStays() throws IOException {
        int refused = 0;
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureWithOld();
            Path late = new Path(fixture.out(), "day=2/late");
            List<CommitStep> steps = new ArrayList<>();
            AtomicBoolean isWritten = new AtomicBoolean();
            FaultInjector paused = FaultInjector.pausing(
                    call,
                    () -> isWritten.set(steps.contains(CommitStep.CHECKED)
                            && Failable.call(() -> fixture.files().createNewFile(late))));

            Throwable failure =
                    catchThrowable(() -> commit(inPlace(fixture, paused, REPLACING), OVERWRITE, NEW, steps::add));

            if (!paused.triggered()) {
                break;
            }
            assertThat(fixture.files().exists(late))
                    .as("paused at %d of %s", call, paused.calls())
                    .isEqualTo(isWritten.get());
            refused += failure == null ? 0 : 1;
        }
        assertThat(refused).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void aWriteToAPartitionsPathWaitsForAnOverwriteOfThatPartition(IfExists mode) throws Exception {
        CommitFixture fixture = fixtureWithOld();
        String day = fixture.out() + "/day=2";
        Output output = mode == KEEP
                ? InPlaceOutput.of(fixture.hadoop(), day, appending(List.of()))
                : FolderOutput.of(fixture.hadoop(), day);
        FutureTask<Throwable> failure =
                new FutureTask<>(() -> catchThrowable(() -> commit(output, mode, List.of(" inner"))));
        Thread inner = new Thread(failure);

        commit(inPlace(fixture, FaultInjector.none(), REPLACING), OVERWRITE, NEW, step -> {
            if (step == CommitStep.CHECKED) {
                inner.start();
                while (inner.isAlive()
                        && !Arrays.toString(inner.getStackTrace()).contains("Polling.pause")) {
                    LockSupport.parkNanos(1_000_000);
                }
            }
        });

        assertThat(failure.get())
                .as("its staged files went with the old partition")
                .isNotNull();
        assertThat(visible(fixture, "out")).isEqualTo(NEW);
    }

    @Test
    void anOverwriteOfPartitionsThatLosesItsFolderDoesNotBlameTheFileSystem() throws IOException {
        assertThat(losingTo(List.of("day=3 whole")))
                .hasMessageContaining("Another job has replaced")
                .hasMessageNotContaining("file system");
    }

    @Test
    @KnownBug(value = "loser-blames-the-file-system", symptom = "[JOB_FAILED] Another job has replaced")
    void itSaysThatItsOutputHasChangedIfTheWinnerHasFilledItsPartitions() throws IOException {
        assertThat(losingTo(List.of("day=1 whole"))).hasMessageContaining("[OUTPUT_EXISTS]");
    }

    @Test
    void anAppendNeitherBuriesAFolderThatIsSetAsideNorDeniesItsOwnPart() throws IOException {
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureWithOld();
            FaultInjector paused = FaultInjector.pausing(call, () -> dieAfterSettingAside(fixture));

            Throwable failure = catchThrowable(() -> commit(inPlace(fixture, paused, appending(NEW)), KEEP, NEW));

            if (!paused.triggered()) {
                break;
            }
            fixture.output().recover();
            List<String> rows = visible(fixture, "out");
            assertThat(rows).as("paused at %d of %s", call, paused.calls()).containsAll(OLD);
            if (failure == null) {
                assertThat(rows).containsAll(NEW);
            } else if (!String.valueOf(failure.getMessage()).contains("COMMIT_UNKNOWN")) {
                assertThat(rows).as("%s", failure).isEqualTo(OLD);
            }
        }
    }

    @Test
    void emptyFoldersThatAppearBetweenItsRenamesDoNotStopAnOverwrite() throws IOException {
        CommitFixture fixture = fixtureWithOld();

        commit(fixture.output().asInSpark(), OVERWRITE, NEW, step -> {
            if (step == CommitStep.SET_ASIDE) {
                Failable.run(() -> fixture.files().mkdirs(new Path(fixture.out(), "day=3/at=9")));
            }
        });

        assertThat(visible(fixture, "out")).isEqualTo(NEW);
    }

    @Test
    void aCopyKeepsTheRecordOfAnAppendThatDiedAfterItsLastMove() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        Statement plain = appending(NEW);
        Statement dying = new Statement(plain.replaced(), plain.digest(), Optional.of(files -> {
            throw new IllegalStateException("no catalog");
        }));
        assertThat(catchThrowable(() -> commit(inPlace(fixture, FaultInjector.none(), dying), KEEP, NEW)))
                .hasMessageContaining("COMMIT_UNKNOWN");

        new AtomicCopy(HADOOP, "file:" + fixture.out(), "file:" + scratch + "/copy").run();

        assertThat(InPlaceOutput.of(HADOOP, scratch + "/copy", plain).finishInterrupted())
                .isPresent();
    }

    @Test
    void aReaderDoesNotTakeAnotherProgramsFilesForAFolderThatIsSetAside() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        dieAfterSettingAside(fixture);
        fixture.put("out/day=3/added.parquet", "added");

        assertThat(catchThrowable(
                        () -> MissingFiles.restoreIfAny(HADOOP, fixture.files().makeQualified(fixture.out()))))
                .hasMessageContaining("lacks the files in");
    }

    @Test
    void anOverwriteThatMeetsALateFileLeavesNoPartOfItself() throws IOException {
        CommitFixture fixture = fixtureWithOld();

        Throwable failure =
                catchThrowable(() -> commit(inPlace(fixture, FaultInjector.none(), REPLACING), OVERWRITE, NEW, step -> {
                    if (step == CommitStep.CHECKED) {
                        Failable.run(() -> fixture.put("out/day=2/late", "late"));
                    }
                }));

        assertThat(visible(fixture, "out")).containsAll(failure == null ? NEW : OLD);
    }

    @Test
    void anOverwriteThatIsTakenBackKeepsWhatItsPartitionsHaveGot() throws IOException {
        CommitFixture fixture = fixtureWithOld();

        Throwable failure = overwriteBeside(fixture, FaultInjector.none(), () -> addLateFiles(fixture));

        assertThat(failure).hasMessageContaining("another writer").hasMessageNotContaining("COMMIT_UNKNOWN");
        assertThat(visible(fixture, "out"))
                .containsExactly("day=0 late", "day=1 late", "day=1 old", "day=2 late", "day=2 old");
    }

    @Test
    void anOverwriteThatIsTakenBackLeavesNoFolderOfANewPartition() throws IOException {
        CommitFixture fixture = fixtureWithOld();

        assertThat(overwriteBeside(fixture, FaultInjector.none(), () -> fixture.put("out/day=2/late.parquet", "late")))
                .isNotNull();

        assertThat(fixture.files().exists(new Path(fixture.out(), "day=0"))).isFalse();
    }

    @Test
    void oldRowsDoNotReturnToAPartitionThatIsReplacedJustBeforeItIsTakenBack() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        FaultInjector injector = FaultInjector.none();

        Throwable unused = overwriteBeside(fixture, injector, () -> {
            fixture.put("out/day=2/late.parquet", "late");
            injector.telling(call -> Failable.run(() -> {
                if (call.startsWith("rename[day=1,")) {
                    fixture.files().delete(new Path(fixture.out(), "day=1"), true);
                    fixture.put("out/day=1/other.parquet", "other");
                }
            }));
        });

        assertThat(visible(fixture, "out")).contains("day=1 other").doesNotContain("day=1 old");
    }

    @Test
    void aCrashWhileAnOverwriteIsTakenBackLosesNoLateFile() throws IOException {
        CommitFixture counted = fixtureWithOld();
        FaultInjector counter = FaultInjector.none();
        AtomicInteger first = new AtomicInteger();
        Throwable unused = overwriteBeside(counted, counter, () -> {
            first.set(counter.calls().size());
            addLateFiles(counted);
        });
        for (int call = first.get(); call < counter.calls().size(); call++) {
            if (counter.calls().get(call).matches("(rename|makeFolder|delete).*")) {
                CommitFixture fixture = fixtureWithOld();
                FaultInjector dying = FaultInjector.failing(call, FaultInjector.Fault.CRASH);
                unused = overwriteBeside(fixture, dying, () -> addLateFiles(fixture));
                dying.dropLeases();
                InPlaceOutput.recover(HADOOP, fixture.out().toString());

                assertThat(visible(fixture, "out"))
                        .as("%s", dying.calls())
                        .contains("day=0 late", "day=1 late", "day=2 late", "day=2 old")
                        .filteredOn(row -> row.matches("day=1 (old|new)"))
                        .hasSize(1);
            }
        }
    }

    @Test
    void anOverwriteIsNotTakenBackOnceItsRowsMayBeInAnotherWritersFile() throws IOException {
        assertThat(afterACompactionOfItsRows()).contains("day=1 new").doesNotContain("day=1 old");
    }

    @Test
    @KnownBug("bug-04-overwrite-stays-half-done")
    void suchAnOverwriteLeavesNoPartOfItselfEither() throws IOException {
        assertThat(afterACompactionOfItsRows()).filteredOn(NEW::contains).isIn(NEW, List.of());
    }

    @Test
    @KnownBug("bug-04-overwrite-stays-half-done")
    void anOverwriteThatIsTakenBackSaysThatItsOutputHasChanged() {
        CommitFixture fixture = fixtureWithOld();

        Throwable failure = overwriteBeside(fixture, FaultInjector.none(), () -> addLateFiles(fixture));

        assertThat(Objects.requireNonNull(failure)).hasMessageContaining("[OUTPUT_EXISTS]");
    }

    @Test
    @KnownBug("K24")
    void aReaderFindsFilesBetweenAnOverwritesRenames() {
        CommitFixture fixture = fixtureWithOld();
        List<List<String>> seen = new ArrayList<>();

        commit(
                fixture.output().asInSpark(),
                OVERWRITE,
                NEW,
                step -> seen.add(Failable.get(() -> visible(fixture, "out"))));

        assertThat(seen).isSubsetOf(List.of(OLD, NEW));
    }

    @Test
    @KnownBug("D7")
    void anAppendCreatesTheFolderOfACatalogsTableInOneStep() {
        CommitFixture fixture = new CommitFixture(HADOOP, new Path(scratch.toString()));
        List<List<String>> seen = new ArrayList<>();
        FaultInjector reader =
                FaultInjector.none().telling(call -> seen.add(Failable.get(() -> visible(fixture, "out"))));

        commit(inPlace(fixture, reader, appending(NEW)).withCatalog("table").creatingInOneStep(), KEEP, NEW);

        assertThat(seen).isSubsetOf(List.of(List.of(), NEW));
    }

    /** The whole folder is replaced while an overwrite sorts its staged files into partitions. Returns that one's failure. */
    private Throwable losingTo(List<String> winner) throws IOException {
        CommitFixture fixture = fixtureWithOld();
        AtomicBoolean hasCome = new AtomicBoolean();
        FaultInjector rival = FaultInjector.none().telling(call -> {
            if (call.contains("/result/day=1/") && !hasCome.getAndSet(true)) {
                commit(fixture.output().asInSpark(), OVERWRITE, winner);
            }
        });

        Throwable failure = catchThrowable(() -> commit(inPlace(fixture, rival, REPLACING), OVERWRITE, NEW));

        assertThat(visible(fixture, "out")).isEqualTo(winner);
        return failure;
    }

    private List<String> afterACompactionOfItsRows() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        Throwable unused = overwriteBeside(fixture, FaultInjector.none(), () -> {
            fixture.files().delete(new Path(fixture.out(), "day=1"), true);
            fixture.put("out/day=1/compacted.parquet", "new");
            fixture.put("out/day=2/late.parquet", "late");
        });
        return visible(fixture, "out");
    }

    private static void addLateFiles(CommitFixture fixture) throws IOException {
        for (int day = 0; day <= 2; day++) {
            fixture.put("out/day=" + day + "/late.parquet", "late");
        }
    }

    /** The other writer comes when the overwrite has added day=0 and replaced day=1. Returns the overwrite's failure. */
    private static Throwable overwriteBeside(
            CommitFixture fixture, FaultInjector injector, FailableRunnable<IOException> other) {
        AtomicBoolean hasCome = new AtomicBoolean();
        injector.telling(call -> {
            if (call.startsWith("rename[day=2,") && !hasCome.getAndSet(true)) {
                Failable.run(other);
            }
        });
        return catchThrowable(() -> commit(
                inPlace(fixture, injector, REPLACING), OVERWRITE, List.of("day=0 new", "day=1 new", "day=2 new")));
    }

    private static void dieAfterSettingAside(CommitFixture fixture) {
        Failable.run(() -> {
            JobFolder dead = JobFolder.forNewJob(fixture.output().store(), "out");
            dead.create();
            dead.store().makeFolder(dead.result());
            dead.prepareToSetAside();
            assertThat(dead.store().rename("out", dead.previous())).isTrue();
        });
    }

    private CommitFixture fixtureWithOld() {
        CommitFixture fixture = new CommitFixture(HADOOP, new Path(scratch + "/" + UUID.randomUUID()));
        commit(fixture.output(), KEEP, OLD);
        return fixture;
    }
}
