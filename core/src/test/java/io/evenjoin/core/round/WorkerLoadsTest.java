package io.evenjoin.core.round;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.placement.Census;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.placement.WorkerHistory;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.WorkerLoad;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WorkerLoadsTest {
    private final WorkerLoads loads = new WorkerLoads();
    private long nanos;
    private WorkerHistory history = new WorkerHistory(executors("0@a", "1@b", "2@c"), false, () -> nanos);

    @Test
    void aReplacedExecutorAddsToItsPredecessorsLoad() {
        history.note(executors("0@a", "1@b"));
        history.note(executors("0@a", "1@b", "3@c"));
        read("0@a", 100);
        read("1@b", 100);
        read("2@c", 150);
        read("3@c", 150);

        assertThat(report().workers()).extracting(WorkerLoad::load).containsExactly(100L, 100L, 300L);
        assertThat(report().loadRatio()).isEqualTo(1.8);
    }

    @Test
    void soDoesOneAtAnotherAddress() {
        history.note(executors("0@a", "1@b", "3@d"));
        history.note(executors("0@a", "1@b", "4@e"));
        List.of("0@a", "1@b", "2@c", "3@d", "4@e").forEach(executor -> read(executor, 100));

        JoinReport report = report().withOutput(Map.of("4@e", new Volume(7, 0)));

        assertThat(report.workers()).extracting(WorkerLoad::load).containsExactly(100L, 100L, 307L);
        assertThat(report.workers().get(2).replacements()).containsExactly("3@d", "4@e");
    }

    @Test
    void anHeirIsAWorkerOfItsOwnOnceItsPredecessorIsBack() {
        history.note(executors("0@a", "1@b", "3@d"));
        history.note(executors("0@a", "1@b", "2@c", "3@d"));
        read("2@c", 100);
        read("3@d", 200);

        assertThat(report().workers()).extracting(WorkerLoad::load).containsExactly(0L, 0L, 100L, 200L);
    }

    @Test
    void onlyOneOfTwoUnnoticedNewcomersInheritsAVacantPlace() {
        history.note(executors("0@a", "1@b"));
        read("3@d", 100);
        read("4@e", 200);

        assertThat(report().workers()).extracting(WorkerLoad::load).containsExactly(0L, 0L, 100L, 200L);
    }

    /** One worker is there for 100 s, one for 10, and one finishes a task for 10 s more after its notice. */
    @Test
    void theSecondFigureIsByTheTimeThatEachWasAvailable() {
        lasts(10, executors("0@a", "1@b", "2@c"));
        lasts(10, new Census(executors("0@a", "1@b").up(), Set.of(new Worker("1", "b")), Set.of(new Worker("2", "c"))));
        lasts(80, executors("0@a"));
        read("0@a", 950_000);
        read("1@b", 150_000);
        read("2@c", 200_000);

        assertThat(report().workers())
                .extracting(WorkerLoad::availableMillis)
                .containsExactly(100_000L, 10_000L, 20_000L);
        assertThat(report().loadWarning().orElseThrow())
                .contains("2.19 times the average in rows", "1.50 times its share in rows");
    }

    @Test
    void itIsUnknownWithoutTimes() {
        read("0@a", 100);

        assertThat(report().loadRatioByTime()).isEmpty();
    }

    @Test
    void aSecondExecutorOnOneHostIsAnotherWorker() {
        history.note(executors("0@a", "1@b", "2@c", "3@c"));

        assertThat(report().workers()).extracting(WorkerLoad::upThroughout).containsExactly(true, true, true, false);
    }

    @Test
    void aLoneSurvivorIsNotItsOwnAverage() {
        history.note(executors("0@a", "3@b", "4@c"));
        read("0@a", 900);

        assertThat(report().loadRatio()).isEqualTo(3.0);
    }

    @Test
    void anIdThatIsHandedOutAgainCountsWhereItRuns() {
        history.note(executors("0@a", "2@b"));
        read("2@c", 100);
        read("2@b", 200);

        assertThat(report().workers()).extracting(WorkerLoad::load).containsExactly(0L, 200L, 100L);
    }

    @Test
    void aReplacementMayArriveBeforeItsPredecessorIsMissed() {
        history.note(executors("0@a", "1@b", "2@c", "3@c"));
        history.note(executors("0@a", "1@b", "3@c"));
        read("3@c", 100);

        assertThat(report().workers()).extracting(WorkerLoad::load).containsExactly(0L, 0L, 100L);
    }

    @Test
    void anIdleExecutorThatLeavesIsNotMergedWithOneThatCameNoLater() {
        history = new WorkerHistory(executors(), false, () -> 0);
        history.note(executors("0@a"));
        history.note(executors("0@a", "1@a", "2@a", "3@a"));
        read("0@a", 100);

        history.note(executors("0@a", "1@a"));

        assertThat(report().loadRatio()).isEqualTo(4);
    }

    @Test
    void norIsOneThatWasItselfAnEarlyReplacement() {
        history.note(executors("0@a", "1@b", "2@c", "3@c", "4@c"));
        history.note(executors("0@a", "1@b", "3@c", "4@c"));
        history.note(executors("0@a", "1@b", "4@c"));

        assertThat(report().workers()).hasSize(4);
    }

    @Test
    void anExecutorThatWasHeldFromTheStartReplacesNoOther() {
        history = new WorkerHistory(
                new Census(executors("0@a", "1@b", "2@c").up(), Set.of(new Worker("2", "c")), Set.of()),
                false,
                () -> 0);
        read("0@a", 100);

        history.note(executors("0@a", "2@c"));

        assertThat(report().loadRatio()).isEqualTo(3);
    }

    @Test
    void aReplacementThatCameAndWentUnnoticedCountsForItsMachine() {
        history.note(executors("0@a", "1@b"));
        read("2@c", 100);
        read("3@c", 100);

        assertThat(report().workers()).extracting(WorkerLoad::load).containsExactly(0L, 0L, 200L);
    }

    @Test
    void whereAMachineHasOneExecutorASecondIsAReplacementEvenIfTheFirstIsNeverMissed() {
        history = new WorkerHistory(executors("0@a", "1@b"), true, () -> 0);
        history.note(executors("0@a", "1@b", "2@b", "3@c", "4@c"));
        List.of("0@a", "1@b", "2@b", "3@c", "4@c", "5@a").forEach(executor -> read(executor, 100));

        assertThat(report().workers()).extracting(WorkerLoad::load).containsExactly(200L, 200L, 200L);
    }

    @Test
    void aJobThatIsUnevenOnlyInBytesGetsAWarning() {
        loads.add("0@a", new WorkerLoads.Load(100_000, 0, 5_000_000, 3_000_000));
        loads.add("1@b", new WorkerLoads.Load(100_000, 0, 1_000_000, 0));
        loads.add("2@c", new WorkerLoads.Load(100_000, 0, 1_000_000, 0));

        assertThat(report().loadRatio()).isEqualTo(1.0);
        assertThat(report().loadWarning().orElseThrow()).contains("1.00 times the average in rows and 2.40 in bytes");
    }

    @Test
    void workersThatComeJustBeforeTheEndCountAndAreNamedAsTheCause() {
        history.note(executors("0@a", "1@b", "2@c", "3@d", "4@e"));
        read("0@a", 500_000);
        read("1@b", 250_000);
        read("2@c", 250_000);

        assertThat(report().loadRatio()).isEqualTo(2.5);
        assertThat(report().loadWarning().orElseThrow())
                .contains("Of its 5 workers, 2 came late, were lost, or were held by other jobs.");
    }

    @Test
    void executorsThatOtherJobsHoldThroughoutCountTowardsTheAverage() {
        List<Worker> up = executors("0@a", "1@b", "2@c", "3@d").up();
        history = new WorkerHistory(new Census(up, Set.copyOf(up.subList(1, 4)), Set.of()), false, () -> nanos);
        read("0@a", 400_000);

        assertThat(report().loadRatio()).isEqualTo(4);
        assertThat(report().loadWarning().orElseThrow()).contains("Of its 4 workers, 3");
    }

    @Test
    void aSmallJobGetsNoWarning() {
        read("0@a", 299_999);
        assertThat(report().loadWarning()).isEmpty();

        read("0@a", 1);
        assertThat(report().loadWarning()).isPresent();
    }

    @Test
    void aScanThatBreaksTheBoundByItselfIsNamed() {
        loads.addScan("0@a", new Volume(300_000, 0));
        loads.addScan("0@a", new Volume(300_000, 0));
        assertThat(report().loadWarning().orElseThrow()).doesNotContain("One task");

        loads.addScan("0@a", new Volume(2_400_000, 0));
        assertThat(report().loadWarning().orElseThrow()).contains("One task read 2.40 times the average by itself");
    }

    private void lasts(int seconds, Census census) {
        history.note(census);
        nanos += Duration.ofSeconds(seconds).toNanos();
        history.note(census);
    }

    private void read(String executor, long rows) {
        loads.add(executor, new WorkerLoads.Load(rows, 0, 0, 0));
    }

    private JoinReport report() {
        return new JoinReport(null, loads.report(history), List.of(), List.of(), 1, 0, 0, 1, 1, loads.largestScan());
    }

    private static Census executors(String... names) {
        return Census.of(Arrays.stream(names)
                .map(name -> new Worker(name.substring(0, 1), name.substring(2)))
                .toList());
    }
}
