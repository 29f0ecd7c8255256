package io.evenjoin.core.simulation;

import static io.evenjoin.core.simulation.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.broadcast.BroadcastPlan;
import io.evenjoin.core.broadcast.BroadcastPlan.SplitLoad;
import io.evenjoin.core.simulation.KeySet.Rows;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.Split;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A broadcast join is exact under any plan, and is planned only where it is cheaper and keeps the load bound. */
class BroadcastTest {
    private static final int LARGE_ROWS = 40_000;
    private static final double[] FOUR_WORKERS = {1, 1, 1, 1};

    /** A table of 20 rows, and the rows that look them up. */
    private static final KeySet LOOKUPS = KeySet.plain(20, LARGE_ROWS / 20, 1);

    @TempDir
    Path spills;

    /** Either side is broadcast, however large and skewed, with slices of any size and with too little memory. */
    @ParameterizedTest
    @EnumSource
    void anyPlanGivesTheTrueResult(JoinType type) {
        Seeds.check(400, random -> {
            double[] speeds = random.doubles(pick(random, 1, 3, 8), 0.1, 1).toArray();
            Job job = ExactnessTest.job(type, speeds.length, /* lazy= */ false, random);
            LongStream.Builder rows = LongStream.builder();
            MemoryCluster cluster =
                    new MemoryCluster(job, speeds, random, spills, output -> ExactnessTest.expand(output, rows));
            Side large = pick(random, Side.values());

            cluster.run(new BroadcastPlan(large, loads(cluster.splits(large, 0), 0), pick(random, 1, 2000, 1 << 20)));

            long[] result = rows.build().sorted().toArray();
            assertThat(Arrays.mismatch(result, job.trueResult()))
                    .as("first wrong row of %s, with the %s side in place", job, large)
                    .isEqualTo(-1);
            assertThat(cluster.rowsCounted()).isEqualTo(result.length);
            return result.length;
        });
    }

    @ParameterizedTest
    @EnumSource
    void aScanThatMissesCountedRowsFailsTheJoin(JoinType type) {
        Job job = job(type, Condition.NONE, FOUR_WORKERS.length, true, List.of(LOOKUPS));
        MemoryCluster cluster = new MemoryCluster(job, FOUR_WORKERS, new Random(1), spills, output -> {});
        BroadcastPlan plan = new BroadcastPlan(Side.LEFT, loads(cluster.splits(Side.LEFT, 0), 1), 1 << 20);

        assertThatThrownBy(() -> cluster.run(plan)).hasMessageContaining("rows that were counted were not scanned");
    }

    @ParameterizedTest
    @EnumSource
    void aLookupIsBroadcastWhicheverSideIsSmall(JoinType type) {
        assertThat(isBroadcast(type, Condition.NONE, LOOKUPS)).isTrue();
        assertThat(isBroadcast(type, Condition.NONE, KeySet.plain(20, 1, LARGE_ROWS / 20)))
                .isTrue();
    }

    @Test
    void aLargerSideIsBroadcastOnlyIfFewRowsMatch() {
        KeySet unmatched = KeySet.plain(LARGE_ROWS, 1, 0);

        assertThat(isBroadcast(JoinType.INNER, Condition.NONE, unmatched, KeySet.plain(200, 1, 1)))
                .isTrue();
        assertThat(isBroadcast(JoinType.INNER, Condition.NONE, KeySet.plain(200, LARGE_ROWS / 200, 1)))
                .as("the result would repeat the small side in every split")
                .isFalse();
        assertThat(isBroadcast(JoinType.INNER, Condition.NONE, unmatched, KeySet.plain(3000, 1, 1)))
                .as("the units would fetch more than the shuffle moves")
                .isFalse();
    }

    @Test
    void outputThatIsUnevenOrUnknownIsShuffled() {
        KeySet widePartner = new KeySet(1, new Both<>(new Rows(2000, 0, 0), new Rows(1, 1, 2000)), false, 0, 0);

        assertThat(isBroadcast(JoinType.LEFT, Condition.NONE, LOOKUPS, KeySet.plain(1, 2000, 30)))
                .isFalse();
        assertThat(isBroadcast(JoinType.LEFT, Condition.NONE, LOOKUPS, widePartner))
                .isFalse();
        assertThat(isBroadcast(JoinType.INNER, Condition.FILTER, LOOKUPS)).isFalse();
        assertThat(isBroadcast(JoinType.LEFT, Condition.NONE, LOOKUPS, KeySet.plain(1, 0, 30)))
                .as("a heavy key that matches nothing")
                .isTrue();
    }

    @Test
    void noWorkerGetsTwiceTheAverage() {
        List<Double> ratios = Seeds.check(600, this::loadIfBroadcast).stream()
                .filter(ratio -> ratio > 0)
                .sorted()
                .toList();

        System.out.printf(
                "%d joins were broadcast; load ratios %s%n",
                ratios.size(), ratios.stream().mapToDouble(ratio -> ratio).summaryStatistics());
        if (Seeds.runsAllCases()) {
            assertThat(ratios).hasSizeGreaterThan(100);
        }
    }

