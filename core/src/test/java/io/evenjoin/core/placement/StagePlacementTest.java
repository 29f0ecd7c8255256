package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A stage of 80 equal tasks, mostly on four workers of one core. An even part is then 20 tasks, and the last cap 34. It waits
 * for missing workers; {@link ChangingClusterTest} has the default, which does not.
 */
class StagePlacementTest {
    private static final String[] FOUR = {"0@a", "1@b", "2@c", "3@d"};
    private static final String[] FIVE = {"0@a", "1@b", "2@c", "3@d", "4@e"};

    private final List<Attempt> admitted = new ArrayList<>();
    boolean awaitsMissing = true;
    private int tasksInAll;
    private WorkerHistory history;
    private WorkerPool pool;
    private StagePlacement placement;

    @Test
    void aFastWorkerWaitsWhileTheOthersAreBusy() {
        start(Map.of(), FOUR);
        Stream.of("1@b", "2@c", "3@d").forEach(this::launch);

        assertThat(runAllItMay("0@a")).isBetween(27, 28);
    }

    @Test
    void itTakesOverOnceMostCoresAreIdle() {
        start(Map.of(), FOUR);
        launch("1@b");

        assertThat(runAllItMay("0@a")).isEqualTo(34);
    }

    @Test
    void aSpeculativeAttemptHasTheLastCapAtOnce() {
        start(Map.of(), FOUR);
        Stream.of("1@b", "2@c", "3@d").forEach(this::launch);
        runAllItMay("0@a");

        assertThat(placement.decline(new Attempt(0, "0@a", true))).isEmpty();
    }

    @Test
    void soHasATaskThatKeepsComingBackToItsPreferredHost() {
        start(Map.of(), FOUR);
        Stream.of("1@b", "2@c", "3@d").forEach(this::launch);
        runAllItMay("0@a");
        Attempt attempt = new Attempt(79, "0@a", false);
        attempt.number = 10;
        assertThat(placement.decline(attempt)).isPresent();

        attempt.preferred = true;

        assertThat(placement.decline(attempt)).isEmpty();
    }

    @Test
    void thatHoldsAlsoIfItsAttemptsAllHaveTheSameNumber() {
        start(Map.of(), FOUR);
        Stream.of("1@b", "2@c", "3@d").forEach(this::launch);
        runAllItMay("0@a");
        Attempt attempt = new Attempt(79, "0@a", false);
        attempt.preferred = true;
        for (int offer = 0; offer < 4; offer++) {
            assertThat(placement.decline(attempt)).isPresent();
        }

        assertThat(placement.decline(attempt)).isEmpty();
    }

    @Test
    void itRemembersLostWorkAfterTheTaskHasBeenLaunchedAgain() {
        start(Map.of(), FOUR);
        runAllItMay("0@a");
        assertThat(placement.hasLostWork()).isFalse();

        admitted.get(0).succeeded = false;
        assertThat(placement.hasLostWork()).isTrue();

        assertThat(placement.decline(new Attempt(admitted.get(0).task(), "1@b", false)))
                .isEmpty();
        assertThat(placement.hasLostWork()).isTrue();
    }

    @Test
    void anAttemptThatFailedIsNoLoad() {
        start(Map.of(), FOUR);
        runAllItMay("0@a");
        admitted.get(0).succeeded = false;

        assertThat(runAllItMay("0@a")).isOne();
    }

    @Test
    void aReplacementTakesOnTheLoadOfItsMachine() {
        start(Map.of("0@a", new Volume(2000, 0)), FOUR);
        assertThat(runAllItMay("0@a")).isEqualTo(22);

        update("4@a", "1@b", "2@c", "3@d");

        assertThat(runAllItMay("4@a")).isZero();
    }

    @Test
    void whatAWorkerDidAloneCountsWhenOthersCome() {
        start(Map.of(), "0@a");
        for (int task = 0; task < 30; task++) {
            assertThat(run("0@a")).isTrue();
        }

        update(FOUR);

        assertThat(runAllItMay("0@a")).isEqualTo(4);
    }

