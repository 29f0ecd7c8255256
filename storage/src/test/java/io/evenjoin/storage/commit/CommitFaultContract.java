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

/** Crashes, errors and rivals at each call that a job makes to its file system. */
abstract class CommitFaultContract {
    private enum Outcome {
        COMMITTED,
        NOT_COMMITTED,
        UNKNOWN,
        CRASHED
    }

    /** An empty site whose root does not exist yet. */
    abstract CommitFixture newSite();

    @ParameterizedTest
    @CsvSource({
        "CRASH, KEEP", "CRASH, OVERWRITE", "DISK_FULL, KEEP", "DISK_FULL, OVERWRITE",
        "ANSWER_LOST, KEEP", "ANSWER_LOST, OVERWRITE", "CONTACT_LOST, KEEP", "CONTACT_LOST, OVERWRITE"
    })
    void theOutcomeIsTrueAndTheSameCommandSettlesIt(Fault fault, IfExists ifExists) throws IOException {
        Set<String> seen = new HashSet<>();
        for (int call = 0; ; call++) {
            CommitFixture site = siteFor(ifExists);
            String before = site.read();
            FaultInjector wire = FaultInjector.failing(call, fault);
            Outcome outcome = run(site, wire, "new", ifExists);
            if (!wire.tripped()) {
                break;
            }
            assertThat(site.read()).isIn(before, "new", NOTHING);
            String settled = settle(site);
            switch (outcome) {
                case COMMITTED -> assertThat(settled).as("%s", wire.calls()).isEqualTo("new");
                case NOT_COMMITTED -> assertThat(settled).as("%s", wire.calls()).isEqualTo(before);
                case UNKNOWN, CRASHED ->
                    assertThat(settled).as("%s", wire.calls()).isIn(before, "new");
            }
            seen.add(settled);
            site.run("new", ifExists);
            assertThat(site.read()).isEqualTo("new");
            assertThat(site.names()).containsExactly("out");
        }
        assertThat(seen).as("faults before and after the commit").hasSize(2);
    }

    /** Each call that changes anything times out, and takes effect at each later call of this job or of the next sweep. */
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

    /** A pattern. Each takes seconds on HDFS. */
    String delayedCalls() {
        return "rename.*/result, out]";
    }

    /** False if the call arrived after all others. */
    private boolean delay(IfExists ifExists, int call, int arrival) throws IOException {
        CommitFixture site = siteFor(ifExists);
        String before = site.read();
        FaultInjector delayed = FaultInjector.failing(call, Fault.DELAYED);
        FaultInjector clock = FaultInjector.pausing(arrival, delayed::arrive);
        FolderOutput faulty = site.destination().through(delayed::around).through(clock::around);
        Outcome outcome = outcome(catchThrowable(() -> site.run(faulty, "new", ifExists)));
        delayed.dropLeases();
        new DeadJobCleaner(clock.around(site.destination().store())).settle("out");
        delayed.arrive();

        assertThat(site.read())
                .as("call %d arrived before call %d of %s", call, arrival, clock.calls())
                .isIn(
                        switch (outcome) {
                            case COMMITTED -> List.of("new");
                            case NOT_COMMITTED -> List.of(before);
                            case UNKNOWN, CRASHED -> List.of(before, "new");
                        });
        return clock.tripped();
    }

    /**
     * A sweeper takes a job for dead before that has a folder, and is paused. The job sets the old result aside and dies,
     * and a second sweeper dies after fencing it.
     */
    @Test
    void aPausedSweeperThrowsAwayNothingThatItHasNotSeen() throws IOException {
        for (int call = 0; ; call++) {
            CommitFixture site = siteFor(OVERWRITE);
            Store store = site.destination().store();
            JobFolder job = JobFolder.forNewJob(store, "out");
            FaultInjector wire = FaultInjector.pausing(
                    call,
                    () -> assertThatCode(() -> {
                                store.makeFolder(job.staging());
                                store.makeFolder(job.result());
                                job.prepareToSetAside();
                                store.rename("out", job.previous());
                                job.fence();
                            })
                            .doesNotThrowAnyException());
            new JobFolder(wire.around(store), "out", job.jobId()).remove();

            assertThat(settle(site)).as("%s", wire.calls()).isEqualTo("old");
            if (!wire.tripped()) {
                break;
            }
        }
    }

