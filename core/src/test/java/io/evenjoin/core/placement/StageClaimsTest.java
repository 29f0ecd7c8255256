package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stages of claims on a simulated cluster, where a bucket takes about a second. */
class StageClaimsTest {
    @Test
    void eachUnitIsCommittedOnceWhateverHappensToRepliesAndAttempts() {
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed);
            List<TaskCost> units = mixed(1 + random.nextInt(80), random);
            ClaimingCluster cluster = new ClaimingCluster(1 + random.nextInt(6), 1 + random.nextInt(3), units, seed);
            cluster.lostReplies = 0.3 * random.nextDouble();
            cluster.failures = 0.1 * random.nextDouble();
            cluster.twins = 0.3 * random.nextDouble();
            cluster.unitSize = 0.4 * random.nextDouble();
            cluster.mostTasks = random.nextBoolean() ? units.size() : 1 + random.nextInt(4);
            cluster.executors.forEach(each -> each.speed = random.nextInt(3) == 0 ? 0.05 : 1);
            for (int loss = random.nextInt(4); loss > 0; loss--) {
                cluster.at(20 * random.nextDouble(), () -> {
                    cluster.cutOff(cluster.executors.get(random.nextInt(cluster.executors.size())));
                    cluster.add(2);
                    cluster.coresOwed = random.nextInt(3);
                });
            }

