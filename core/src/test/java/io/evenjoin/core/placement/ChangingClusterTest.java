package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.placement.Patience.UnevenLoad;
import io.evenjoin.core.placement.SimulatedCluster.Executor;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.DoublePredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A job of two stages on clusters that are shared, grow and shrink. Its work is 480 s of one core, or 80 s of six. */
class ChangingClusterTest {
    private static final Patience DEFAULT = patience(UnevenLoad.BY_TIME, false);
    private static final Patience REFUSING = patience(UnevenLoad.REFUSED, true);
    private static final int CASES = 150;

    @Test
    void executorsThatWereOnlyAskedForCostNoTime() {
        for (int asked : List.of(7, 11, 20)) {
            SimulatedCluster job = run(DEFAULT, asked, 6, (number, executor) -> executor);

            assertThat(job.seconds()).isLessThan(82);
            assertThat(job.history().workers()).hasSize(6);
        }
    }

    /** The cap leaves room for the minority, so the last tasks may fit under it on no worker that is there. */
    @Test
    void noTaskWaitsForAMinorityThatIsDownOrHeldFromTheStart() {
        for (int workers : List.of(3, 5, 7, 11)) {
            for (int tasks = workers; tasks <= 3 * workers; tasks++) {
                SimulatedCluster down = run(
                        DEFAULT,
                        workers,
                        workers,
                        tasks,
                        (number, executor) -> executor.up(any -> 2 * number < workers));
                SimulatedCluster held = run(
                        DEFAULT,
                        workers,
                        workers,
                        tasks,
                        (number, executor) -> executor.held(any -> 2 * number > workers));

                assertThat(List.of(down.longestStandstill(), held.longestStandstill()))
                        .as("%d tasks on %d workers", tasks, workers)
                        .containsOnly(0.0);
            }
        }
    }

    @Test
    void executorsThatAnotherJobHoldsThroughoutAreNoWorkers() {
        SimulatedCluster job = run(DEFAULT, 6, 6, (number, executor) -> executor.held(second -> number < 3));

        assertThat(job.seconds()).isLessThan(163);
        assertThat(job.history().workers()).hasSize(3);
    }

    @Test
    void theRatioShowsThatOneExecutorOfFourHasDoneEverything() {
        SimulatedCluster job = run(DEFAULT, 4, 4, (number, executor) -> executor.held(second -> number < 3));

        assertThat(job.loadRatio()).isGreaterThan(2);
    }

    @Test
    @KnownBug("K76")
    void aBareMajorityKeepsTheBound() {
        SimulatedCluster job =
                run(DEFAULT, 21, 21, 28, (number, executor) -> executor.up(second -> number < 11 || second < 1));

        assertThat(job.loadRatio()).isLessThanOrEqualTo(2);
    }

    @Test
    void noCoreWaitsForWorkersThatAnotherJobHasTaken() {
        for (int from = 5; from < 80; from += 5) {
            int taken = from;
            SimulatedCluster job =
                    run(DEFAULT, 6, 6, (number, executor) -> executor.held(second -> number < 5 && second > taken));

            assertThat(job.hasFailed()).isFalse();
            assertThat(job.longestStandstill()).isLessThan(3);
            assertThat(job.history().workers()).hasSize(6);
        }
    }

    @Test
    void theRestGoOnAtOnceWhenHalfLeave() {
        SimulatedCluster job =
                run(DEFAULT, 6, 6, (number, executor) -> executor.up(second -> number < 3 || second < 21));

        assertThat(job.longestStandstill()).isZero();
        assertThat(job.seconds()).isLessThan(143);
    }

    @Test
    void executorsThatTrickleInAllWorkToTheEnd() {
        SimulatedCluster job =
                run(DEFAULT, 0, 8, (number, executor) -> executor.up(second -> second >= 20 * (number - 3)));

        // By 80 s they have had 440 s between them, and each of the last tasks takes 10 s.
        assertThat(job.seconds()).isLessThan(92);
    }

