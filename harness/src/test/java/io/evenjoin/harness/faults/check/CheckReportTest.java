package io.evenjoin.harness.faults.check;

import static io.evenjoin.harness.faults.check.HistoryBuilder.COMMITTED;
import static io.evenjoin.harness.faults.check.HistoryBuilder.FAILED;
import static io.evenjoin.harness.faults.check.HistoryBuilder.FULL;
import static io.evenjoin.harness.faults.check.HistoryBuilder.INNER;
import static io.evenjoin.harness.faults.check.HistoryBuilder.KILLED;
import static io.evenjoin.harness.faults.check.HistoryBuilder.OCCUPIED;
import static io.evenjoin.harness.faults.check.HistoryBuilder.committed;
import static io.evenjoin.harness.faults.history.FaultKind.FREEZE;
import static io.evenjoin.harness.faults.history.FaultKind.KILL;
import static io.evenjoin.harness.faults.history.FaultKind.PARTITION;
import static io.evenjoin.harness.faults.history.FaultKind.POWER_LOSS;
import static io.evenjoin.harness.faults.history.Read.Observation.DAMAGED;
import static io.evenjoin.harness.faults.history.Read.Observation.NOTHING;
import static io.evenjoin.harness.faults.history.Read.Observation.UNREACHABLE;
import static io.evenjoin.harness.faults.history.Read.Purpose.AUDIT;
import static io.evenjoin.harness.faults.history.Read.Purpose.POLL;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Inspection;
import io.evenjoin.harness.faults.history.Recorder;
import io.evenjoin.harness.faults.history.Reply;
import io.evenjoin.harness.faults.history.SubmitMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants a violation of each promise, and expects that promise to be named, and no other. */
class CheckReportTest {
    private static final Fingerprint ONE_ROW_SWAPPED = new Fingerprint(INNER.rows(), INNER.columns(), "12");
    private static final Fingerprint HALF = new Fingerprint(INNER.rows() / 2, INNER.columns(), "5");

    private final HistoryBuilder builder = new HistoryBuilder();

    @Test
    void acceptsARoughHistoryThatKeepsEveryPromise(@TempDir Path folder) throws IOException {
        builder.job(0, 100, INNER, FAILED).fault(5, 101, KILL, "w1", "w2", "w3").read(102, AUDIT, NOTHING);
        builder.job(110, 120, INNER, KILLED).fault(119, 121, KILL, "client").poll(119, INNER, "a");
        builder.job(130, 135, INNER, COMMITTED).job(130, 135, FULL, OCCUPIED);
        builder.fault(136, 140, POWER_LOSS, "coordinator")
                .read(137, POLL, UNREACHABLE)
                .audit(141, INNER, "a");
        builder.overwrite(150, 230, FULL, COMMITTED).fault(155, 231, FREEZE, "w1", "w2");
        builder.poll(200, INNER, "a").poll(229, FULL, "b").audit(240, FULL, "b");
        Recorder recorder = new Recorder(folder.resolve("history.jsonl"));
        builder.history().events().forEach(recorder::record);

        History reread = History.read(List.of(recorder.file()));

        assertThat(reread).isEqualTo(builder.history());
        assertThat(new CheckReport(reread).broken()).isEmpty();
    }

