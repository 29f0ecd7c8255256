package io.evenjoin.core.simulation;

import static io.evenjoin.core.simulation.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.KeysFirstPlanner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.simulation.KeySet.Rows;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.StreamLoads;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.core.stream.StreamPlanner;
import io.evenjoin.core.task.TaskCost;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A streamed join is exact under any plan, and runs only where it keeps the load bound. */
class StreamTest {
    private static final int LARGE_ROWS = 40_000;
    private static final double[] FOUR_WORKERS = {1, 1, 1, 1};

    /** A table of 20 rows, and the rows that look them up. */
    private static final KeySet LOOKUPS = KeySet.plain(20, LARGE_ROWS / 20, 1);

    @TempDir
    Path spills;

    /** Either side is built, however large and skewed, and any of its keys are routed. */
    @ParameterizedTest
    @EnumSource
    void anyPlanGivesTheTrueResult(JoinType type) {
        Seeds.check(400, random -> {
            double[] speeds = random.doubles(pick(random, 1, 3, 8), 0.1, 1).toArray();
            return check(
                    ExactnessTest.job(type, speeds.length, /* lazy= */ false, random),
                    pick(random, Side.values()),
                    speeds,
                    random);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT"})
    void anAsOfJoinBuildsOnlyItsRightSide(JoinType type) {
        Seeds.check(200, random -> {
            Job job = AsOfTest.job(type, 3, false, random);
            assertThat(planner(job, 1).forced(Side.LEFT)).isEmpty();
            return check(job, Side.RIGHT, new double[] {1, 1, 1}, random);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aLookupIsStreamedWhicheverSideIsSmall(JoinType type) {
        assertThat(isStreamed(type, Condition.NONE, Side.RIGHT, LOOKUPS)).isTrue();
        assertThat(isStreamed(type, Condition.NONE, Side.LEFT, KeySet.plain(20, 1, LARGE_ROWS / 20)))
                .isTrue();
    }

    @Test
    void outputThatIsUnevenOrUnknownIsShuffled() {
        KeySet widePartner = new KeySet(1, new Both<>(new Rows(2000, 0, 0), new Rows(1, 1, 2000)), false, 0, 0);

        assertThat(isStreamed(JoinType.LEFT, Condition.NONE, Side.RIGHT, LOOKUPS, widePartner))
                .isFalse();
        assertThat(isStreamed(JoinType.INNER, Condition.FILTER, Side.RIGHT, LOOKUPS))
                .isFalse();
        assertThat(isStreamed(JoinType.LEFT, Condition.NONE, Side.RIGHT, LOOKUPS, KeySet.plain(1, 2000, 30)))
                .as("only the heavy key is shuffled")
                .isTrue();
    }

    @Test
    void noWorkerGetsTwiceTheAverage() {
        List<Double> ratios = Seeds.check(600, this::loadIfStreamed).stream()
                .filter(ratio -> ratio > 0)
                .sorted()
                .toList();

        System.out.printf(
                "%d joins were streamed; load ratios %s%n",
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

            assertThat(stream(job, Side.RIGHT, speeds.length, cluster, random)).isTrue();

            return assertThat(cluster.byteLoadRatio()).isLessThanOrEqualTo(2.0);
        });
    }

    /** Draws a large side, whose keys lie together or are mixed, beside a few small key sets. Returns zero if it is shuffled. */
    private double loadIfStreamed(Random random) {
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

        if (!stream(job, Side.RIGHT, speeds.length, cluster, random)) {
            return 0;
        }
        double ratio = Math.max(cluster.loadRatio(), cluster.byteLoadRatio());
        assertThat(ratio)
                .as("%s join under %s of %s on %s", type, condition, keySets, Arrays.toString(speeds))
                .isLessThanOrEqualTo(2.0);
        return ratio;
    }

    private int check(Job job, Side built, double[] speeds, Random random) {
        LongStream.Builder rows = LongStream.builder();
        MemoryCluster cluster =
                new MemoryCluster(job, speeds, random, spills, output -> ExactnessTest.expand(output, rows));
        Profile profile = random.nextBoolean() ? job.profile() : ExactnessTest.lieAbout(job.profile(), random);
        StreamPlan plan = new StreamPlan(
                built,
                pick(random, 1, 2, 9),
                Long.MAX_VALUE,
                new Volume(
                        Math.min(job.tuning().batchRows(), pick(random, 1, 3, 16, 1000)), pick(random, 300, 1 << 30)),
                profile.keys().stream()
                        .filter(key -> random.nextInt(8) == 0)
                        .mapToLong(KeyCount::hash)
                        .toArray(),
                random.nextDouble());
        StreamingCluster streaming = new StreamingCluster(job, plan, 0, cluster, random);
        streaming.run(streaming.costs(1).orElseThrow(), profile);

        long[] result = rows.build().sorted().toArray();
        assertThat(Arrays.mismatch(result, job.trueResult()))
                .as("first wrong row of %s, with the %s side built", job, built)
                .isEqualTo(-1);
        assertThat(cluster.rowsCounted()).isEqualTo(result.length);
        return result.length;
    }

    private boolean isStreamed(JoinType type, Condition condition, Side built, KeySet... keySets) {
        Job job = job(type, condition, FOUR_WORKERS.length, false, List.of(keySets));
        Random random = new Random(1);
        return stream(
                job,
                built,
                FOUR_WORKERS.length,
                new MemoryCluster(job, FOUR_WORKERS, random, spills, output -> {}),
                random);
    }

    /** Returns false, and runs nothing, if the load would be uneven. */
    private static boolean stream(Job job, Side built, int workers, MemoryCluster cluster, Random random) {
        StreamPlanner planner = planner(job, workers);
        StreamPlan plan = planner.forced(built).orElseThrow();
        StreamingCluster streaming =
                new StreamingCluster(job, plan, StreamLoads.MIN_SPLITS_PER_WORKER * workers, cluster, random);
        Optional<List<TaskCost>> costs = streaming.costs(workers);
        costs.ifPresent(even -> streaming.run(even, planner.routed(plan)));
        return costs.isPresent();
    }

    private static StreamPlanner planner(Job job, int workers) {
        return new StreamPlanner(
                job.spec(),
                job.profile(),
                job.tables()
                        .map(table -> new KeysFirstPlanner.Input(
                                new Volume(table.rows().size(), Table.bytes(table.rows())), 0, true)),
                workers);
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
}
