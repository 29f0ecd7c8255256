package io.evenjoin.core.simulation;

import static io.evenjoin.core.simulation.Condition.BEFORE;
import static io.evenjoin.core.simulation.Condition.BEFORE_AND_FILTER;
import static io.evenjoin.core.simulation.Condition.BEFORE_AND_NEAR;
import static io.evenjoin.core.simulation.Condition.LEFT_IN_WINDOW;
import static io.evenjoin.core.simulation.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.simulation.AdversarialJoin.Outcome;
import io.evenjoin.core.simulation.KeySet.Rows;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An as-of join gives each left row its one nearest partner on every path, and keeps the load bound. */
class AsOfTest {
    private static final double BOUND = 2.0;
    private static final KeySet COLD = KeySet.plain(20_000, 1, 1);
    private static final Condition[] BANDED = Condition.banded();

    @TempDir
    Path spills;

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT"})
    void everyPathGivesTheTrueResult(JoinType type) {
        Set<CodePath> paths = EnumSet.noneOf(CodePath.class);
        Seeds.check(1000, random -> {
                    double[] speeds =
                            random.doubles(pick(random, 1, 2, 3, 8, 40), 0.1, 1).toArray();
                    Job job = job(type, speeds.length * pick(random, 1, 1, 4), random.nextInt(3) == 0, random);
                    Profile profile = pick(
                            random,
                            job.profile(),
                            job.profile(),
                            Profile.EMPTY,
                            ExactnessTest.lieAbout(job.profile(), random));
                    return check(job, speeds, random, cluster -> cluster.run(profile));
                })
                .forEach(paths::addAll);
        if (Seeds.runsAllCases()) {
            assertThat(paths)
                    .contains(
                            CodePath.HOT_IN_BOTH,
                            CodePath.RANGES_FROM_PROFILE,
                            CodePath.RANGE_PARTITIONED,
                            CodePath.HEAVY_BUCKET,
                            CodePath.SHARES,
                            CodePath.SPILL);
        }
    }

    static Stream<Named<KeySet>> attacks() {
        return Stream.of(
                Named.of("a giant key", KeySet.plain(1, 60_000, 20_000)),
                Named.of("few left rows", KeySet.plain(1, 40, 80_000)),
                Named.of("one left row", KeySet.plain(1, 1, 80_000)),
                Named.of("few right rows", KeySet.plain(1, 80_000, 3)),
                Named.of("one time for all rows", burst(60_000, 60_000, 1)),
                Named.of("one left row after a burst", burst(1, 80_000, 1)),
                Named.of("a burst inside a giant key", burst(60_000, 60_000, 0.3)),
                Named.of(
                        "one wide partner for many rows",
                        new KeySet(1, new Both<>(new Rows(400, 0, 0), new Rows(1, 1, 100_000)), false, 1, 0)));
    }

    @ParameterizedTest
    @MethodSource("attacks")
    @Tag("exhaustive")
    void theLoadBoundHoldsAgainst(KeySet attack) {
        for (Condition condition : List.of(BEFORE, LEFT_IN_WINDOW)) {
            for (boolean blind : new boolean[] {false, true}) {
                AdversarialJoin join =
                        new AdversarialJoin(16, 1, 1, JoinType.LEFT, condition, blind, !blind, List.of(COLD, attack));
                assertThat(run(join).worst()).as("%s", join).isLessThanOrEqualTo(BOUND);
            }
        }
    }

    /** No right row is known to pass such a filter, so a left row's partner may be in any block. */
    @ParameterizedTest
    @MethodSource("giantsOnTheRight")
    @Tag("exhaustive")
    void underAFilterTheLoadBoundHoldsAgainst(KeySet attack) {
        for (Condition condition : List.of(BEFORE_AND_FILTER, BEFORE_AND_NEAR)) {
            for (boolean blind : new boolean[] {false, true}) {
                AdversarialJoin join =
                        new AdversarialJoin(16, 1, 1, JoinType.LEFT, condition, blind, !blind, List.of(COLD, attack));
                assertThat(run(join).worst()).as("%s", join).isLessThanOrEqualTo(BOUND);
            }
        }
    }

