package io.evenjoin.core.simulation;

import static io.evenjoin.core.simulation.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Under any skew and any mix of speeds, no worker's load is over twice the average. The tables are hundreds of times
 * smaller than the promise is for, so the least task and the sample's stride are shrunk with them.
 */
class LoadBoundTest {
    private static final int CASES = 240;

    @TempDir
    Path spills;

    @ParameterizedTest
    @EnumSource(names = {"NONE", "FILTER", "BEFORE", "LEFT_IN_WINDOW"})
    void noWorkerGetsTwiceTheAverage(Condition condition) {
        List<Double> ratios = Seeds.check(CASES, random -> loadRatio(condition, UnaryOperator.identity(), random));

        System.out.printf(
                "load ratio under %s: median %.2f, worst %.2f%n",
                condition, ratios.stream().sorted().toList().get(ratios.size() / 2), Collections.max(ratios));
    }

    @Test
    void noWorkerGetsTwiceTheAverageOfAPackedResult() {
        List<Double> ratios = Seeds.check(CASES, random -> loadRatio(Condition.NONE, job -> job.packed(2000), random));

        System.out.printf("load ratio when packed: worst %.2f%n", Collections.max(ratios));
    }

    private double loadRatio(Condition condition, UnaryOperator<Job> variant, Random random) {
        double[] speeds = speeds(pick(random, 3, 4, 8, 16, 40, 100), random);
        // Every pair under a condition is looked at, so those tables are smaller.
        int rows = condition == Condition.NONE ? 100_000 : 10_000;
        Tuning tuning = new Tuning(speeds.length * pick(random, 1, 1, 4), 64 << 20, 512, rows / 2000, 64, 1);
        Both<Skew> skews = Skew.pair(random);
        Both<Table> tables = Both.of(side -> Table.of(
                new Table.Recipe(
                        side == Side.LEFT ? rows : rows / pick(random, 1, 3, 50),
                        speeds.length * pick(random, 1, 3),
                        skews.on(side),
                        pick(random, Times.values()),
                        pick(random, Table.Order.values()),
                        1),
                random));
        Job job = variant.apply(
                new Job(pick(random, JoinType.values()), condition, random.nextInt(4) == 0, tuning, tables));
        MemoryCluster cluster = new MemoryCluster(job, speeds, random, spills, output -> {});

        cluster.run(job.profile());

        assertThat(cluster.loadRatio()).as("%d workers, %s", speeds.length, job).isLessThanOrEqualTo(2.0);
        return cluster.loadRatio();
    }

    /** Equal workers, one that is far faster, one that is far slower, or all different. */
    private static double[] speeds(int workers, Random random) {
        double[] speeds = new double[workers];
        double spread = pick(random, 1.0, 1.0, 100.0);
        Arrays.setAll(speeds, worker -> Math.pow(spread, random.nextDouble()));
        speeds[random.nextInt(workers)] *= pick(random, 1.0, 1000.0, 0.001);
        return speeds;
    }
}