    /** Each split has a few wide rows, with most of its bytes, and as many rows that match. In some splits, these are the same rows. */
    @ParameterizedTest
    @EnumSource(names = {"INNER", "SEMI"})
    void matchingRowsThatAreWideInSomeSplitsKeepTheBound(JoinType type) {
        double[] speeds = IntStream.range(0, 32)
                .mapToDouble(worker -> worker < 14 ? 1000 : 1)
                .toArray();
        int splits = 4 * speeds.length;
        Seeds.check(40, random -> {
            List<Row> large = new ArrayList<>();
            for (int split = 0; split < splits; split++) {
                int matching = pick(random, 1, 2, 2, 2, 2);
                for (int row = 0; row < 200; row++) {
                    large.add(new Row(
                            row % 50 == matching ? 1L : 2L, 0, large.size(), 0, 0, 0, row % 50 == 1 ? 40_000 : 0));
                }
            }
            Both<Table> tables = new Both<>(
                    Table.evenlySplit(large, splits), Table.evenlySplit(List.of(new Row(1L, 0, 0, 0, 0, 0, 0)), 1));
            Job job = new Job(type, Condition.NONE, false, new Tuning(speeds.length, 64 << 20, 16, 64, 64, 4), tables);
            MemoryCluster cluster = new MemoryCluster(job, speeds, random, spills, output -> {});

            cluster.run(cluster.planBroadcast(job.profile()).orElseThrow());

            return assertThat(cluster.byteLoadRatio()).isLessThanOrEqualTo(2.0);
        });
    }

    /** Draws a large side, whose keys lie together or are mixed, beside a few small key sets. Returns zero if it is shuffled. */
    private double loadIfBroadcast(Random random) {
        double[] speeds = new double[pick(random, 3, 4, 8, 16)];
        Arrays.fill(speeds, 1);
        speeds[0] = pick(random, 1.0, 1000.0, 0.001);
        List<KeySet> keySets = new ArrayList<>(List.of(KeySet.plain(10, LARGE_ROWS / 20, pick(random, 0, 1))));
        for (int more = random.nextInt(1, 4); more > 0; more--) {
            Rows large = new Rows(
                    pick(random, 1, 30, 1000, 3000), pick(random, 0.0, 0.0, 0.02, 1.0), pick(random, 100, 3000));
            Rows small =
                    new Rows(pick(random, 0, 1, 1, 1, 2, 3, 10), pick(random, 0.0, 0.0, 1.0), pick(random, 20, 300));
            double crowd = pick(random, 0.0, 0.3, 1.0);
            keySets.add(
                    random.nextInt(keySets.size() + 1),
                    new KeySet(pick(random, 1, 3), new Both<>(large, small), false, crowd, crowd));
        }
        JoinType type = pick(random, JoinType.values());
        Condition condition = pick(random, Condition.NONE, Condition.NONE, Condition.NEAR, Condition.LEFT_IN_WINDOW);
        Job job = job(type, condition, speeds.length, random.nextInt(4) == 0, keySets);
        MemoryCluster cluster = new MemoryCluster(job, speeds, random, spills, output -> {});

        return cluster.planBroadcast(job.profile())
                .map(plan -> {
                    cluster.run(plan);
                    double ratio = Math.max(cluster.loadRatio(), cluster.byteLoadRatio());
                    assertThat(ratio)
                            .as("%s join under %s of %s on %s", type, condition, keySets, Arrays.toString(speeds))
                            .isLessThanOrEqualTo(2.0);
                    return ratio;
                })
                .orElse(0.0);
    }

    private boolean isBroadcast(JoinType type, Condition condition, KeySet... keySets) {
        Job job = job(type, condition, FOUR_WORKERS.length, false, List.of(keySets));
        return new MemoryCluster(job, FOUR_WORKERS, new Random(1), spills, output -> {})
                .planBroadcast(job.profile())
                .isPresent();
    }

    private static Job job(JoinType type, Condition condition, int cores, boolean mixed, List<KeySet> keySets) {
        Random random = new Random(1);
        Both<Table> tables = Both.of(side -> {
            List<Row> rows = new ArrayList<>();
            // The first row of a table is a wide one, so it gets a key that matches nothing.
            rows.add(new Row(side.of(1L << 40, 1L << 41), 0, 0, 0, 0));
            int keys = 0;
            for (KeySet keySet : keySets) {
                keySet.addTo(rows, side, keys, random);
                keys += keySet.keys();
            }
            if (mixed) {
                Collections.shuffle(rows, random);
            }
            return Table.evenlySplit(rows, 2 * cores);
        });
        return new Job(type, condition, false, new Tuning(cores, 64 << 20, 16, 64, 64, 4), tables);
    }

    private static List<SplitLoad> loads(List<Split> splits, int miscount) {
        return splits.stream()
                .map(split ->
                        new SplitLoad(split, split.size().plus(new Volume(miscount, 0)), Volume.NONE, Volume.NONE))
                .toList();
    }
}