    static Stream<Named<KeySet>> giantsOnTheRight() {
        return Stream.of(
                Named.of("one left row", KeySet.plain(1, 1, 80_000)),
                Named.of("few left rows", KeySet.plain(1, 5, 80_000)),
                Named.of("more left rows than a task's", KeySet.plain(1, 1000, 20_000)),
                Named.of("one left row after a burst", burst(1, 80_000, 1)),
                Named.of(
                        "wide right rows",
                        new KeySet(1, new Both<>(new Rows(3, 0, 0), new Rows(400, 1, 20_000)), false, 0, 0)));
    }

    /** Times and places are few, so that rows tie across parts. Little memory gives each run of a mapper other slices. */
    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT"})
    void aReducedRightSideGivesTheTrueResult(JoinType type) {
        List<Integer> reductions = Seeds.check(160, random -> {
            int times = pick(random, 1, 5, 1000);
            int keys = pick(random, 1, 1, 3);
            Both<Integer> rows = new Both<>(pick(random, 1, 4, 30, 200), 3000);
            Both<Table> tables = Both.of(side -> Table.evenlySplit(
                    IntStream.range(0, rows.on(side))
                            .mapToObj(id -> {
                                long time = random.nextLong(times) - side.of(1, 0) * random.nextInt(times + 1);
                                return new Row(
                                        random.nextLong(keys), 0, id, time, time + 500, 11L * random.nextInt(40), 0);
                            })
                            .toList(),
                    pick(random, 4, 32)));
            Tuning tuning = new Tuning(8, pick(random, 4000, 1 << 20), pick(random, 3, 64), 16, 64, 1);
            Job job = new Job(type, Condition.NONE, false, tuning, tables)
                    .asOf(pick(random, BEFORE_AND_FILTER, BEFORE_AND_NEAR, Condition.WINDOW_AND_NEAR));
            int[] seen = {0};
            check(job, new double[] {1, 1, 1, 1}, random, cluster -> {
                cluster.run(pick(random, job.profile(), Profile.EMPTY));
                seen[0] = cluster.reductions();
            });
            return seen[0];
        });
        if (Seeds.runsAllCases()) {
            assertThat(reductions).contains(1, 2);
        }
    }

    /** Every window holds all the later left rows. Whole ranges of right rows have endless windows, and fail the filter. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWideToleranceSkipsTheEarlyBlocksUnlessItsFilterMayRejectTheLateOnes(boolean endless) {
        Both<Table> tables = Both.of(side -> Table.evenlySplit(
                IntStream.range(0, side.of(300, 12_000))
                        .mapToObj(id -> new Row(
                                1L,
                                0,
                                id,
                                side.of(40L, 1L) * id,
                                endless && id / 1000 % 2 == 1 ? Long.MAX_VALUE : id + 1_000_000L))
                        .toList(),
                16));
        Job job = new Job(JoinType.LEFT, Condition.NONE, false, new Tuning(8, 64 << 20, 256, 64, 64, 1), tables)
                .asOf(Condition.WINDOW_UNLESS_ENDLESS);
        check(job, new double[] {1, 1, 1, 1, 1, 1, 1, 1}, new Random(1), cluster -> {
            cluster.run(job.profile());
            assertThat(cluster.loadRatio()).isLessThanOrEqualTo(BOUND);
            assertThat(cluster.reductions() > 0).isEqualTo(endless);
        });
    }

    @Test
    void aGiantKeyTakesOneRound() {
        List<KeySet> keys = List.of(COLD, KeySet.plain(1, 60_000, 20_000));
        assertThat(run(new AdversarialJoin(8, 1, 1, JoinType.LEFT, BEFORE, false, true, keys))
                        .rounds())
                .isOne();
    }

    /** Half of the right rows pass, so every left row finds its partner among the nearest blocks. */
    @Test
    void aGiantKeyTakesOneRoundUnderAFilterThatOftenPasses() {
        List<KeySet> keys = List.of(COLD, KeySet.plain(1, 60_000, 60_000));
        assertThat(run(new AdversarialJoin(8, 1, 1, JoinType.LEFT, BEFORE_AND_FILTER, false, true, keys))
                        .rounds())
                .isOne();
    }

