package io.evenjoin.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.PackedRows;
import io.evenjoin.core.round.Ledger;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The driver's work on 40 billion clicks and 12 billion impressions, from counts alone. */
class FullScaleTest {
    private static final Both<Long> ROWS = new Both<>(40_000_000_000L, 12_000_000_000L);
    private static final long MAPPER_ROWS = 5_000_000;

    @ParameterizedTest
    @CsvSource({"nightly, 400", "nightly, 1000", "three-percent, 400", "three-percent, 1000"})
    void plansAnEvenJobThatShipsLittle(String workload, int workers) {
        Tuning tuning = new Tuning(workers, 1L << 30, 4096, 4096, 64, 16);
        JoinSpec spec = new Job(JoinType.FULL, Condition.NONE, false, tuning, null).spec();
        Ledger ledger = new Ledger(spec);
        Scheduler scheduler =
                new Scheduler(new Random(1).doubles(workers, 0.5, 1).toArray(), 1, ledger.loads());
        List<KeyCount> keys = workload.equals("nightly") ? nightly() : List.of(key(0, 1.2e9, 3.6e8));
        CountingCluster cluster = new CountingCluster(ROWS, keys, MAPPER_ROWS, scheduler);
        long start = System.nanoTime();

        Rounds.run(
                new Planner(spec, Both.of(side -> (double) CountingCluster.ROW_BYTES)),
                new Profile(ROWS, new Both<>(0L, 0L), keys),
                cluster,
                ledger);

        double shipped = (double) cluster.bill().rowsShipped() / (double) (ROWS.left() + ROWS.right());
        System.out.printf(
                "%s on %d workers: %s, %.2f times the input shipped, load ratio %.2f, %.1f s%n",
                workload, workers, cluster.bill(), shipped, scheduler.loadRatio(), (System.nanoTime() - start) / 1e9);
        assertThat(scheduler.loadRatio()).isLessThanOrEqualTo(1.25);
        assertThat(shipped).as("times the input shipped").isLessThan(4);
    }

    @ParameterizedTest
    @CsvSource({"1.2e9, 3.6e8", "3.2e10, 9.6e9"})
    void packsAGiantKeyWithoutCopyingARowOrWrappingACount(double leftRows, double rightRows) {
        Tuning tuning = new Tuning(400, 1L << 30, 4096, 4096, 64, 16);
        JoinSpec spec = new Job(JoinType.FULL, Condition.NONE, false, tuning, null)
                .packed(1 << 20)
                .spec();
        Ledger ledger = new Ledger(spec);
        Scheduler scheduler = new Scheduler(new Random(1).doubles(400, 0.5, 1).toArray(), 1, ledger.loads());
        KeyCount key = key(0, leftRows, rightRows);
        CountingCluster cluster = new CountingCluster(ROWS, List.of(key), MAPPER_ROWS, scheduler);

        Rounds.run(
                new Planner(spec, Both.of(side -> (double) CountingCluster.ROW_BYTES)),
                new Profile(ROWS, new Both<>(0L, 0L), List.of(key)),
                cluster,
                ledger);

        assertThat(ledger.counts().packed())
                .isEqualTo(new PackedRows(
                        key.leftRows() + key.rightRows(),
                        BigInteger.valueOf(key.leftRows()).multiply(BigInteger.valueOf(key.rightRows()))));
        assertThat(cluster.bill().rowsShipped()).isEqualTo(ROWS.left() + ROWS.right());
        System.out.printf("packed: load ratio %.2f%n", scheduler.loadRatio());
        assertThat(scheduler.loadRatio()).isLessThanOrEqualTo(1.25);
    }

    /** The frequent keys of workloads/nightly.sql at scale 2,000, with the 2,000 heaviest of its bots. */
    private static List<KeyCount> nightly() {
        List<KeyCount> keys = new ArrayList<>(List.of(key(0, 1.79e6, 5.4e5), key(1, 1.2e9, 20)));
        for (int i = 0; i < 3; i++) {
            keys.add(key(keys.size(), 4e8, i < 2 ? 2 : 0));
        }
        for (int i = 0; i < 4; i++) {
            keys.add(key(keys.size(), i < 3 ? 2 : 0, 9e7));
        }
        for (int bot = 0; bot < 2000; bot++) {
            double share = Math.cbrt((bot + 1) / 4e5) - Math.cbrt(bot / 4e5);
            keys.add(key(keys.size(), 4e8 * share, 2.4e7 * share));
        }
        return keys;
    }

    private static KeyCount key(int number, double leftRows, double rightRows) {
        return new KeyCount(Key.mix(number + 1L), (long) leftRows, (long) rightRows);
    }
}