    @Test
    void replacementsAtNewAddressesAreNoMoreWorkers() {
        SimulatedCluster job = run(
                DEFAULT,
                6,
                12,
                (number, executor) -> executor.up(
                        second -> number < 6 ? second < 11 * (number + 1) : second > 11 * (number - 5) + 4));

        assertThat(job.history().workers()).hasSize(6);
        assertThat(job.loadRatio()).isLessThan(1.25);
        assertThat(job.longestStandstill()).isZero();
    }

    @Test
    void aLoneEarlyWorkerGoesOnWhenTheOthersCome() {
        SimulatedCluster job =
                run(DEFAULT, 0, 4, (number, executor) -> executor.up(second -> number == 0 || second >= 320));

        assertThat(job.seconds()).isLessThan(320 + 160 / 4 + 3);
        assertThat(job.loadRatio()).isGreaterThan(2);
        assertThat(job.loadRatioByTime()).isLessThan(1.1);
    }

    @Test
    @KnownBug("K73")
    void andKeepsThePlainBound() {
        SimulatedCluster job =
                run(DEFAULT, 4, 4, (number, executor) -> executor.up(second -> number == 0 || second >= 320));

        assertThat(job.loadRatio()).isLessThanOrEqualTo(2);
    }

    /** Two of five are replaced at the start, and the other three run at 4% of their speed. */
    @Test
    void replacementsKeepTheBoundBesideASlowMajorityThroughBothStages() {
        SimulatedCluster job = run(
                DEFAULT,
                5,
                7,
                (number, executor) ->
                        number < 3 ? executor.at(0.04) : executor.up(second -> number < 5 ? second < 1 : second > 3));

        assertThat(job.history().workers()).hasSize(5);
        assertThat(job.loadRatio()).isLessThanOrEqualTo(2);
    }

    /** Left alone, it would do nearly all that remains. */
    @Test
    void aFastLatecomerIsHeldToTwiceItsShareByTime() {
        SimulatedCluster job = run(
                DEFAULT,
                0,
                4,
                (number, executor) ->
                        executor.up(second -> number == 0 || second >= 280).at(number == 1 ? 20 : 1));

        assertThat(job.loadRatio()).isGreaterThan(2);
        assertThat(job.loadRatioByTime()).isLessThanOrEqualTo(2);
    }

    /** A minority is down or held for any part of the job, its start included, and the speeds differ thirtyfold. */
    @Test
    void thePlainBoundHoldsUnderAnyMinoritysFaults() {
        for (int seed = 0; seed < CASES; seed++) {
            Random random = new Random(seed);
            int workers = 3 + random.nextInt(9);
            SimulatedCluster job = run(DEFAULT, workers, workers, 8 * workers, (number, executor) -> {
                executor.at(Math.pow(30, random.nextDouble()) / 3);
                double from = random.nextInt(3) * random.nextDouble(40);
                double until = from + random.nextDouble(100);
                DoublePredicate isAway = second -> 2 * (number + 1) < workers && second >= from && second < until;
                return random.nextBoolean() ? executor.up(isAway.negate()) : executor.held(isAway);
            });

            assertThat(job.loadRatio()).as("seed %d", seed).isLessThanOrEqualTo(2);
            assertThat(job.longestStandstill()).as("seed %d", seed).isLessThan(3);
        }
    }

    /**
     * Speeds differ tenfold, but the one that stays behind is not slower than those that leave. Its long time alone would
     * shrink their shares after they have gone, which no placement can undo.
     */
    @Test
    void theBoundByTimeHoldsIfMostComeLateOrLeaveEarly() {
        assertBound(random -> 2, SimulatedCluster::loadRatioByTime);
    }

    @Test
    @KnownBug("R11")
    void andIfTheOneThatStaysBehindHasAnySpeed() {
        assertBound(ChangingClusterTest::anySpeed, SimulatedCluster::loadRatioByTime);
    }