    /** A tile has too many equally near right rows, which finer ranges cannot separate. The filter still passes often. */
    @Test
    void tiedTimesUnderAFilterAreNotPartitionedAgainAndAgain() {
        Both<Table> tables = Both.of(side -> Table.evenlySplit(
                IntStream.range(0, 5000)
                        .mapToObj(id -> new Row(1L, 0, id, id / 2 % 2 + side.of(0, 1), 0))
                        .toList(),
                4));
        Job job = new Job(JoinType.LEFT, Condition.NONE, false, new Tuning(4, 64 << 20, 256, 1024, 16, 4), tables)
                .asOf(BEFORE_AND_FILTER);
        check(job, new double[] {1, 1, 1, 1}, new Random(1), cluster -> {
            cluster.run(job.profile());
            assertThat(cluster.rounds()).isLessThanOrEqualTo(3);
        });
    }

    @Test
    void hillClimbingFindsNoInputThatBreaksTheBound() {
        List<Double> worst = Seeds.check(24, this::climb).stream().sorted().toList();
        System.out.printf(
                "worst load of each search: median %.2f, highest %.2f%n",
                worst.get(worst.size() / 2), Collections.max(worst));
    }

    private double climb(Random random) {
        AdversarialJoin drawn = AdversarialJoin.draw(random);
        AdversarialJoin join = new AdversarialJoin(
                drawn.workers(),
                drawn.coresEach(),
                drawn.firstSpeed(),
                pick(random, JoinType.INNER, JoinType.LEFT),
                pick(random, BEFORE, BEFORE, pick(random, BANDED)),
                drawn.blind(),
                drawn.shuffled(),
                drawn.keySets());
        Outcome outcome = run(join);
        for (int step = Integer.getInteger("steps", 5); step > 0; step--) {
            AdversarialJoin changed = join.mutated(random);
            Outcome ofChanged = run(changed);
            if (ofChanged.worst() > outcome.worst()) {
                join = changed;
                outcome = ofChanged;
            }
        }
        assertThat(outcome.worst()).as("%s of %s", outcome, join).isLessThanOrEqualTo(BOUND);
        return outcome.worst();
    }

    private Outcome run(AdversarialJoin join) {
        return join.run(spills, job -> job.asOf(join.condition()));
    }

    private static KeySet burst(int leftRows, int rightRows, double part) {
        return new KeySet(1, KeySet.plain(1, leftRows, rightRows).sides(), false, part, 0);
    }

    static Job job(JoinType type, int cores, boolean lazy, Random random) {
        return ExactnessTest.job(type, cores, lazy, random)
                .asOf(pick(random, BEFORE, pick(random, BANDED), pick(random, BANDED)));
    }

    private Set<CodePath> check(Job job, double[] speeds, Random random, Consumer<MemoryCluster> run) {
        LongStream.Builder rows = LongStream.builder();
        MemoryCluster cluster =
                new MemoryCluster(job, speeds, random, spills, output -> ExactnessTest.expand(output, rows));
        run.accept(cluster);
        long[] result = rows.build().sorted().toArray();
        assertThat(Arrays.mismatch(result, job.trueResult()))
                .as("first wrong row of %s", job)
                .isEqualTo(-1);
        assertThat(cluster.rowsCounted()).isEqualTo(result.length);
        return cluster.paths();
    }
}