    /** Before the job can look, it is taken for dead and its result is overwritten. Readers may have seen that. */
    @Test
    void aJobThatCannotTellWhetherItCommittedSaysSo() throws IOException {
        int publish = indexOfCall("rename.*/result, out]");
        CommitFixture site = siteFor(OVERWRITE);
        FaultInjector lost = FaultInjector.failing(publish, Fault.ANSWER_LOST);
        FaultInjector pause = FaultInjector.pausing(publish + 1, () -> {
            takeForDead(site, lost);
            site.run("later", OVERWRITE);
        });
        FolderOutput faulty = site.destination().through(lost::around).through(pause::around);

        assertThat(outcome(catchThrowable(() -> site.run(faulty, "new", OVERWRITE))))
                .isEqualTo(Outcome.UNKNOWN);
        assertThat(site.read()).isEqualTo("later");
    }

    @Test
    void nothingIsCleanedUpAfterAnUnknownOutcome() throws IOException {
        int publish = indexOfCall("rename.*/result, out]");
        CommitFixture site = siteFor(OVERWRITE);
        FaultInjector wire = FaultInjector.failing(publish + 1, Fault.DISK_FULL);

        assertThat(run(site, wire, "new", OVERWRITE)).isEqualTo(Outcome.UNKNOWN);
        assertThat(wire.calls()).hasSize(publish + 2);
    }

