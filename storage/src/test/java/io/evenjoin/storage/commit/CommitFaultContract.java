package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.CommitFixture.NOTHING;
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
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Injects a crash, an error or a concurrent writer at each call that a job makes to its file system. */
abstract class CommitFaultContract {
    private enum Outcome {
        COMMITTED,
        NOT_COMMITTED,
        UNKNOWN,
        CRASHED
    }

    /** Creates a fixture whose root does not exist yet. */
    abstract CommitFixture newFixture();

    @ParameterizedTest
    @CsvSource({
        "CRASH, KEEP", "CRASH, OVERWRITE", "DISK_FULL, KEEP", "DISK_FULL, OVERWRITE",
        "REPLY_LOST, KEEP", "REPLY_LOST, OVERWRITE", "CONTACT_LOST, KEEP", "CONTACT_LOST, OVERWRITE"
    })
    void theOutcomeIsTrueAndTheSameCommandSettlesIt(Fault fault, IfExists ifExists) throws IOException {
        Set<String> seen = new HashSet<>();
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureFor(ifExists);
            String before = fixture.read();
            FaultInjector injector = FaultInjector.failing(call, fault);
            Outcome outcome = run(fixture, injector, "new", ifExists);
            if (!injector.triggered()) {
                break;
            }
            assertThat(fixture.read()).isIn(before, "new", NOTHING);
            String recovered = recover(fixture);
            switch (outcome) {
                case COMMITTED ->
                    assertThat(recovered).as("%s", injector.calls()).isEqualTo("new");
                case NOT_COMMITTED ->
                    assertThat(recovered).as("%s", injector.calls()).isEqualTo(before);
                case UNKNOWN, CRASHED ->
                    assertThat(recovered).as("%s", injector.calls()).isIn(before, "new");
            }
            seen.add(recovered);
            fixture.run("new", ifExists);
            assertThat(fixture.read()).isEqualTo("new");
            assertThat(fixture.names()).containsExactly("out");
        }
        assertThat(seen).as("faults before and after the commit").hasSize(2);
    }

    /**
     * Each call that changes anything times out, and takes effect at each later call of this job or of the clean-up.
     */
    @ParameterizedTest
    @EnumSource
    void aDelayedCallLosesNothingWheneverItArrives(IfExists ifExists) throws IOException {
        List<String> calls = callsOf(ifExists);
        for (int call = 0; call < calls.size(); call++) {
            if (calls.get(call).matches(delayedCalls())) {
                int arrival = call + 1;
                while (delay(ifExists, call, arrival)) {
                    arrival++;
                }
            }
        }
    }

    /** A pattern for the calls to delay. The default matches few, because each takes seconds on HDFS. */
    String delayedCalls() {
        return "rename.*/result, out]";
    }

    /** False if the call arrived after all others. */
    private boolean delay(IfExists ifExists, int call, int arrival) throws IOException {
        CommitFixture fixture = fixtureFor(ifExists);
        String before = fixture.read();
        FaultInjector delayed = FaultInjector.failing(call, Fault.DELAYED);
        FaultInjector clock = FaultInjector.pausing(arrival, delayed::arrive);
        FolderOutput faulty = fixture.output().withStore(delayed::around).withStore(clock::around);
        Outcome outcome = outcome(catchThrowable(() -> fixture.run(faulty, "new", ifExists)));
        delayed.dropLeases();
        new DeadJobCleaner(clock.around(fixture.output().store())).recover("out");
        delayed.arrive();

        assertThat(fixture.read())
                .as("call %d arrived before call %d of %s", call, arrival, clock.calls())
                .isIn(
                        switch (outcome) {
                            case COMMITTED -> List.of("new");
                            case NOT_COMMITTED -> List.of(before);
                            case UNKNOWN, CRASHED -> List.of(before, "new");
                        });
        return clock.triggered();
    }

    /**
     * A cleaner takes a job for dead before the job has a folder, and is paused. The job sets the old result aside and
     * dies, and a second cleaner dies after fencing it.
     */
    @Test
    void aPausedCleanerDeletesNothingThatItHasNotRolledBack() throws IOException {
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureFor(OVERWRITE);
            Store store = fixture.output().store();
            JobFolder job = JobFolder.forNewJob(store, "out");
            FaultInjector injector = FaultInjector.pausing(
                    call,
                    () -> assertThatCode(() -> {
                                job.create();
                                store.makeFolder(job.result());
                                job.prepareToSetAside();
                                store.rename("out", job.previous());
                                job.fence();
                            })
                            .doesNotThrowAnyException());
            new JobFolder(injector.around(store), "out", job.jobId()).remove();

            assertThat(recover(fixture)).as("%s", injector.calls()).isEqualTo("old");
            if (!injector.triggered()) {
                break;
            }
        }
    }

    /**
     * Before the job can check, it is taken for dead and its result is overwritten. Readers may have seen that result.
     */
    @Test
    void aJobThatCannotTellWhetherItCommittedSaysSo() throws IOException {
        int publish = indexOfCall("rename.*/result, out]");
        CommitFixture fixture = fixtureFor(OVERWRITE);
        FaultInjector lost = FaultInjector.failing(publish, Fault.REPLY_LOST);
        FaultInjector pause = FaultInjector.pausing(publish + 1, () -> {
            takeForDead(fixture, lost);
            fixture.run("later", OVERWRITE);
        });
        FolderOutput faulty = fixture.output().withStore(lost::around).withStore(pause::around);

        assertThat(outcome(catchThrowable(() -> fixture.run(faulty, "new", OVERWRITE))))
                .isEqualTo(Outcome.UNKNOWN);
        assertThat(fixture.read()).isEqualTo("later");
    }

    @Test
    void nothingIsCleanedUpAfterAnUnknownOutcome() throws IOException {
        int publish = indexOfCall("rename.*/result, out]");
        CommitFixture fixture = fixtureFor(OVERWRITE);
        FaultInjector injector = FaultInjector.failing(publish + 1, Fault.DISK_FULL);

        assertThat(run(fixture, injector, "new", OVERWRITE)).isEqualTo(Outcome.UNKNOWN);
        assertThat(injector.calls()).hasSize(publish + 2);
    }

    @Test
    void aCrashDuringRecoveryLosesNothing() throws IOException {
        int publish = indexOfCall("rename.*/result, out]");
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureFor(OVERWRITE);
            run(fixture, FaultInjector.failing(publish, Fault.CRASH), "new", OVERWRITE);
            assertThat(fixture.read()).isEqualTo(NOTHING);
            FaultInjector injector = FaultInjector.failing(call, Fault.CRASH);
            run(fixture, injector, "old", KEEP);

            assertThat(recover(fixture)).as("%s", injector.calls()).isEqualTo("old");
            if (!injector.triggered()) {
                break;
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void ofTwoRacingJobsOneWinsWhereverTheOtherIsPaused(IfExists ifExists) throws IOException {
        Set<String> winners = new HashSet<>();
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureFor(ifExists);
            List<Outcome> outcomes = new ArrayList<>();
            FolderCommit concurrent = fixture.begin("concurrent", ifExists);
            FaultInjector injector = FaultInjector.pausing(call, () -> outcomes.add(finish(fixture, concurrent)));
            outcomes.add(run(fixture, injector, "new", ifExists));
            if (!injector.triggered()) {
                concurrent.close();
                break;
            }
            if (injector.calls().stream().skip(call + 1).anyMatch(later -> later.startsWith("lease"))) {
                // No race: the other job had committed before this one first checked the output.
                assertThat(outcomes).containsExactly(Outcome.COMMITTED, Outcome.COMMITTED);
                assertThat(fixture.read()).isEqualTo("new");
                continue;
            }
            assertThat(outcomes)
                    .as("%s", injector.calls())
                    .containsExactlyInAnyOrder(Outcome.COMMITTED, Outcome.NOT_COMMITTED);
            assertThat(fixture.read()).isEqualTo(outcomes.get(0) == Outcome.COMMITTED ? "concurrent" : "new");
            assertThat(fixture.names()).containsExactly("out");
            winners.add(fixture.read());
        }
        assertThat(winners).hasSize(2);
    }

    /** Not even for a moment: a reader would find nothing, and a third job could publish in the swap window. */
    @Test
    void aJobThatSawTheOldResultNeverMovesAConcurrentWritersResult() throws IOException {
        int setAside = indexOfCall("rename\\[out, .*");
        CommitFixture fixture = fixtureFor(OVERWRITE);
        FaultInjector injector = FaultInjector.pausing(setAside, () -> fixture.run("concurrent", OVERWRITE));

        assertThat(run(fixture, injector, "new", OVERWRITE)).isEqualTo(Outcome.NOT_COMMITTED);
        assertThat(injector.calls().get(setAside)).startsWith("rename[out, ");
        assertThat(injector.calls())
                .as("nothing had to be put back")
                .noneMatch(call -> call.endsWith("/previous, out]"));
        assertThat(fixture.read()).isEqualTo("concurrent");
    }

    /** While a job is paused, a second commits, and a third sets the second's result aside and dies. */
    @ParameterizedTest
    @EnumSource
    void aJobThatHasLostPublishesNothingInALaterJobsSwapWindow(IfExists ifExists) throws IOException {
        int raced = 0;
        for (int call = indexOfCall("lease.*"); ; call++) {
            CommitFixture fixture = fixtureFor(ifExists);
            List<Outcome> concurrentOutcomes = new ArrayList<>();
            FolderCommit concurrent = fixture.begin("concurrent", ifExists);
            FaultInjector injector = FaultInjector.pausing(call, () -> {
                concurrentOutcomes.add(finish(fixture, concurrent));
                dieInTheSwapWindow(fixture);
            });
            Outcome outcome = run(fixture, injector, "new", ifExists);
            if (!concurrentOutcomes.equals(List.of(Outcome.COMMITTED))) {
                concurrent.close();
                break;
            }
            assertThat(outcome).as("%s", injector.calls()).isEqualTo(Outcome.NOT_COMMITTED);
            assertThat(recover(fixture)).as("%s", injector.calls()).isEqualTo("concurrent");
            raced++;
        }
        assertThat(raced).isGreaterThan(10);
    }

    @Test
    void aPausedJobThatIsTakenForDeadCanDoNoHarmWhenItWakes() throws IOException {
        for (int call = 0; ; call++) {
            CommitFixture fixture = fixtureFor(OVERWRITE);
            List<FaultInjector> injector = new ArrayList<>();
            injector.add(FaultInjector.pausing(call, () -> takeForDead(fixture, injector.get(0))));
            Outcome outcome = run(fixture, injector.get(0), "new", OVERWRITE);

            assertThat(fixture.read()).isEqualTo(outcome == Outcome.COMMITTED ? "new" : "old");
            assertThat(fixture.names()).containsExactly("out");
            if (!injector.get(0).triggered()) {
                break;
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void ofManyRunsOfOneJobAtOnceOneCommitsAndAllSucceed(IfExists ifExists) {
        CommitFixture fixture = fixtureFor(ifExists);
        List<FolderCommit> runs = atOnce(Collections.nCopies(6, "new"), word -> fixture.begin(word, ifExists));
        List<Committed> results = atOnce(runs, commit -> {
            try (commit) {
                return fixture.finish(commit, "new");
            }
        });

        assertThat(results).filteredOn(result -> !result.alreadyThere()).hasSize(1);
        assertThat(results)
                .extracting(Committed::manifest)
                .containsOnly(Manifest.read(fixture.hadoop(), fixture.out()));
    }

    @Test
    void theOldResultIsDeletedOnlyAfterTheNewIsDurable() throws IOException {
        int publish = indexOfCall("rename.*/result, out]");

        assertThat(indexOfCall("listDurable.*")).isLessThan(indexOfCall("rename\\[out, .*"));
        assertThat(callsOf(OVERWRITE).get(publish + 1)).isEqualTo("force[]");
        assertThat(indexOfCall("delete.*")).isGreaterThan(publish + 1);
    }

    private static <T, R> List<R> atOnce(List<T> items, Function<T, R> work) {
        List<CompletableFuture<R>> started = items.stream()
                .map(item -> CompletableFuture.supplyAsync(() -> work.apply(item), task -> new Thread(task).start()))
                .toList();
        return started.stream().map(CompletableFuture::join).toList();
    }

    private CommitFixture fixtureFor(IfExists ifExists) {
        CommitFixture fixture = newFixture();
        if (ifExists == OVERWRITE) {
            fixture.run("old", KEEP);
        }
        return fixture;
    }

    private List<String> callsOf(IfExists ifExists) throws IOException {
        FaultInjector injector = FaultInjector.none();
        run(fixtureFor(ifExists), injector, "new", ifExists);
        return injector.calls();
    }

    private int indexOfCall(String pattern) throws IOException {
        List<String> calls = callsOf(OVERWRITE);
        return IntStream.range(0, calls.size())
                .filter(call -> calls.get(call).matches(pattern))
                .findFirst()
                .orElseThrow();
    }

    /** What a reader sees after the next job has cleaned up. */
    private static String recover(CommitFixture fixture) throws IOException {
        new DeadJobCleaner(fixture.output().store()).recover("out");
        return fixture.read();
    }

    private static void takeForDead(CommitFixture fixture, FaultInjector injector) {
        try {
            injector.dropLeases();
            recover(fixture);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void dieInTheSwapWindow(CommitFixture fixture) {
        FaultInjector injector = FaultInjector.none();
        FolderCommit commit = (FolderCommit)
                fixture.output().withStore(injector::around).begin(CommitFixture.job("third"), OVERWRITE);
        failAfterSettingAside(fixture, commit);
        assertThatCode(injector::dropLeases).doesNotThrowAnyException();
    }

    /** Stops an overwrite between its two renames. */
    static void failAfterSettingAside(CommitFixture fixture, FolderCommit commit) {
        List<DataFile> files = List.of(fixture.write(commit, "a", "third"));
        assertThatThrownBy(() -> commit.publish(files, CommitFixture.report(1), step -> {
                    if (step == CommitStep.SET_ASIDE) {
                        throw new FaultInjector.Crash();
                    }
                }))
                .isInstanceOf(FaultInjector.Crash.class);
    }

    private static Outcome run(CommitFixture fixture, FaultInjector injector, String word, IfExists ifExists)
            throws IOException {
        Throwable failure =
                catchThrowable(() -> fixture.run(fixture.output().withStore(injector::around), word, ifExists));
        injector.dropLeases();
        return outcome(failure);
    }

    private static Outcome finish(CommitFixture fixture, FolderCommit concurrent) {
        try (concurrent) {
            return outcome(catchThrowable(() -> fixture.finish(concurrent, "concurrent")));
        }
    }

    private static Outcome outcome(Throwable failure) {
        if (failure == null) {
            return Outcome.COMMITTED;
        }
        if (failure instanceof FaultInjector.Crash) {
            return Outcome.CRASHED;
        }
        if (failure instanceof EvenJoinException e && e.code() == ErrorCode.COMMIT_UNKNOWN) {
            return Outcome.UNKNOWN;
        }
        // An UncheckedIOException is how the fixture's tasks fail.
        assertThat(failure).isInstanceOfAny(EvenJoinException.class, UncheckedIOException.class);
        return Outcome.NOT_COMMITTED;
    }
}