    @Test
    void catchesAWrongRowBehindTheRightCount() {
        builder.job(0, 10, INNER, COMMITTED).audit(11, ONE_ROW_SWAPPED, "a");
        assertBroken(Promise.EXACT, Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesAWrongReportedCount() {
        builder.job(0, 10, HALF, COMMITTED).audit(11, HALF, "a");
        assertBroken(Promise.EXACT);
    }

    @Test
    void catchesAnOverwriteThatKeptTheOldResult() {
        builder.job(0, 10, INNER, COMMITTED)
                .audit(11, INNER, "a")
                .overwrite(20, 30, FULL, COMMITTED)
                .audit(31, INNER, "a");
        assertBroken(Promise.EXACT);
    }

    @Test
    void catchesAGlimpseOfHalfTheResult() {
        builder.job(0, 10, INNER, COMMITTED).poll(9, HALF, "a").audit(11, INNER, "a", "b");
        assertBroken(Promise.ALL_OR_NOTHING, Promise.ONE_WINNER);
    }

    @Test
    void catchesAGlimpseOfAnUnfinishedFile() {
        builder.job(0, 10, INNER, COMMITTED).read(9, POLL, DAMAGED).audit(11, INNER, "a");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesAResultLeftByAFailedJob() {
        builder.job(0, 10, INNER, FAILED).fault(5, 11, FREEZE, "coordinator").audit(12, INNER, "a");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesTwoWinnersOfOneFolder() {
        builder.job(0, 10, INNER, COMMITTED).job(0, 10, FULL, COMMITTED).audit(11, FULL, "b");
        assertBroken(Promise.EXACT);
    }

    @Test
    void acceptsOneWinnerOfTwoOverwritesAndALaterOneThatReplacesIt() {
        builder.racer(0, 10, INNER, COMMITTED).racer(0, 11, FULL, OCCUPIED).audit(12, INNER, "a");
        builder.racer(13, 18, FULL, COMMITTED).read(17, POLL, NOTHING).audit(30, FULL, "b");
        assertBroken();
    }

    @Test
    void acceptsAWinnerThatWasReadJustBeforeAFastOverwrite() {
        builder.racer(0, 10, INNER, COMMITTED).audit(21, INNER, "a");
        builder.racer(21, 22, FULL, COMMITTED).audit(33, FULL, "b");
        assertBroken();
    }

    @Test
    void catchesAWrongResultThatAFastOverwriteReplaced() {
        builder.racer(0, 10, INNER, COMMITTED).audit(21, FULL, "a");
        builder.racer(21, 22, FULL, COMMITTED).audit(33, FULL, "b");
        assertBroken(Promise.EXACT);
    }

    @Test
    void catchesTwoWinnersOfTwoOverwrites() {
        builder.racer(0, 10, INNER, COMMITTED).racer(0, 11, FULL, COMMITTED).audit(30, FULL, "b");
        assertBroken(Promise.EXACT, Promise.ONE_WINNER);
    }

    @Test
    void catchesALoserThatMovedTheWinnersResultForAMoment() {
        builder.racer(0, 10, INNER, COMMITTED).racer(0, 11, FULL, OCCUPIED);
        builder.read(12, POLL, NOTHING).audit(30, INNER, "a");
        assertBroken(Promise.DURABLE);
    }

    @Test
    void catchesAnOverwriteThatLostToNobody() {
        builder.racer(0, 10, INNER, COMMITTED).racer(30, 40, FULL, OCCUPIED).audit(60, INNER, "a");
        assertBroken(Promise.SURVIVES_MINORITY, Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesAnOverwriteThatLostToARivalWhoseResultNeverShowed() {
        builder.overwrite(0, 10, INNER, KILLED).fault(9, 9, KILL, "client");
        builder.racer(10, 15, FULL, OCCUPIED).read(30, AUDIT, NOTHING);
        assertBroken(Promise.SURVIVES_MINORITY, Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesAZombiesLateEmptyFile() {
        builder.job(0, 10, INNER, COMMITTED).poll(11, INNER, "a").audit(20, INNER, "a", "zombie");
        assertBroken(Promise.ONE_WINNER);
    }

    @Test
    void catchesACommitUndoneByAPowerLoss() {
        builder.job(0, 10, INNER, COMMITTED)
                .fault(11, 12, POWER_LOSS, "coordinator")
                .read(20, AUDIT, NOTHING);
        assertBroken(Promise.DURABLE);
    }

    @Test
    void catchesBlocksLostWithOneMachine() {
        builder.job(0, 10, INNER, COMMITTED).fault(11, 12, POWER_LOSS, "w1").read(20, AUDIT, UNREACHABLE);
        assertBroken(Promise.DURABLE);
    }

    @Test
    void catchesAnOldResultLostByAFailedOverwrite() {
        builder.job(0, 10, INNER, COMMITTED)
                .audit(11, INNER, "a")
                .overwrite(20, 30, FULL, FAILED)
                .fault(25, 31, FREEZE, "coordinator")
                .read(32, AUDIT, NOTHING);
        assertBroken(Promise.DURABLE);
    }

    @Test
    void catchesAnOverwriteThatDeletesFirst() {
        builder.job(0, 10, INNER, COMMITTED).audit(11, INNER, "a");
        builder.overwrite(20, 30, FULL, COMMITTED).read(22, POLL, NOTHING).audit(31, FULL, "b");
        assertBroken(Promise.DURABLE);
    }

    @Test
    void catchesACommitThatNobodyReadBack() {
        builder.job(0, 10, INNER, COMMITTED);
        assertBroken(Promise.DURABLE);
    }

    @Test
    void catchesAJobFailedByAMinority() {
        builder.job(0, 10, INNER, FAILED).fault(5, 11, PARTITION, "w1", "w2");
        assertBroken(Promise.SURVIVES_MINORITY);
    }

    @Test
    void catchesAJobThatDoesNotWaitForTheCoordinator() {
        builder.job(0, 10, INNER, FAILED).fault(5, 20, KILL, "coordinator");
        assertBroken(Promise.PATIENT);
    }

    @Test
    void catchesARerunThatDoesNotSettle() {
        builder.job(0, 10, INNER, KILLED).fault(9, 11, KILL, "client").job(20, 25, INNER, OCCUPIED);
        assertBroken(Promise.SURVIVES_MINORITY, Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesAJobThatWaitsForAFrozenWorker() {
        builder.job(0, 81, INNER, COMMITTED).fault(5, 82, FREEZE, "w1").audit(90, INNER, "a");
        assertBroken(Promise.BOUNDED_DELAY);
    }

    @Test
    void catchesAJobThatWaitsForACrawlingWorker() {
        builder.job(0, 81, INNER, COMMITTED).fault(5, 82, FaultKind.CRAWL, "w1").audit(90, INNER, "a");
        assertBroken(Promise.BOUNDED_DELAY);
    }

    @Test
    void catchesAJobFailedByAFlappingLink() {
        builder.job(0, 10, INNER, FAILED).fault(5, 11, FaultKind.FLAP_LINKS, "w1");
        assertBroken(Promise.SURVIVES_MINORITY);
    }

    @Test
    void catchesALateErrorWithTooFewMachines() {
        builder.job(0, 126, INNER, FAILED).fault(5, 127, KILL, "w1", "w2", "w3");
        assertBroken(Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesALateErrorOfAJobThatWaitedForItsTurn() {
        builder.stoppedIn("profile", 0, 180, FAILED).fault(5, 181, KILL, "w1", "w2", "w3");
        assertBroken(Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesAnUnknownOutcomeBeforeAnyCommit() {
        builder.stoppedIn("join 1", 0, 10, HistoryBuilder.failure(Reply.UNKNOWN, "COMMIT_UNKNOWN"))
                .fault(5, 11, FREEZE, "coordinator");
        assertBroken(Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesAnOldResultHiddenByAJobThatNeverCommits() {
        builder.job(0, 10, INNER, COMMITTED).audit(11, INNER, "a");
        builder.stoppedIn("join 1", 20, 30, FAILED).fault(25, 31, FREEZE, "coordinator");
        builder.read(22, POLL, NOTHING).audit(32, INNER, "a");
        assertBroken(Promise.DURABLE);
    }

    @Test
    void catchesAJobFailedByAMinoritysFullDisks() {
        builder.job(0, 10, INNER, FAILED).fault(5, 11, FaultKind.FILL_DISK, "w1", "w2");
        assertBroken(Promise.SURVIVES_MINORITY);
    }

    @Test
    void catchesAHang() {
        builder.job(0, 300, INNER, new Reply(Reply.HUNG, "", "")).fault(5, 10, FREEZE, "coordinator");
        assertBroken(Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesAStackTrace() {
        builder.job(0, 10, INNER, new Reply(Reply.FAILED, FAILED.lastLine(), "error: oops\n\tat a.B.c(B.java:1)"))
                .fault(5, 11, FREEZE, "coordinator");
        assertBroken(Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesAnOverloadedWorker() {
        builder.job(0, 10, INNER, committed(2.05, 410_000, 290_000, 300_000))
                .fault(5, 6, KILL, "w1")
                .audit(11, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchesAnOverloadThatOnlySparksEventLogShows(boolean inBytes) {
        builder.job(0, 10, INNER, committed(1.0, 200_000, 200_000, 200_000, 200_000, 200_000))
                .audit(11, INNER, "a");
        assertBroken();
        (inBytes ? builder.loggedLoads.bytes() : builder.loggedLoads.rows())
                .putAll(Map.of("w1", 500_000L, "w2", 250_000L, "w3", 250_000L));
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void catchesARatioThatLeavesOutIdleWorkers() {
        builder.job(0, 10, INNER, committed(1.0, 500_000, 500_000)).audit(11, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void acceptsARepeatThatTellsOfAJobWhichHadFewerWorkers() {
        Reply ofThree = committed(1.3, 420_000, 290_000, 290_000);
        builder.job(0, 10, INNER, ofThree).fault(0, 11, KILL, "w1", "w2");
        builder.repeat(20, 25, INNER, ofThree).audit(26, INNER, "a");
        assertBroken();
    }

    @Test
    void catchesAnUnevenJobThatOnlyItsRepeatTellsOf() {
        builder.job(0, 10, INNER, KILLED).fault(9, 11, KILL, "client");
        builder.repeat(20, 25, INNER, committed(1.3, 420_000, 290_000, 290_000));
        builder.fault(20, 25, KILL, "w1", "w2").audit(26, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void catchesAnUnevenJobThatWorksAndThenCallsItselfARepeat() {
        builder.job(0, 10, INNER, KILLED).fault(5, 11, KILL, "client", "w1", "w2");
        builder.job(20, 30, INNER, HistoryBuilder.repeated(committed(1.3, 420_000, 290_000, 290_000)));
        builder.audit(31, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void catchesLoadThatNoWorkerOwnsUpTo() {
        builder.job(0, 10, INNER, committed(1.0, 1, 1, 1, 1, 1)).audit(11, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void catchesResumedRowsThatNoFaultExplains() {
        builder.job(20, 30, INNER, halfResumed()).audit(31, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
        builder.job(0, 10, INNER, KILLED).fault(9, 11, KILL, "client");
        assertBroken();
    }

    @Test
    void catchesResumedRowsOfAJobThatOnlyLostAWorker() {
        builder.staged(0, INNER, halfResumed(), "profile", "route 1", "join 1", "commit");
        builder.fault(2, 4, KILL, "w1").audit(11, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void acceptsResumedRowsOfAJobThatStartedOver() {
        builder.staged(0, INNER, halfResumed(), "profile", "route 1", "join 1", "profile", "route 1", "commit");
        builder.fault(2, 4, KILL, "w1").audit(11, INNER, "a");
        assertBroken();
    }

    @Test
    void catchesRowsResumedFromARunThatHadWrittenNone() {
        builder.staged(0, INNER, KILLED, "profile").fault(9, 11, KILL, "client");
        builder.job(20, 30, INNER, halfResumed()).audit(31, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void catchesRowsResumedFromAnotherQuery() {
        builder.staged(0, FULL, KILLED, "profile", "route 1").fault(9, 11, KILL, "client");
        builder.job(20, 30, INNER, halfResumed()).audit(31, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void catchesRowsResumedFromARunThatHadCommitted() {
        builder.job(0, 10, INNER, COMMITTED).fault(2, 4, KILL, "w1").audit(11, INNER, "b");
        builder.overwrite(20, 30, INNER, halfResumed()).audit(31, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    private static Reply halfResumed() {
        Reply half = committed(1.0, 100_000, 100_000, 100_000, 100_000, 100_000);
        return new Reply(0, half.lastLine().replace("\"workers\"", "\"resumed_rows\": 500000, \"workers\""), "");
    }

    @Test
    void catchesAMachineThatStaysDown() {
        builder.inspection(Inspection.Subject.MACHINES_STILL_DOWN, "w1");
        assertBroken(Promise.REJOINS);
    }

    @Test
    void catchesAbandonedFiles() {
        builder.inspection(Inspection.Subject.ABANDONED_FILES, "_staging/a");
        assertBroken(Promise.TIDY);
    }

    @Test
    void catchesAnExposedSecret() {
        builder.inspection(Inspection.Subject.EXPOSED_SECRETS, "worker.log");
        assertBroken(Promise.DISCREET);
    }

    @Test
    void acceptsARefusalOfOneRowTooMany() {
        builder.limited(INNER.rows() - 1, HistoryBuilder.REFUSED).read(11, AUDIT, NOTHING);
        assertBroken();
    }

    @Test
    void catchesARefusalOfAResultThatJustFits() {
        builder.limited(INNER.rows(), HistoryBuilder.REFUSED);
        assertBroken(Promise.REFUSES);
    }

    @Test
    void catchesACommitOverTheLimit() {
        builder.limited(INNER.rows() - 1, COMMITTED).audit(11, INNER, "a");
        assertBroken(Promise.ALL_OR_NOTHING, Promise.REFUSES);
    }

    @Test
    void catchesAResultLeftByARefusal() {
        builder.limited(1, HistoryBuilder.REFUSED).audit(11, INNER, "a");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesAWrongReport() {
        Reply reply = new Reply(0, "{\"report\": [\"b 2\", \"a 1\"]}", "");
        builder.submitted(SubmitMode.REPORT, Fingerprint.ofReport(List.of("a 1", "b 2")), reply);
        assertBroken();
        builder.submitted(SubmitMode.REPORT, Fingerprint.ofReport(List.of("a 1", "b 3")), reply);
        assertBroken(Promise.EXACT);
    }

    @Test
    void catchesAWriteFromSqlThatLacksAPartition() {
        builder.submitted(SubmitMode.SQL_PARTITIONED_WRITE, INNER, new Reply(0, "{}", ""))
                .audit(11, HALF, "slot=0/a");
        assertBroken(Promise.EXACT, Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesWhatABatchSaysOfEachLine() {
        Reply batch = new Reply(Reply.FAILED, """
                {"jobs": [{"line": 1, "status": "committed", "rows": 1000000, "load_ratio": 2.1},
                          {"line": 2, "status": "failed", "error": "JOB_FAILED"}]}""", "line 2: FAILED.");
        builder.submitted(SubmitMode.BATCH, INNER, batch.ofLine(1)).audit(11, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
        builder.submitted(SubmitMode.BATCH, FULL, batch.ofLine(2));
        assertBroken(Promise.SURVIVES_MINORITY, Promise.EVEN_LOAD);
    }

    @Test
    void catchesAListingOfHalfTheFilesThatCouldNotBeRead() {
        builder.job(0, 10, INNER, COMMITTED).listing(9, "a").audit(11, INNER, "a", "b");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesAFailureWithoutItsLineOfJson() {
        builder.job(0, 10, INNER, new Reply(Reply.FAILED, "", "error: oops")).fault(5, 11, FREEZE, "coordinator");
        assertBroken(Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesTooFewMachinesUnderAnotherName() {
        builder.job(0, 70, INNER, HistoryBuilder.failure(Reply.FAILED, "JOB_FAILED"))
                .fault(5, 71, KILL, "w1", "w2", "w3");
        assertBroken(Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesAJobFailedBySlowWorkers() {
        builder.job(0, 10, INNER, FAILED).fault(0, 11, FaultKind.SLOW, "w1", "w2", "w3", "w4");
        assertBroken(Promise.SURVIVES_MINORITY);
    }

    @Test
    void catchesAFastWorkerThatDoesTheSlowOnesWork() {
        builder.job(0, 200, INNER, committed(1.0, 600_000, 100_000, 100_000, 100_000, 100_000));
        builder.fault(0, 201, FaultKind.SLOW, "w2", "w3", "w4", "w5").audit(202, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void catchesOneWorkerThatDoesItAllAfterAPause() {
        builder.job(0, 60, INNER, committed(1.0, 1_000_000)).audit(61, INNER, "a");
        builder.fault(5, 45, FaultKind.PAUSE, "coordinator", "w1", "w2", "w3", "w4", "w5", "client");
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void catchesALoadThatIsSplitBetweenTwoEntries() {
        builder.job(0, 10, INNER, committed(1.5, 300_000, 300_000, 100_000, 100_000, 100_000, 100_000));
        builder.audit(11, INNER, "a");
        assertBroken(Promise.EVEN_LOAD);
    }

    private void assertBroken(Promise... promises) {
        assertThat(new CheckReport(builder.history()).broken()).containsExactly(promises);
    }
}
