package io.evenjoin.core.simulation;

import static io.evenjoin.core.simulation.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.spec.JoinType;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The conditions for which the kernels have ways of their own give the true result, with any sizes and any profile. */
class ConditionsTest {
    private static final int CASES = 200;

    @TempDir
    Path spills;

    @ParameterizedTest
    @EnumSource
    void theFilterSettlesTiedRanks(JoinType type) {
        Seeds.check(CASES, random -> check(job(type, ranked(random), random), random));
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "FULL"})
    void anAggregateGetsTilesOfAllButTheTiedRanks(JoinType type) {
        List<Boolean> tiled = Seeds.check(
                CASES, random -> check(job(type, ranked(random), random).aggregated(), random));
        if (Seeds.runsAllCases()) {
            assertThat(tiled).contains(true);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT"})
    void anAsOfJoinTakesTheNearestOfTiedRanks(JoinType type) {
        Seeds.check(CASES, random -> check(job(type, Condition.NONE, random).asOf(ranked(random)), random));
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "FULL"})
    void pairsThatAllPassBecomeTiles(JoinType type) {
        List<Boolean> tiled = Seeds.check(CASES, random -> {
            Condition condition =
                    pick(random, Condition.ELSEWHERE, Condition.BEFORE_AND_ELSEWHERE, Condition.BEFORE, ranked(random));
            return check(job(type, condition, random), random);
        });
        if (Seeds.runsAllCases()) {
            assertThat(tiled).contains(true);
        }
    }

    /** With many places nearly every pair passes the first conditions, and hardly any the last. */
    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT"})
    void anAsOfJoinFindsPartnersBeyondTheNearestBlocks(JoinType type) {
        Seeds.check(CASES, random -> {
            Condition condition = pick(
                    random,
                    Condition.BEFORE_AND_ELSEWHERE,
                    Condition.BEFORE_AND_LOWER,
                    Condition.BEFORE_AND_NEAR,
                    Condition.WINDOW_AND_NEAR);
            return check(job(type, Condition.NONE, random).asOf(condition), random);
        });
    }

    @ParameterizedTest
    @EnumSource
    void thePassesOfAlternativesGiveEachPairOnce(JoinType type) {
        Seeds.check(CASES, random -> {
            Condition condition =
                    pick(random, Condition.BOX, Condition.PLACE_OR_WINDOW, Condition.BEFORE_AND_PLACE_OR_WINDOW);
            return check(job(type, condition, random), random);
        });
    }

    private static Condition ranked(Random random) {
        return pick(random, Condition.RANKED_BEFORE, Condition.RANKED_WINDOW);
    }

    /** The places say nothing of the times. */
    private static Job job(JoinType type, Condition condition, Random random) {
        Job drawn = ExactnessTest.job(type, pick(random, 1, 4, 8, 32), random.nextInt(4) == 0, random);
        int places = pick(random, 2, 40, 1000);
        return new Job(
                type,
                condition,
                drawn.nullsEqual(),
                drawn.tuning(),
                drawn.tables()
                        .map(table -> new Table(
                                table.recipe(),
                                table.files().stream()
                                        .map(file -> file.stream()
                                                .map(row -> row.at(random.nextInt(places)))
                                                .toList())
                                        .toList())));
    }

    /** Returns whether the output had a tile. */
    private boolean check(Job job, Random random) {
        double[] speeds = random.doubles(Math.min(job.tuning().cores(), pick(random, 1, 4, 8)), 0.1, 1)
                .toArray();
        LongStream.Builder rows = LongStream.builder();
        boolean[] hasTile = {false};
        MemoryCluster cluster = new MemoryCluster(job, speeds, random, spills, output -> {
            hasTile[0] |= output instanceof Tile;
            ExactnessTest.expand(output, rows);
        });

        cluster.run(pick(
                random, job.profile(), job.profile(), Profile.EMPTY, ExactnessTest.lieAbout(job.profile(), random)));

        long[] result = rows.build().sorted().toArray();
        assertThat(Arrays.mismatch(result, job.trueResult()))
                .as("first wrong row of %s", job)
                .isEqualTo(-1);
        assertThat(cluster.rowsCounted()).isEqualTo(result.length);
        return hasTile[0];
    }
}