    @Test
    void theAverageIncludesTheWorkersThatAreLost() {
        start(Map.of(), FOUR);
        update("0@a", "1@b", "2@c");

        assertThat(runAllItMay("0@a")).isEqualTo(34);
    }

    @Test
    void theMoreAttemptsAreBeingDeclinedTheLongerEachWaits() {
        start(Map.of(), FOUR);
        runAllItMay("0@a");

        List<Duration> delays = Stream.generate(() -> new Attempt(79, "0@a", false))
                .limit(1000)
                .map(attempt -> placement.decline(attempt).orElseThrow())
                .toList();

        assertThat(delays).isSorted().endsWith(Duration.ofMillis(640));
        assertThat(delays.get(0)).isLessThanOrEqualTo(Duration.ofMillis(10));
    }

    /** One worker is full in rows and the other in bytes, and no wait would change that. */
    @Test
    void aTaskForWhichNoWorkerHasRoomIsAdmittedAtOnce() {
        TaskCost wide = new TaskCost(200, 0, 2_000_000, List.of());
        start(List.of(new TaskCost(4000, 0, 32_000, List.of()), wide, wide), Map.of(), "0@a", "1@b");
        assertThat(run("0@a") && run("1@b")).isTrue();

        assertThat(launch("0@a") || launch("1@b")).isTrue();
    }

    /** All five restart, and only a majority is back. The report's average is still that of five. */
    @Test
    void noWorkerGetsTwiceTheAverageWhileOthersAreAway() {
        start(Map.of(), "0@a", "1@b", "2@c", "3@d", "4@e");
        update();
        update("5@a", "6@b", "7@c");

        assertThat(runAllItMay("5@a")).isLessThanOrEqualTo(2 * 80 / 5);
    }

    @Test
    void norWhileOthersAreYetToCome() {
        start(Map.of(), "0@a");
        pool.beginStage(4);
        update("0@a");
        assertThat(runAllItMay("0@a")).isEqualTo(34);

        pool.expectNoMore();
        placement.update();

        assertThat(runInTurns("0@a")).containsExactly(80 - 34);
    }

    @Test
    void byDefaultOnlyAJobWithoutItsQuorumWaitsForTheMissing() {
        awaitsMissing = false;
        start(Map.of(), FOUR);
        pool.noteQuorum(false);
        update("0@a");
        assertThat(runInTurns("0@a")).containsExactly(34);

        pool.noteQuorum(true);
        update("0@a");

        assertThat(runInTurns("0@a")).containsExactly(80 - 34);
    }

    @Test
    void aFastWorkerKeepsTheBoundWhileTheOthersTasksLastSoLongThatTheyMayHang() {
        awaitsMissing = false;
        start(
                IntStream.of(100, 100, 100, 300, 300)
                        .mapToObj(rows -> new TaskCost(rows, 0, List.of()))
                        .toList(),
                Map.of(),
                FOUR);
        assertThat(launch("1@b") && launch("2@c") && launch("3@d")).isTrue();
        Patience patience = new Patience(
                Patience.UnevenLoad.BY_TIME,
                false,
                Duration.ofMinutes(1),
                Duration.ofMinutes(1),
                Duration.ofSeconds(30),
                Volume.NONE);
        StallPolicy stalls = new StallPolicy(pool, patience, new SimulatedCluster(List.of(), 0, patience) {
            @Override
            public List<Worker> occupied() {
                return history.workers().subList(1, 4);
            }
        });

        stalls.passOverRunningTasks();
        stalls.passOverRunningTasks();

        assertThat(runInTurns("0@a"))
                .as("both large tasks would be 2.67 times the average")
                .containsExactly(1);
    }

    @Test
    void anAttemptWhoseKillIsNeverConfirmedHidesNoStall() {
        start(Map.of(), FOUR);
        launch("0@a");
        assertThat(placement.hasRunningTasks()).isTrue();

        admitted.get(0).abandoned = true;

        assertThat(placement.hasRunningTasks()).isFalse();
    }

    @Test
    void noTaskWaitsForAMinorityThatIsStuck() {
        awaitsMissing = false;
        start(Collections.nCopies(20, new TaskCost(100, 0, List.of())), Map.of(), FIVE);
        assertThat(runInTurns("0@a", "1@b", "2@c")).containsExactly(6, 6, 6);

        pool.noteStuck(Set.of(Worker.named("3@d"), Worker.named("4@e")));

        assertThat(runInTurns("0@a", "1@b", "2@c")).containsExactlyInAnyOrder(1, 1, 0);
    }