            assertEachOnce(cluster.run(), units.size(), "seed " + seed);
        }
    }

    @Test
    void withoutFaultsEachCoreWritesOneFileAndHardlyIdles() {
        ClaimingCluster cluster = new ClaimingCluster(12, 4, mixed(48 * 12, new Random(1)), 1).run();

        assertThat(cluster.attempts()).isEqualTo(48);
        assertThat(cluster.idleShare()).isLessThan(0.1);
        assertThat(cluster.loadRatio()).isLessThan(1.25);
    }

    @Test
    void workersThatTookMostOfTheProductsFirstStillJoinBuckets() {
        for (int seed = 0; seed < 5; seed++) {
            Random random = new Random(seed);
            List<TaskCost> units = buckets(80 * 20);
            IntStream.range(0, 130)
                    .forEach(any -> units.add(new TaskCost(10_000, 1e8 * (1 + random.nextDouble()), List.of())));
            ClaimingCluster cluster = new ClaimingCluster(40, 2, units, seed);
            cluster.productsFirst = true;

            assertThat(cluster.run().idleShare()).as("seed " + seed).isLessThan(0.05);
            assertThat(cluster.loadRatio()).as("seed " + seed).isLessThan(1.5);
        }
    }

    @Test
    void bucketsGoInTheOrderOfTheirHashes() {
        assertThat(new ClaimingCluster(1, 4, buckets(64), 1).run().unitsInOrderGiven)
                .isSorted();

        List<Integer> onCluster = new ClaimingCluster(4, 2, buckets(200), 1).run().unitsInOrderGiven;
        assertThat(IntStream.range(0, 200)).allMatch(place -> Math.abs(onCluster.get(place) - place) <= 16);
    }

    @Test
    void unitsRunWhereTheirInputIs() {
        List<TaskCost> units = buckets(64);
        IntStream.range(0, 64).forEach(unit -> units.add(new TaskCost(500_000, 0, List.of("host" + unit / 16))));

        assertThat(new ClaimingCluster(4, 2, units, 1).run().unitsAwayFromTheirInput())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWorkerExceedsTheBoundHoweverFastItIs(boolean productsFirst) {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            int workers = 3 + random.nextInt(8);
            ClaimingCluster cluster = new ClaimingCluster(workers, 2, mixed(16 * workers, random), seed);
            cluster.productsFirst = productsFirst;
            cluster.executors.forEach(each -> each.speed = Math.pow(30, random.nextDouble()));
            for (int lost = random.nextInt((workers + 1) / 2) - 1; lost >= 0; lost--) {
                ClaimingCluster.Executor executor = cluster.executors.get(lost);
                cluster.at(2 * random.nextDouble(), () -> cluster.cutOff(executor));
            }

            assertThat(cluster.run().loadRatio()).as("seed " + seed).isLessThan(2);
        }
    }

    @Test
    void replacementsKeepTheBoundBesideASlowMajority() {
        ClaimingCluster cluster = new ClaimingCluster(5, 1, buckets(40), 1);
        cluster.executors.subList(2, 5).forEach(each -> each.speed = 0.04);
        cluster.at(0.1, () -> cluster.executors.subList(0, 2).forEach(cluster::cutOff));
        cluster.at(2, () -> IntStream.range(0, 2).forEach(any -> cluster.add(1)));

        cluster.run();

        double all = cluster.executors.stream().mapToDouble(cluster::loadOf).sum();
        assertThat(cluster.executors).allMatch(each -> cluster.loadOf(each) <= 2 * all / 5);
        assertThat(cluster.loadRatio()).isLessThanOrEqualTo(2);
    }

    @Test
    void aLoneEarlyWorkerAndFastLatecomersEachKeepTwiceTheirShareByTime() {
        for (int late = 10; late <= 100; late += 10) {
            ClaimingCluster cluster = new ClaimingCluster(1, 1, buckets(120), late);
            cluster.at(late, () -> {
                IntStream.range(0, 3).forEach(any -> cluster.add(1));
                cluster.executors.get(3).speed = 30;
            });

            double end = cluster.run().seconds();

            double all = cluster.executors.stream().mapToDouble(cluster::loadOf).sum();
            double perSecond = all / (end + 3 * (end - late));
            for (int worker = 0; worker < 4; worker++) {
                assertThat(cluster.loadOf(cluster.executors.get(worker)))
                        .as("worker %d, with three that come after %d s", worker, late)
                        .isLessThanOrEqualTo(2 * perSecond * (worker == 0 ? end : end - late));
            }
        }
    }

    @Test
    void newcomersWorkAtOnce() {
        ClaimingCluster cluster = new ClaimingCluster(2, 1, buckets(120), 1);
        cluster.at(6, () -> IntStream.range(0, 4).forEach(any -> cluster.add(1)));

        assertThat(cluster.run().seconds()).isLessThan(6 + 108.0 / 6 + 1.5);
    }

    @Test
    void theUnitsOfASlowOrFrozenWorkerRunElsewhere() {
        for (double speed : List.of(0.1, 1e-4)) {
            for (int from = 0; from < 8; from++) {
                ClaimingCluster cluster = new ClaimingCluster(16, 2, buckets(32 * 8), from);
                cluster.at(from, () -> cluster.executors.get(0).speed = speed);

                assertThat(cluster.run().seconds()).isLessThan(8 + 4.5);
                assertEachOnce(cluster, 32 * 8, "slow from " + from);
            }
        }
    }

    @Test
    void aHungAttemptIsOvertakenThoughItsBackupsReachTheirCap() {
        for (int seed = 0; seed < 100; seed++) {
            for (int from = 1; from < 5; from++) {
                ClaimingCluster cluster = new ClaimingCluster(3, 1, mixed(12 + seed % 4, new Random(seed)), seed);
                cluster.at(from, () -> cluster.executors.get(0).speed = 1e-9);

                assertEachOnce(cluster.run(), 12 + seed % 4, "seed " + seed);
            }
        }
    }

    @Test
    void aMinorityThatHangsAtAnyTimeCostsBoundedTime() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int workers = 3 + random.nextInt(7);
            List<TaskCost> units = mixed(1 + random.nextInt(60), random);
            ClaimingCluster cluster = new ClaimingCluster(workers, 1 + random.nextInt(4), units, seed);
            cluster.mostTasks = random.nextBoolean() ? units.size() : 1;
            cluster.executors
                    .subList(0, (workers - 1) / 2)
                    .forEach(each -> cluster.at(random.nextInt(6), () -> each.hangs = true));

            assertThat(cluster.run().seconds()).as("seed " + seed).isLessThan(400);
            assertEachOnce(cluster, units.size(), "seed " + seed);
        }
    }

    @Test
    void theOnlyUnitIsJoinedAlthoughItsTaskAndItsCopyHangAndTheOthersAreSlow() {
        for (int seed = 0; seed < 50; seed++) {
            ClaimingCluster cluster = new ClaimingCluster(5, 1, buckets(1), seed);
            cluster.executors.subList(0, 2).forEach(each -> each.hangs = true);
            cluster.executors.subList(2, 5).forEach(each -> each.speed = 0.002);

            assertThat(cluster.run().seconds()).as("seed " + seed).isLessThan(3 * 550);
            assertEachOnce(cluster, 1, "seed " + seed);
        }
    }

    @Test
    void copiesDoNotDelayAUnitThatIsMerelySlow() {
        ClaimingCluster cluster = new ClaimingCluster(5, 1, List.of(new TaskCost(1_000_000, 0, List.of())), 1);
        cluster.executors.forEach(each -> each.speed = 0.001);

        assertThat(cluster.run().seconds()).isLessThan(1000 + 25);
    }

    @Test
    void aTaskThatStartsOnAFrozenWorkerIsReplaced() {
        for (int seed = 0; seed < 20; seed++) {
            ClaimingCluster cluster = new ClaimingCluster(3, 1, buckets(1), seed);
            cluster.executors.get(0).speed = 1e-5;

            assertThat(cluster.run().seconds()).isLessThan(5);
        }
    }

    @Test
    void aBackupDoesNotUndoAnAttemptThatFinishesFirst() {
        ClaimingCluster cluster = new ClaimingCluster(2, 1, buckets(12), 1);
        cluster.at(4.5, () -> cluster.executors.get(0).speed = 0.25);
        cluster.run();

        assertThat(cluster.unitsInOrderGiven).hasSizeGreaterThan(13);
        assertThat(cluster.files()).hasSize(2).allMatch(file -> file.size() == 6);
    }

    @Test
    void anotherJobGetsACoreWithinAUnitAndCostsOneFile() {
        ClaimingCluster cluster = new ClaimingCluster(4, 2, buckets(8 * 20), 1);
        cluster.at(5, () -> cluster.coresOwed = 1);
        cluster.at(6.4, () -> assertThat(cluster.coresOwed).isZero());

        assertThat(cluster.run().files()).hasSize(9).allMatch(file -> file.size() >= 3);
    }

    @Test
    void oneCoreButNoMoreIsGivenUpWhileAllAttemptsAreYoung() {
        ClaimingCluster cluster = new ClaimingCluster(4, 2, buckets(8 * 20), 1);
        cluster.at(0.2, () -> cluster.coresOwed = 3);
        cluster.at(1.6, () -> assertThat(cluster.coresOwed).isEqualTo(2));
        cluster.at(2.9, () -> assertThat(cluster.coresOwed).isEqualTo(2));

        assertThat(cluster.run().files()).filteredOn(file -> file.size() < 3).hasSize(1);
    }

    @Test
    void longStagesMakeFilesOfAboutTheFullSize() {
        ClaimingCluster cluster = new ClaimingCluster(4, 2, buckets(8 * 33), 1);
        cluster.unitSize = 0.125;

        assertThat(cluster.run().files()).allMatch(file -> file.size() >= 4 && file.size() <= 16);
        assertThat(cluster.idleShare()).isLessThan(0.05);
    }

    @Test
    void aTinyStageMakesOneFile() {
        ClaimingCluster cluster = new ClaimingCluster(8, 2, Collections.nCopies(10, new TaskCost(5, 5, List.of())), 1);
        cluster.mostTasks = 1;

        assertThat(cluster.run().attempts()).isOne();
    }

    @Test
    void aUnitThatAlwaysFailsUsesUpOneTasksAttempts() {
        ClaimingCluster cluster = new ClaimingCluster(8, 2, buckets(1000), 1);
        cluster.unitSize = 0.1;
        cluster.poisonedUnit = 40;

        assertThat(cluster.run().mostFailuresOfTask).isEqualTo(4);
        assertThat(Collections.frequency(cluster.unitsInOrderGiven, 40)).isLessThanOrEqualTo(5);
    }

    @Test
    void aClaimDoesNotLookAtOtherAttemptsOnThirtyTwoThousandCores() {

        ClaimingCluster cluster = new ClaimingCluster(1000, 32, buckets(32_000 * 8), 1);
        cluster.executors.subList(0, 50).forEach(each -> each.speed = 2);
        cluster.run();

        assertEachOnce(cluster, 32_000 * 8, "32,000 cores");
        assertThat(cluster.claimCount).isLessThan(32_000 * 10);
        assertThat(cluster.readsDuringClaims).isLessThan(2 * cluster.claimCount);
    }

    private static void assertEachOnce(ClaimingCluster cluster, int units, String description) {
        assertThat(cluster.files().stream().flatMap(List::stream).sorted().toList())
                .as(description)
                .isEqualTo(IntStream.range(0, units).boxed().toList());
    }

    private static List<TaskCost> buckets(int count) {
        Random random = new Random(count);
        return new ArrayList<>(IntStream.range(0, count)
                .mapToObj(any -> new TaskCost(900_000L + random.nextInt(200_000), 1e6, List.of()))
                .toList());
    }

    /** Buckets, with a quarter of products that have most of the load and take a tenth of the time. */
    private static List<TaskCost> mixed(int count, Random random) {
        List<TaskCost> units = buckets(count - count / 4);
        while (units.size() < count) {
            units.add(new TaskCost(10_000, 2e7 + 2e7 * random.nextDouble(), List.of()));
        }
        return units;
    }
}