    @Test
    void aWorkerThatMissesItThenIsWithinThePlainBound() {
        assertBound(ChangingClusterTest::anySpeed, SimulatedCluster::lesserLoadRatio);
    }

    private static double anySpeed(Random random) {
        return Math.pow(10, random.nextDouble()) / 5;
    }

    private static void assertBound(ToDoubleFunction<Random> survivorsSpeed, ToDoubleFunction<SimulatedCluster> ratio) {
        for (int seed = 0; seed < CASES; seed++) {
            Random random = new Random(seed);
            int workers = 3 + random.nextInt(9);
            boolean late = random.nextBoolean();
            SimulatedCluster job = run(DEFAULT, 0, workers, 16 * workers, (number, executor) -> {
                double change = 10 + random.nextDouble(late ? 150 : 200.0 / workers);
                return executor.at(number == 0 && !late ? survivorsSpeed.applyAsDouble(random) : anySpeed(random))
                        .up(second -> number == 0 || second >= change == late);
            });

            assertThat(ratio.applyAsDouble(job)).as("seed %d", seed).isLessThanOrEqualTo(2);
            assertThat(job.longestStandstill()).as("seed %d", seed).isZero();
        }
    }

    @Test
    void aJoinThatRefusesAnUnevenLoadWaitsForLatecomers() {
        SimulatedCluster job =
                run(REFUSING, 4, 4, (number, executor) -> executor.up(second -> number == 0 || second >= 150));

        assertThat(job.longestStandstill()).isGreaterThan(30);
        assertThat(job.loadRatio()).isLessThanOrEqualTo(2);
    }

    @Test
    void andFailsAfterAMinuteIfOtherJobsHoldMostWorkers() {
        SimulatedCluster job = run(REFUSING, 6, 6, (number, executor) -> executor.held(second -> number < 4));

        assertThat(job.hasFailed()).isTrue();
        assertThat(job.longestStandstill()).isBetween(59.0, 64.0);
    }

    @Test
    void aLimitOnItsWaitIsNotHalvedForAMinority() {
        SimulatedCluster job =
                run(REFUSING.forMissingAtMost(Duration.ofSeconds(10)), 3, 2, 3, (number, executor) -> executor);

        assertThat(job.longestStandstill()).isBetween(10.0, 14.0);
    }

    @Test
    void oneThatOnlyWaitsForThemGoesOnThen() {
        SimulatedCluster job =
                run(patience(UnevenLoad.BY_TIME, true), 6, 6, (number, executor) -> executor.held(any -> number < 4));

        assertThat(job.hasFailed()).isFalse();
        assertThat(job.seconds()).isBetween(240 + 59.0, 240 + 68.0);
    }

    @Test
    void andAfterThreeSecondsIfItAcceptsAnyLoad() {
        SimulatedCluster job =
                run(patience(UnevenLoad.ACCEPTED, true), 6, 6, (number, executor) -> executor.held(any -> number < 4));

        assertThat(job.seconds()).isBetween(242.0, 246.0);
    }

    private static Patience patience(UnevenLoad unevenLoad, boolean awaitsHeld) {
        return new Patience(
                unevenLoad,
                awaitsHeld,
                Duration.ofMinutes(1),
                Duration.ofMinutes(1),
                Duration.ofSeconds(30),
                Volume.NONE);
    }

    private static SimulatedCluster run(
            Patience patience, int asked, int executors, BiFunction<Integer, Executor, Executor> life) {
        return run(patience, asked, executors, 24, life);
    }

    private static SimulatedCluster run(
            Patience patience, int asked, int executors, int tasks, BiFunction<Integer, Executor, Executor> life) {
        SimulatedCluster cluster = new SimulatedCluster(
                IntStream.range(0, executors)
                        .mapToObj(number -> life.apply(number, new Executor(number)))
                        .toList(),
                asked,
                patience);
        cluster.run(tasks, 240);
        cluster.run(tasks, 240);
        return cluster;
    }
}