    /** They fetch the stage's code from a worker that has paused. */
    @Test
    void workersThatHangInTheJoinsOwnTasksAreAwaitedForTwoMinutes() {
        awaitsMissing = false;
        start(Map.of(), FIVE);
        Duration minute = Duration.ofMinutes(1);
        Patience patience =
                new Patience(Patience.UnevenLoad.BY_TIME, false, minute, minute, minute.dividedBy(2), Volume.NONE);
        StallPolicy stalls = new StallPolicy(pool, patience, new SimulatedCluster(List.of(), 0, patience) {
            @Override
            public List<Worker> occupied() {
                return history.workers().subList(1, 5);
            }

            @Override
            public List<Worker> occupiedByJoin() {
                return occupied();
            }

            @Override
            public List<Worker> gettingOn(List<Worker> asked, Duration within) {
                return asked;
            }
        });
        stalls.begin(placement);

        for (int second = 0; second < 130; second++) {
            stalls.outlasts(Duration.ofSeconds(second), 1);
            runInTurns("0@a");
            assertThat(tasksOn("0@a")).as("after %d s", second).isLessThanOrEqualTo(second < 120 ? 2 * 80 / 5 : 80);
        }
        assertThat(tasksOn("0@a")).isEqualTo(80);
    }

    /** As under dynamic allocation, they come one by one after the start. */
    @Test
    void executorsThatHaveWorkedSideBySideOnOneHostStayTwoWorkers() {
        start(Map.of());
        update("0@a");
        update("0@a", "1@a");
        assertThat(run("0@a") && run("1@a")).isTrue();
        update("0@a", "1@a");

        update("1@a");

        assertThat(history.workers()).hasSize(2);
    }

    /** No rule can pass this, short of waiting in every join for workers of which nothing is known. */
    @Test
    @KnownBug("R11")
    void theBoundHoldsWhenUnannouncedWorkersComeLate() {
        start(Map.of(), "0@a");
        IntStream.range(0, 60).forEach(task -> run("0@a"));
        update(FOUR);
        runInTurns(FOUR);

        assertThat(tasksOn("0@a")).isLessThanOrEqualTo(2 * 80 / 4);
    }

    /** Four of seven need 1.75 times the average each, which is over the last cap. */
    @Test
    void aMajorityFinishesWithinTheBoundWithoutWaiting() {
        start(Map.of(), "0@a", "1@b", "2@c", "3@d", "4@e", "5@f", "6@g");
        assertThat(pool.hasBareMajority()).isFalse();
        update(FOUR);
        assertThat(pool.hasBareMajority()).isTrue();

        assertThat(runAllItMay("0@a")).isEqualTo((int) (1.7 * 80 / 7));
        runInTurns(FOUR);

        assertThat(admitted).hasSize(80);
        assertThat(Stream.of(FOUR).map(this::tasksOn)).containsOnly(20L);
    }

    @Test
    void aMinorityWaitsForTheWorkersThatAreBusy() {
        start(Map.of(), FOUR);
        runAllItMay("0@a");
        pool.noteBusyWorkers(history.workers());
        pool.giveUpAllBut(List.of(Worker.named("1@b")));

        assertThat(runAllItMay("0@a")).isZero();
        assertThat(placement.awaitedWorkers()).containsExactly(Worker.named("1@b"));
    }

    @Test
    void aTaskThatRunsAgainNoLongerCountsWhereItRanBefore() {
        start(Map.of(), FOUR);
        runAllItMay("0@a");
        assertThat(placement.decline(new Attempt(0, "1@b", false))).isEmpty();

        assertThat(runAllItMay("0@a")).isOne();
    }

    /** Whatever the tasks, the earlier loads and the losses: once no worker is awaited, some worker takes each task. */
    @Test
    void aStageAlwaysEnds() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            String[] all = startAnyStage(random);
            String[] live = Arrays.copyOf(all, 1 + random.nextInt(all.length));
            String[] free = Arrays.copyOf(live, 1 + random.nextInt(live.length));
            update(live);
            runInTurns(free);

