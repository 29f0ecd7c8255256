package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.IfExists.KEEP;
import static io.evenjoin.storage.commit.IfExists.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitioned results and appends, with a fault at each call that a job makes to its file system. */
abstract class PartitionContract extends CommitFaultContract {
    private static final List<String> OLD = List.of("day=1/at=9%3A00 old", "day=2/at=9%3A00 old");
    private static final List<String> NEW = List.of("day=2/at=9%3A00 new", "day=3/at=8 new", "day=3/at=9 new");
    private static final List<String> ALL =
            Stream.concat(OLD.stream(), NEW.stream()).sorted().toList();

    private static final List<String> UPDATED = List.of("day=1/at=9%3A00 updated", "day=2/at=9%3A00 updated");

    /**
     * The faults to inject. The default has one, because each takes seconds on HDFS, where the flat commit gets them
     * all.
     */
    List<Fault> faults() {
        return List.of(Fault.CRASH);
    }

    /** Each such crash needs an interrupted commit first, which takes a second on HDFS. A local disk gets them all. */
    int callsBetweenCrashesOfARerun() {
        return 4;
    }

    @Test
    void manyFilesAreMovedAtATime() throws IOException {
        CommitFixture fixture = newFixture();
        List<String> old = IntStream.range(10, 50)
                .mapToObj(i -> "day=" + i + "/at=" + i % 2 + " old")
                .toList();
        List<String> added =
                old.stream().map(content -> content.replace("old", "new")).toList();

        appendCalmly(fixture, old);
        appendCalmly(fixture, added);

        assertThat(visible(fixture, "out"))
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(old.stream(), added.stream()).toList());
        CyclicBarrier all = new CyclicBarrier(old.size());
        PartitionFolders.changeAll(old, any -> Failable.get(() -> all.await(1, TimeUnit.MINUTES)));
    }

    /** The files move into their staged folders, and then into the output's. The fault hits the middle of each. */
    @Test
    @Tag("exhaustive")
    void anAppendThatFailsAmongParallelMovesAddsItsRowsOnce() throws IOException {
        List<String> old =
                IntStream.range(10, 30).mapToObj(i -> "day=" + i + " old").toList();
        List<String> added =
                old.stream().map(content -> content.replace("old", "new")).toList();
        List<String> all = Stream.concat(old.stream(), added.stream()).sorted().toList();
        CommitFixture counted = newFixture();
        FaultInjector counter = FaultInjector.none();
        appendCalmly(counted, old);
        commit(inPlace(counted, counter, appending(added)), KEEP, added);
        int[] moves = IntStream.range(0, counter.calls().size())
                .filter(call -> counter.calls().get(call).matches("rename.*day=\\d+/[^/]*]"))
                .toArray();
        assertThat(moves).hasSize(40);

        for (Fault fault : faults()) {
            for (int call : List.of(moves[10], moves[30])) {
                CommitFixture fixture = newFixture();
                appendCalmly(fixture, old);
                FaultInjector injector = FaultInjector.failing(call, fault);
                Throwable failure =
                        catchThrowable(() -> commit(inPlace(fixture, injector, appending(added)), KEEP, added));
                injector.dropLeases();

                assertThat(injector.triggered()).isTrue();
                if (failure == null || !isUnknown(failure)) {
                    assertThat(visible(fixture, "out")).as("%s", fault).isEqualTo(failure == null ? all : old);
                }
                if (failure != null) {
                    appendCalmly(fixture, added);
                }
                injector.arrive();
                assertThat(visible(fixture, "out")).as("%s", fault).isEqualTo(all);
                assertThat(hidden(fixture)).isEmpty();
            }
        }
    }

    @Test
    @Tag("exhaustive")
    void aPartitionedOverwriteIsAllOrNothing() throws IOException {
        for (Fault fault : faults()) {
            overwriteUnder(fault);
        }
    }

    @Test
    @Tag("exhaustive")
    void anAppendThatIsRunAgainUnlessItHasDeletedItsRecordAddsItsRowsOnce() throws IOException {
        for (Fault fault : faults()) {
            appendUnder(fault);
        }
    }

    private void overwriteUnder(Fault fault) throws IOException {
        Set<List<String>> seen = new HashSet<>();
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureWithOld();
            FaultInjector injector = FaultInjector.failing(call, fault);
            FolderOutput faulty = fixture.output().asInSpark().withStore(injector::around);
            Throwable failure = catchThrowable(() -> commit(faulty, OVERWRITE, NEW));
            injector.dropLeases();
            injector.arrive();

            assertThat(visible(fixture, "out")).isIn(OLD, NEW, List.of());
            new DeadJobCleaner(fixture.output().store()).recover("out");
            List<String> recovered = visible(fixture, "out");
            assertThat(recovered)
                    .as("%s", injector.calls())
                    .isIn(failure == null ? List.of(NEW) : isUnknown(failure) ? List.of(OLD, NEW) : List.of(OLD));
            seen.add(recovered);
            if (!injector.triggered()) {
                break;
            }
        }
        assertThat(seen).hasSize(2);
    }

    private void appendUnder(Fault fault) throws IOException {
        Set<List<String>> seen = new HashSet<>();
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureWithOld();
            FaultInjector injector = FaultInjector.failing(call, fault);
            Throwable failure = append(fixture, injector);

            List<String> visible = visible(fixture, "out");
            seen.add(visible);
            if (failure == null || !isUnknown(failure)) {
                assertThat(visible).as("%s", injector.calls()).isEqualTo(failure == null ? ALL : OLD);
            }
            if (failure != null && (!visible.equals(ALL) || !hasDeletedItsRecord(injector, call, fault))) {
                assertThat(append(fixture, FaultInjector.none())).isNull();
            } else if (injector.triggered()) {
                new DeadJobCleaner(inside(fixture).store()).cleanUp();
            }
            assertThat(hidden(fixture)).as("%s", injector.calls()).isEmpty();
            injector.arrive();
            assertThat(visible(fixture, "out")).as("%s", injector.calls()).isEqualTo(ALL);
            if (!injector.triggered()) {
                break;
            }
        }
        assertThat(seen)
                .as("nothing, all, and between the two renames if nobody rolls back: a new folder comes whole")
                .hasSize(fault == Fault.CRASH || fault == Fault.CONTACT_LOST ? 3 : 2);
    }

    private static boolean hasDeletedItsRecord(FaultInjector injector, int faultyCall, Fault fault) {
        return injector.calls().stream()
                .limit(fault == Fault.CRASH ? faultyCall : faultyCall + 1)
                .anyMatch(call -> call.matches("delete.*moves.json]"));
    }

    /** The user has added the missing rows, and relies on those that had arrived. */
    @Test
    void otherAppendsLeaveTheRowsOfAnInterruptedOne() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        dieHalfwayThroughAnAppend(fixture).dropLeases();

        appendAsAnotherRun(fixture, NEW.subList(0, 1));
        assertThat(visible(fixture, "out")).isEqualTo(ALL);

        appendAsAnotherRun(fixture, List.of("day=4/at=1 next"));
        assertThat(visible(fixture, "out")).containsAll(ALL).hasSize(ALL.size() + 1);
    }

    /** A caller runs a write again after any error but COMMIT_UNKNOWN. */
    @Test
    void anUncheckedFailureAfterTheFirstMoveIsNotReportedAsAFailedWrite() throws IOException {
        List<String> calls = callsOfAnAppend();
        for (int call = calls.indexOf("exists[day=3]"); call < calls.size(); call++) {
            CommitFixture fixture = fixtureWithOld();
            Throwable failure = append(fixture, FaultInjector.pausing(call, () -> {
                throw new IllegalStateException("Input/output error");
            }));

            if (!isUnknown(failure)) {
                assertThat(visible(fixture, "out")).as(calls.get(call)).isEqualTo(failure == null ? ALL : OLD);
            }
        }
    }

    @Test
    void aRerunReplacesAnInterruptedAppendAfterOthersToo() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        dieHalfwayThroughAnAppend(fixture).dropLeases();
        appendAsAnotherRun(fixture, List.of("day=4/at=1 next"));

        assertThat(append(fixture, FaultInjector.none())).isNull();

        assertThat(visible(fixture, "out")).containsAll(ALL).hasSize(ALL.size() + 1);
        assertThat(hidden(fixture)).isEmpty();
    }

    @Test
    @Tag("exhaustive")
    void aRerunThatCrashesLeavesTheRestToTheNextRerun() throws IOException {
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureWithOld();
            dieHalfwayThroughAnAppend(fixture).dropLeases();
            FaultInjector injector = FaultInjector.failing(call, Fault.CRASH);
            Throwable unused = append(fixture, injector);
            if (!hasDeletedItsRecord(injector, call, Fault.CRASH)) {
                assertThat(append(fixture, FaultInjector.none())).isNull();
            }

            assertThat(visible(fixture, "out")).as("%s", injector.calls()).isEqualTo(ALL);
            if (!injector.triggered()) {
                break;
            }
        }
    }

    /** The rerun would give other rows, and may crash too. */
    @Test
    @Tag("exhaustive")
    void aRerunThatIsNotRepeatableCompletesAnInterruptedAppend() throws IOException {
        Statement statement = new Statement(
                files -> List.of(), folders -> Optional.of(Statement.Digest.ofRows(NEW.toString())), Optional.empty());
        for (int call = 0; ; call += callsBetweenCrashesOfARerun()) {
            CommitFixture fixture = fixtureWithOld();
            dieHalfwayThroughAnAppend(fixture).dropLeases();
            FaultInjector injector = FaultInjector.failing(call, Fault.CRASH);
            Throwable unused =
                    catchThrowable(() -> inPlace(fixture, injector, statement).finishInterrupted());
            injector.dropLeases();
            assertThat(visible(fixture, "out")).as("%s", injector.calls()).containsAll(NEW.subList(1, 3));
            if (!visible(fixture, "out").equals(ALL)) {
                assertThat(inPlace(fixture, FaultInjector.none(), statement).finishInterrupted())
                        .as("%s", injector.calls())
                        .isPresent();
            }

            assertThat(visible(fixture, "out")).as("%s", injector.calls()).isEqualTo(ALL);
            if (!injector.triggered()) {
                assertThat(hidden(fixture)).isEmpty();
                break;
            }
        }
    }

    /** On HDFS, a lease outlives a driver on another machine by a minute. */
    @Test
    void aRerunWaitsUntilItsPredecessorIsKnownToBeDead() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        FaultInjector dead = dieHalfwayThroughAnAppend(fixture);
        int longAfterItsUsualEnd = callsOfAnAppend().size() + 10;
        FaultInjector rerun = FaultInjector.pausing(
                longAfterItsUsualEnd, () -> assertThatCode(dead::dropLeases).doesNotThrowAnyException());

        assertThat(append(fixture, rerun)).isNull();
        assertThat(visible(fixture, "out")).isEqualTo(ALL);
    }

    @Test
    @Tag("exhaustive")
    void eachReplacedPartitionIsOldOrNewAndARerunMakesAllNew() throws IOException {
        List<String> contents = NEW.subList(0, 2);
        List<String> replaced = List.of(OLD.get(0), NEW.get(0), NEW.get(1));
        Statement statement = replacingWritten(Optional.empty(), Optional.empty());
        for (Fault fault : faults()) {
            Set<List<String>> seen = new HashSet<>();
            for (int call = 0; ; call++) {
                CommitFixture fixture = fixtureWithOld();
                FaultInjector injector = FaultInjector.failing(call, fault);
                Throwable failure = replace(fixture, injector, statement, contents);
                new DeadJobCleaner(inside(fixture).store()).cleanUp();

                List<String> recovered = visible(fixture, "out");
                seen.add(recovered);
                assertThat(recovered)
                        .as("%s", injector.calls())
                        .isIn(
                                failure == null
                                        ? List.of(replaced)
                                        : isUnknown(failure)
                                                ? List.of(OLD, replaced.subList(0, 2), replaced)
                                                : List.of(OLD));
                if (!recovered.equals(replaced)) {
                    assertThat(replace(fixture, FaultInjector.none(), statement, contents))
                            .isNull();
                }
                injector.arrive();
                assertThat(visible(fixture, "out")).as("%s", injector.calls()).isEqualTo(replaced);
                if (!injector.triggered()) {
                    assertThat(hidden(fixture)).isEmpty();
                    break;
                }
            }
            assertThat(seen).hasSize(fault == Fault.CRASH || fault == Fault.CONTACT_LOST ? 3 : 2);
        }
    }

    /** One of the two is paused at each call, while the other runs until it has ended or is waiting for the first. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Tag("exhaustive")
    void anAppendAndAnOverwriteOfItsPartitionEndAsIfOneHadRunFirst(boolean appendIsPaused) throws IOException {
        List<String> added = List.of("day=2/at=9%3A00 one", "day=2/at=9%3A00 two");
        Statement overwrite = replacingWritten(Optional.empty(), Optional.empty());
        Set<List<String>> seen = new HashSet<>();
        for (int call = 0; ; call += callsBetweenCrashesOfARerun()) {
            CommitFixture fixture = fixtureWithOld();
            Consumer<FaultInjector> appends =
                    injector -> commit(inPlace(fixture, injector, appending(added)), KEEP, added);
            Consumer<FaultInjector> overwrites =
                    injector -> commit(inPlace(fixture, injector, overwrite), OVERWRITE, UPDATED);
            List<CompletableFuture<Void>> other = new ArrayList<>();
            FaultInjector injector = FaultInjector.pausing(
                    call, () -> other.add(runUntilItWaits(appendIsPaused ? overwrites : appends)));
            (appendIsPaused ? appends : overwrites).accept(injector);
            if (!injector.triggered()) {
                break;
            }
            other.get(0).join();

            assertThat(visible(fixture, "out"))
                    .as("paused at %d of %s", call, injector.calls())
                    .isIn(UPDATED, List.of(UPDATED.get(0), added.get(0), added.get(1), UPDATED.get(1)));
            seen.add(visible(fixture, "out"));
        }
        assertThat(seen).hasSize(2);
    }

    /** A job that waits for another reads its record again and again. */
    private static CompletableFuture<Void> runUntilItWaits(Consumer<FaultInjector> job) {
        CompletableFuture<Void> waits = new CompletableFuture<>();
        AtomicInteger reads = new AtomicInteger();
        FaultInjector watched = FaultInjector.none().telling(call -> {
            if (call.matches("read.*staging.*moves.json]") && reads.incrementAndGet() == 5) {
                waits.complete(null);
            }
        });
        CompletableFuture<Void> ended =
                CompletableFuture.runAsync(() -> job.accept(watched), task -> new Thread(task).start());
        CompletableFuture.anyOf(waits, ended).join();
        return ended;
    }

    /** Spark reads the files that a glob matches and those directly in the folders that it matches, hidden or not. */
    @Test
    void stagedFilesLieAsDeepAsThoseOfSparksOwnWriter() throws IOException {
        CommitFixture fixture = newFixture();
        fixture.run("old", KEEP);
        try (FolderCommit commit = fixture.begin("new", OVERWRITE)) {
            fixture.write(commit, "loser", "a losing attempt");
            failAfterSettingAside(fixture, commit);

            for (String glob : List.of("*/*.parquet", "*/*/*.parquet", "*/*/*/*.parquet")) {
                assertThat(fixture.files().globStatus(new Path(fixture.root(), glob)))
                        .isEmpty();
            }
        }
    }

    @Test
    @KnownBug("W21")
    void aReaderSeesAllOfAnAppendOrNone() {
        assertThat(seenDuring(appending(NEW), NEW)).isSubsetOf(List.of(OLD, ALL));
    }

    @Test
    @KnownBug("W21")
    void aReaderSeesAllTheReplacedPartitionsChangeAtOnce() {
        assertThat(seenDuring(replacingWritten(Optional.empty(), Optional.empty()), UPDATED))
                .isSubsetOf(List.of(OLD, UPDATED));
    }

    private Set<List<String>> seenDuring(Statement statement, List<String> contents) {
        CommitFixture fixture = fixtureWithOld();
        Set<List<String>> seen = new HashSet<>();
        FaultInjector reader =
                FaultInjector.none().telling(call -> seen.add(Failable.get(() -> visible(fixture, "out"))));
        commit(inPlace(fixture, reader, statement), OVERWRITE, contents);
        return seen;
    }

    /** The power fails at each call, and empties the record unless that has been forced. */
    @Test
    void aPowerLossLeavesEachReplacedPartitionOldOrNew() throws IOException {
        Statement statement = replacingWritten(Optional.empty(), Optional.empty());
        for (int call = 0; ; call += callsBetweenCrashesOfARerun()) {
            CommitFixture fixture = fixtureWithOld();
            FaultInjector injector = FaultInjector.failing(call, Fault.CRASH);
            Throwable unused = replace(fixture, injector, statement, UPDATED);
            if (injector.calls().stream().limit(call).noneMatch(made -> made.matches("force.*moves.json]"))) {
                emptyTheRecord(fixture);
            }
            new DeadJobCleaner(inside(fixture).store()).cleanUp();

            assertThat(visible(fixture, "out"))
                    .as("%s", injector.calls())
                    .isIn(OLD, List.of(UPDATED.get(0), OLD.get(1)), UPDATED);
            if (!injector.triggered()) {
                break;
            }
        }
    }

    @Test
    void aPartitionThatWasSetAsideOutlivesADamagedRecord() throws IOException {
        Statement statement = replacingWritten(Optional.empty(), Optional.empty());
        CommitFixture fixture = fixtureWithInterrupted(statement);
        emptyTheRecord(fixture);

        assertThatThrownBy(inPlace(fixture, FaultInjector.none(), statement)::requireNothingDisplaced)
                .hasMessageContainingAll("[OUTPUT_EXISTS]", JobFolder.ASIDE);
        String job =
                new DeadJobCleaner(inside(fixture).store()).folders().get(0).fenced();
        assertThat(visible(fixture, "out/" + job + JobFolder.ASIDE + "/1")).containsExactly(" old");
    }

    private static void emptyTheRecord(CommitFixture fixture) throws IOException {
        for (JobFolder job : new DeadJobCleaner(inside(fixture).store()).folders()) {
            String record = "out/" + job.movesFile();
            if (fixture.files().exists(new Path(fixture.root(), record))) {
                fixture.put(record, "");
            }
        }
    }

    /** Its input has changed, so joining again would update some rows twice. The rerun may crash too. */
    @Test
    @Tag("exhaustive")
    void aRerunFinishesAnInterruptedOverwriteOfItsOwnInput() throws IOException {
        Statement statement = replacingWritten(Optional.of("update"), Optional.empty());
        for (int call = 0; ; call += callsBetweenCrashesOfARerun()) {
            CommitFixture fixture = fixtureWithInterrupted(statement);
            FaultInjector injector = FaultInjector.failing(call, Fault.CRASH);
            Throwable unused = catchThrowable(() -> rerun(inPlace(fixture, injector, statement)));
            injector.dropLeases();
            if (!hasDeletedItsRecord(injector, call, Fault.CRASH)) {
                assertThat(rerun(inPlace(fixture, FaultInjector.none(), statement)))
                        .as("%s", injector.calls())
                        .isPresent();
            }

            assertThat(visible(fixture, "out")).as("%s", injector.calls()).isEqualTo(UPDATED);
            if (!injector.triggered()) {
                assertThat(hidden(fixture)).isEmpty();
                break;
            }
        }
    }

    @Test
    void anInterruptedOverwriteIsNotFinishedByAnotherStatementOrOverNewerRows() throws IOException {
        Statement statement = replacingWritten(Optional.of("update"), Optional.empty());
        CommitFixture fixture = fixtureWithInterrupted(statement);

        Statement other = replacingWritten(Optional.of("other"), Optional.empty());
        assertThatThrownBy(() -> rerun(inPlace(fixture, FaultInjector.none(), other)))
                .hasMessageContaining("[AMBIGUOUS_RERUN]");
        appendCalmly(fixture, List.of("day=2/at=9%3A00 young"));
        assertThatThrownBy(() -> rerun(inPlace(fixture, FaultInjector.none(), statement)))
                .hasMessageContaining("[AMBIGUOUS_RERUN]");

        assertThat(visible(fixture, "out")).containsExactly(UPDATED.get(0), OLD.get(1), "day=2/at=9%3A00 young");
    }

    private static Optional<Committed> rerun(InPlaceOutput output) {
        output.recover();
        return output.finishInterrupted();
    }

    /** Its new partitions are not in the table yet, so the user will run it again. */
    @Test
    void anAppendIsInterruptedUntilTheCatalogKnowsOfIt() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        AtomicInteger calls = new AtomicInteger();
        Statement statement = new Statement(
                files -> List.of(), folders -> Optional.of(Statement.Digest.ofRows("append")), Optional.of(files -> {
                    if (calls.incrementAndGet() == 1) {
                        throw new IllegalStateException("The metastore is down");
                    }
                }));

        assertThatThrownBy(() -> commit(inPlace(fixture, FaultInjector.none(), statement), KEEP, NEW))
                .hasMessageContainingAll("[COMMIT_UNKNOWN]", "The metastore is down");
        commit(inPlace(fixture, FaultInjector.none(), statement), KEEP, NEW);

        assertThat(visible(fixture, "out")).isEqualTo(ALL);
        assertThat(hidden(fixture)).isEmpty();
    }

    /** Creating a table in a catalog may have made the missing folder again. */
    @Test
    void anAppendFirstPutsBackAFolderThatADeadOverwriteHasSetAside() throws IOException {
        FaultInjector calm = FaultInjector.none();
        commit(fixtureWithOld().output().asInSpark().withStore(calm::around), OVERWRITE, UPDATED);
        int secondRename = IntStream.range(0, calm.calls().size())
                .filter(call -> calm.calls().get(call).matches("rename.*/result, out]"))
                .findFirst()
                .orElseThrow();
        for (boolean madeAgain : List.of(false, true)) {
            CommitFixture fixture = fixtureWithOld();
            FaultInjector crash = FaultInjector.failing(secondRename, Fault.CRASH);
            Throwable unused = catchThrowable(
                    () -> commit(fixture.output().asInSpark().withStore(crash::around), OVERWRITE, UPDATED));
            crash.dropLeases();
            assertThat(fixture.files().exists(fixture.out())).isFalse();
            if (madeAgain) {
                // The user may have truncated the table, so the old files must neither return nor be deleted.
                fixture.files().mkdirs(fixture.out());
                MissingFiles missing =
                        new MissingFiles(fixture.hadoop(), fixture.out().toString());
                String error = catchThrowable(missing::restore).getMessage();
                assertThat(error).contains("[OUTPUT_EXISTS]");
                assertThat(visible(fixture, "out")).isEmpty();
                assertThat(visible(fixture, error.replaceAll("(?s).*/(\\.out\\.evenjoin\\S*/previous).*", "$1")))
                        .isEqualTo(OLD);
                fixture.files().delete(fixture.out(), false);
            }

            appendCalmly(fixture, NEW);

            assertThat(visible(fixture, "out")).isEqualTo(ALL);
        }
    }

    /** The overwrite names the partition, its parent or the table, and the reader one of the others. */
    @ParameterizedTest
    @CsvSource({"/y=1/day=1, '', ''", "/y=1, day=1, ''", "'', y=1/day=1, /y=1"})
    void aReaderAtAnotherLevelPutsBackAPartitionThatWasSetAside(String written, String partition, String read)
            throws IOException {
        boolean isReplaced = false;
        for (int call = 0; !isReplaced; call++) {
            CommitFixture fixture = newFixture();
            fixture.put("out/y=1/day=1/old.parquet", "old");
            String path = fixture.out() + written;
            FolderOutput folder = FolderOutput.of(fixture.hadoop(), path).asInSpark();
            FaultInjector injector = FaultInjector.failing(call, Fault.CRASH);
            Output output = partition.isEmpty()
                    ? folder.withStore(injector::around)
                    : new InPlaceOutput(
                            folder,
                            FolderOutput.of(fixture.hadoop(), path + "/" + InPlaceOutput.NAME)
                                    .withStore(injector::around),
                            replacingWritten(Optional.empty(), Optional.empty()));
            assertThatThrownBy(() -> commit(output, OVERWRITE, List.of(partition + " new")))
                    .isInstanceOf(FaultInjector.Crash.class);
            injector.dropLeases();

            MissingFiles.restoreIfAny(fixture.hadoop(), new Path(fixture.out() + read));

            List<String> rows = visible(fixture, "out");
            assertThat(rows).as("after %s", injector.calls()).isIn(List.of("y=1/day=1 old"), List.of("y=1/day=1 new"));
            isReplaced = rows.get(0).endsWith("new");
        }
    }

    @Test
    void anOverwriteOfADeepPartitionLeavesNothingAboveIt() throws IOException {
        CommitFixture fixture = newFixture();
        fixture.put("out/y=1/day=1/old.parquet", "old");

        commit(FolderOutput.of(fixture.hadoop(), fixture.out() + "/y=1/day=1"), OVERWRITE, List.of(" new"));

        assertThat(hidden(fixture)).isEmpty();
    }

    @Test
    void anOverwriteAlsoRemovesADeadAppend() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        dieHalfwayThroughAnAppend(fixture).dropLeases();
        commit(fixture.output().asInSpark(), OVERWRITE, NEW);

        assertThat(visible(fixture, "out")).isEqualTo(NEW);
        assertThat(hidden(fixture)).isEmpty();
    }

    @Test
    void aPartitionedTableIsReplacedOnlyUnderSparksRules() throws IOException {
        CommitFixture fixture = fixtureWithOld();
        assertThatThrownBy(() -> fixture.run("flat", OVERWRITE)).hasMessageContaining("holds day=1");

        fixture.put("out/day=1/notes.txt", "old");
        commit(fixture.output().asInSpark(), OVERWRITE, NEW);
        assertThat(visible(fixture, "out")).isEqualTo(NEW);
    }

    @Test
    void aPartitionedResultCountsAsARepeat() {
        CommitFixture fixture = fixtureWithOld();

        assertThat(fixture.output().begin(CommitFixture.job(OLD.toString()), KEEP))
                .isInstanceOf(Committed.class);
    }

    private CommitFixture fixtureWithOld() {
        CommitFixture fixture = newFixture();
        commit(fixture.output(), KEEP, OLD);
        return fixture;
    }

    private static FolderOutput inside(CommitFixture fixture) {
        return FolderOutput.of(fixture.hadoop(), fixture.out() + "/" + InPlaceOutput.NAME);
    }

    /** Runs an append and ends its process. Returns its failure, or null. */
    private static Throwable append(CommitFixture fixture, FaultInjector injector) throws IOException {
        Throwable failure = appendAndKeepLease(fixture, injector);
        injector.dropLeases();
        return failure;
    }

    private static Throwable appendAndKeepLease(CommitFixture fixture, FaultInjector injector) {
        Output output = inPlace(fixture, injector, appending(NEW));
        return catchThrowable(() -> commit(output, KEEP, NEW));
    }

    private static void appendCalmly(CommitFixture fixture, List<String> contents) {
        commit(inPlace(fixture, FaultInjector.none(), appending(contents)), KEEP, contents);
    }

    /** Another plan alone does not prove that it is no rerun, as another run id does. */
    private void appendAsAnotherRun(CommitFixture fixture, List<String> contents) throws IOException {
        assertThat(catchThrowable(() -> appendCalmly(fixture, contents))).hasMessageContaining("[AMBIGUOUS_RERUN]");
        Statement plain = appending(contents);
        RerunPolicy ofAnotherRun =
                new RerunPolicy(RerunPolicy.Choice.FAIL, true, text -> true, folders -> false, () -> false);
        Statement statement = new Statement(plain.replaced(), plain.digest(), plain.catalog(), ofAnotherRun);
        commit(inPlace(fixture, FaultInjector.none(), statement), KEEP, contents);
    }

    static Statement appending(List<String> contents) {
        return new Statement(
                files -> List.of(),
                folders -> Optional.of(Statement.Digest.ofRows(contents.toString())),
                Optional.empty());
    }

    static Statement replacingWritten(Optional<String> digest, Optional<Consumer<List<DataFile>>> catalog) {
        return new Statement(
                files -> files.stream().map(DataFile::folder).distinct().toList(),
                folders -> digest.map(Statement.Digest::ofRows),
                catalog,
                new RerunPolicy(RerunPolicy.Choice.FAIL, false, text -> false, folders -> false, () -> false));
    }

    static InPlaceOutput inPlace(CommitFixture fixture, FaultInjector injector, Statement statement) {
        return new InPlaceOutput(fixture.output(), inside(fixture).withStore(injector::around), statement);
    }

    /** Runs an overwrite of partitions and ends its process. Returns its failure, or null. */
    private static Throwable replace(
            CommitFixture fixture, FaultInjector injector, Statement statement, List<String> contents)
            throws IOException {
        Throwable failure = catchThrowable(() -> commit(inPlace(fixture, injector, statement), OVERWRITE, contents));
        injector.dropLeases();
        return failure;
    }

    /** Crashes an overwrite when it has replaced day=1, and has set day=2 aside. */
    private CommitFixture fixtureWithInterrupted(Statement statement) throws IOException {
        FaultInjector calm = FaultInjector.none();
        assertThat(replace(fixtureWithOld(), calm, statement, UPDATED)).isNull();
        int lastMove = IntStream.range(0, calm.calls().size())
                .filter(call -> calm.calls().get(call).matches("rename.*, day=2/[^/]*"))
                .findFirst()
                .orElseThrow();
        CommitFixture fixture = fixtureWithOld();
        assertThat(replace(fixture, FaultInjector.failing(lastMove, Fault.CRASH), statement, UPDATED))
                .isNotNull();
        assertThat(visible(fixture, "out")).containsExactly(UPDATED.get(0));
        return fixture;
    }

    private List<String> callsOfAnAppend() throws IOException {
        FaultInjector injector = FaultInjector.none();
        assertThat(append(fixtureWithOld(), injector)).isNull();
        return injector.calls();
    }

    /** Crashes an append after its new folder's rename, and before its file's rename. */
    private FaultInjector dieHalfwayThroughAnAppend(CommitFixture fixture) throws IOException {
        int lastMove = callsOfAnAppend().indexOf("exists[day=3]") + 2;
        FaultInjector injector = FaultInjector.failing(lastMove, Fault.CRASH);
        assertThat(appendAndKeepLease(fixture, injector)).isInstanceOf(FaultInjector.Crash.class);
        assertThat(visible(fixture, "out")).hasSize(ALL.size() - 1);
        return injector;
    }

    private static boolean isUnknown(Throwable failure) {
        return failure instanceof FaultInjector.Crash
                || (failure instanceof EvenJoinException e && e.code() == ErrorCode.COMMIT_UNKNOWN);
    }

    /** @param contents for each file, its folder, a space and its text */
    static void commit(Output output, IfExists ifExists, List<String> contents) {
        commit(output, ifExists, contents, step -> {});
    }

    static void commit(Output output, IfExists ifExists, List<String> contents, Consumer<CommitStep> steps) {
        try (PendingCommit commit = (PendingCommit) output.begin(CommitFixture.job(contents.toString()), ifExists)) {
            var source = commit.staging().filesOf(FileKind.PLAIN, "task");
            List<DataFile> files = new ArrayList<>();
            for (String content : contents) {
                String[] folderAndText = content.split(" ", -1);
                var file = source.create();
                try (OutputStream stream = file.stream()) {
                    stream.write(folderAndText[1].getBytes(StandardCharsets.UTF_8));
                }
                DataFile written = new DataFile(file.name(), 1, folderAndText[1].length());
                files.add(folderAndText[0].isEmpty() ? written : written.in(folderAndText[0]));
            }
            commit.publish(files, CommitFixture.report(files.size()), steps);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FileStatus[] hidden(CommitFixture fixture) throws IOException {
        return fixture.files().listStatus(fixture.out(), path -> path.getName().startsWith("."));
    }

    /** What a reader of Parquet finds, in the form that {@link #commit} takes. */
    static List<String> visible(CommitFixture fixture, String folder) throws IOException {
        List<String> contents = new ArrayList<>();
        Path path = new Path(fixture.root(), folder);
        for (FileStatus child : fixture.files().exists(path) ? fixture.files().listStatus(path) : new FileStatus[0]) {
            String name = child.getPath().getName();
            if (name.matches("[._].*")) {
                continue;
            }
            if (child.isDirectory()) {
                visible(fixture, folder + "/" + name)
                        .forEach(inner -> contents.add(name + (inner.startsWith(" ") ? "" : "/") + inner));
            } else {
                contents.add(" " + fixture.text(folder + "/" + name));
            }
        }
        return contents.stream().sorted().toList();
    }
}