    @Test
    void aCrashWhileSettlingACrashLosesNothingEither() throws IOException {
        int publish = indexOfCall("rename.*/result, out]");
        for (int call = 0; ; call++) {
            CommitFixture site = siteFor(OVERWRITE);
            run(site, FaultInjector.failing(publish, Fault.CRASH), "new", OVERWRITE);
            assertThat(site.read()).isEqualTo(NOTHING);
            FaultInjector wire = FaultInjector.failing(call, Fault.CRASH);
            run(site, wire, "old", KEEP);

            assertThat(settle(site)).as("%s", wire.calls()).isEqualTo("old");
            if (!wire.tripped()) {
                break;
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void ofTwoRacingJobsOneWinsWhereverTheOtherIsPaused(IfExists ifExists) throws IOException {
        Set<String> winners = new HashSet<>();
        for (int call = 0; ; call++) {
            CommitFixture site = siteFor(ifExists);
            List<Outcome> outcomes = new ArrayList<>();
            FolderCommit rival = site.begin("rival", ifExists);
            FaultInjector wire = FaultInjector.pausing(call, () -> outcomes.add(finish(site, rival)));
            outcomes.add(run(site, wire, "new", ifExists));
            if (!wire.tripped()) {
                rival.close();
                break;
            }
            if (call < wire.calls().indexOf("makeRoot")) {
                // No race: the rival had committed before this job first looked.
                assertThat(outcomes).containsExactly(Outcome.COMMITTED, Outcome.COMMITTED);
                assertThat(site.read()).isEqualTo("new");
                continue;
            }
            assertThat(outcomes)
                    .as("%s", wire.calls())
                    .containsExactlyInAnyOrder(Outcome.COMMITTED, Outcome.NOT_COMMITTED);
            assertThat(site.read()).isEqualTo(outcomes.get(0) == Outcome.COMMITTED ? "rival" : "new");
            assertThat(site.names()).containsExactly("out");
            winners.add(site.read());
        }
        assertThat(winners).hasSize(2);
    }

    /** Even for a moment: a reader would find nothing, and a third job would take the gap for its turn. */
    @Test
    void aJobThatSawTheOldResultNeverMovesItsRivals() throws IOException {
        int setAside = indexOfCall("rename\\[out, .*");
        CommitFixture site = siteFor(OVERWRITE);
        FaultInjector wire = FaultInjector.pausing(setAside, () -> site.run("rival", OVERWRITE));

        assertThat(run(site, wire, "new", OVERWRITE)).isEqualTo(Outcome.NOT_COMMITTED);
        assertThat(wire.calls().get(setAside)).startsWith("rename[out, ");
        assertThat(wire.calls()).as("nothing had to be put back").noneMatch(call -> call.endsWith("/previous, out]"));
        assertThat(site.read()).isEqualTo("rival");
    }

    /** While a job pauses, a rival commits, and a third job sets the rival's result aside and dies. */
    @ParameterizedTest
    @EnumSource
    void aJobThatHasLostPutsNothingIntoALaterJobsGap(IfExists ifExists) throws IOException {
        int raced = 0;
        for (int call = indexOfCall("makeRoot"); ; call++) {
            CommitFixture site = siteFor(ifExists);
            List<Outcome> rivals = new ArrayList<>();
            FolderCommit rival = site.begin("rival", ifExists);
            FaultInjector wire = FaultInjector.pausing(call, () -> {
                rivals.add(finish(site, rival));
                dieInTheGap(site);
            });
            Outcome outcome = run(site, wire, "new", ifExists);
            if (!rivals.equals(List.of(Outcome.COMMITTED))) {
                rival.close();
                break;
            }
            assertThat(outcome).as("%s", wire.calls()).isEqualTo(Outcome.NOT_COMMITTED);
            assertThat(settle(site)).as("%s", wire.calls()).isEqualTo("rival");
            raced++;
        }
        assertThat(raced).isGreaterThan(10);
    }

    @Test
    void aPausedJobThatIsTakenForDeadCanDoNoHarmWhenItWakes() throws IOException {
        for (int call = 0; ; call++) {
            CommitFixture site = siteFor(OVERWRITE);
            List<FaultInjector> wire = new ArrayList<>();
            wire.add(FaultInjector.pausing(call, () -> takeForDead(site, wire.get(0))));
            Outcome outcome = run(site, wire.get(0), "new", OVERWRITE);

            assertThat(site.read()).isEqualTo(outcome == Outcome.COMMITTED ? "new" : "old");
            assertThat(site.names()).containsExactly("out");
            if (!wire.get(0).tripped()) {
                break;
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void ofManyRunsOfOneJobAtOnceOneCommitsAndAllSucceed(IfExists ifExists) {
        CommitFixture site = siteFor(ifExists);
        List<FolderCommit> runs = atOnce(Collections.nCopies(6, "new"), word -> site.begin(word, ifExists));
        List<Committed> results = atOnce(runs, commit -> {
            try (commit) {
                return site.finish(commit, "new");
            }
        });

        assertThat(results).filteredOn(result -> !result.alreadyThere()).hasSize(1);
        assertThat(results).extracting(Committed::manifest).containsOnly(Manifest.read(site.hadoop(), site.out()));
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

    private CommitFixture siteFor(IfExists ifExists) {
        CommitFixture site = newSite();
        if (ifExists == OVERWRITE) {
            site.run("old", KEEP);
        }
        return site;
    }

    private List<String> callsOf(IfExists ifExists) throws IOException {
        FaultInjector wire = FaultInjector.none();
        run(siteFor(ifExists), wire, "new", ifExists);
        return wire.calls();
    }

    private int indexOfCall(String pattern) throws IOException {
        List<String> calls = callsOf(OVERWRITE);
        return IntStream.range(0, calls.size())
                .filter(call -> calls.get(call).matches(pattern))
                .findFirst()
                .orElseThrow();
    }

    /** What a reader sees once the next job, whatever it is, has looked at the folder. */
    private static String settle(CommitFixture site) throws IOException {
        new DeadJobCleaner(site.destination().store()).settle("out");
        return site.read();
    }

    private static void takeForDead(CommitFixture site, FaultInjector wire) {
        try {
            wire.dropLeases();
            settle(site);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void dieInTheGap(CommitFixture site) {
        FaultInjector wire = FaultInjector.none();
        FolderCommit commit =
                (FolderCommit) site.destination().through(wire::around).begin(CommitFixture.job("third"), OVERWRITE);
        List<DataFile> files = List.of(site.write(commit, "a", "third"));
        assertThatThrownBy(() -> commit.publish(files, CommitFixture.report(1), step -> {
                    if (step == CommitStep.SET_ASIDE) {
                        throw new FaultInjector.Crash();
                    }
                }))
                .isInstanceOf(FaultInjector.Crash.class);
        assertThatCode(wire::dropLeases).doesNotThrowAnyException();
    }

    private static Outcome run(CommitFixture site, FaultInjector wire, String word, IfExists ifExists)
            throws IOException {
        Throwable failure = catchThrowable(() -> site.run(site.destination().through(wire::around), word, ifExists));
        wire.dropLeases();
        return outcome(failure);
    }

    private static Outcome finish(CommitFixture site, FolderCommit rival) {
        try (rival) {
            return outcome(catchThrowable(() -> site.finish(rival, "rival")));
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
        // The latter is how a toy task fails.
        assertThat(failure).isInstanceOfAny(EvenJoinException.class, UncheckedIOException.class);
        return Outcome.NOT_COMMITTED;
    }
}