            pool.noteBusyWorkers(history.workers());
            pool.expectNoMore();
            pool.giveUpAllBut(List.of());
            placement.update();
            runInTurns(free);

            assertThat(admitted).as("seed %d", seed).hasSize(tasksInAll);
        }
    }

    @Test
    void byDefaultItEndsWithoutAStallWhoeverIsLostOrHasNotCome() {
        awaitsMissing = false;
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            String[] all = startAnyStage(random);
            pool.beginStage(all.length + random.nextInt(all.length));
            String[] live = Arrays.copyOf(all, 1 + random.nextInt(all.length));
            update(live);

            runInTurns(live);

            assertThat(admitted).as("seed %d", seed).hasSize(tasksInAll);
        }
    }

    @Test
    void aWorkerThatKeepsGettingOneTaskSoonWaitsLongest() {
        start(Map.of(), FOUR);
        runAllItMay("0@a");

        List<Duration> delays = IntStream.range(0, 4)
                .mapToObj(number -> {
                    Attempt attempt = new Attempt(79, "0@a", false);
                    attempt.number = number;
                    Duration delay = placement.decline(attempt).orElseThrow();
                    attempt.running = false;
                    return delay;
                })
                .toList();

        assertThat(delays).map(Duration::toMillis).containsExactly(5L, 40L, 240L, 640L);
    }

    /** Returns its executors. */
    private String[] startAnyStage(Random random) {
        String[] all = IntStream.range(0, 1 + random.nextInt(9))
                .mapToObj(worker -> worker + "@host" + worker)
                .toArray(String[]::new);
        List<TaskCost> tasks = Stream.generate(() -> new TaskCost(
                        1L << random.nextInt(20), 1 << random.nextInt(20), 1 << random.nextInt(30), List.of()))
                .limit(1 + random.nextInt(30))
                .toList();
        admitted.clear();
        start(tasks, Map.of(all[0], new Volume(1 << random.nextInt(24), 1 << random.nextInt(30))), all);
        return all;
    }

    private void start(Map<String, Volume> earlier, String... executors) {
        start(Collections.nCopies(80, new TaskCost(100, 0, List.of())), earlier, executors);
    }

    private void start(List<TaskCost> tasks, Map<String, Volume> earlier, String... executors) {
        history = new WorkerHistory(
                Census.of(Stream.of(executors).map(Worker::named).toList()), false, () -> 0);
        tasksInAll = tasks.size();
        pool = new WorkerPool(history, awaitsMissing);
        placement = new StagePlacement(tasks, pool);
        placement.follow(earlier);
        update(executors);
    }

    private void update(String... executors) {
        List<Worker> live = Stream.of(executors).map(Worker::named).toList();
        history.note(Census.of(live));
        pool.update(live.size());
        placement.update();
    }

    /** Offers the next task to each in turn, until all decline it. Returns how many each has run. */
    private int[] runInTurns(String... executors) {
        int[] tasks = new int[executors.length];
        for (int before = -1; before < admitted.size(); ) {
            before = admitted.size();
            for (int turn = 0; turn < executors.length; turn++) {
                tasks[turn] += admitted.size() < tasksInAll && run(executors[turn]) ? 1 : 0;
            }
        }
        return tasks;
    }

    private long tasksOn(String executor) {
        return admitted.stream()
                .filter(attempt -> attempt.executor().name().equals(executor))
                .count();
    }

    private int runAllItMay(String executor) {
        int tasks = 0;
        while (admitted.size() < tasksInAll && run(executor)) {
            tasks++;
        }
        return tasks;
    }

    private boolean run(String executor) {
        boolean launched = launch(executor);
        if (launched) {
            admitted.get(admitted.size() - 1).running = false;
            admitted.get(admitted.size() - 1).succeeded = true;
        }
        return launched;
    }

    private boolean launch(String executor) {
        Attempt attempt = new Attempt(admitted.size(), executor, false);
        attempt.running = placement.decline(attempt).isEmpty();
        return attempt.running && admitted.add(attempt);
    }
}
