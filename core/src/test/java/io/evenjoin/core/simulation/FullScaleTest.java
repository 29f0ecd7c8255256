package io.evenjoin.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import java.math.BigInteger;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The driver's work on billions of rows and hundreds of workers, from counts alone. */
@Tag("slow")
class FullScaleTest {
    private static final Both<Long> PRODUCTION = new Both<>(40_000_000_000L, 12_000_000_000L);
    private static final Both<Long> TWO_BILLION = new Both<>(2_000_000_000L, 2_000_000_000L);

    /** The most bytes sent, as a multiple of a plain hash shuffle's. */
    private static final double MAX_SENT = 1.5;

    /** The most remote shuffle blocks of one worker, at a millisecond each. The buckets alone cost it up to 4,000. */
    private static final int MAX_BLOCKS = 15_000;

    /** The whole product of the 3% key is too large for any grid to keep both bounds. */
    @ParameterizedTest
    @CsvSource({"nightly, 400, 1.5", "nightly, 1000, 1.5", "three-percent, 400, 4", "three-percent, 1000, 4"})
    void plansAnEvenJobThatShipsLittle(String workload, int workers, double maxSent) {
        CountingCluster cluster = run(workload, job(Condition.NONE, workers), TableCounts.of(workload, PRODUCTION));

        assertThat(cluster.loadRatio()).isLessThanOrEqualTo(1.25);
        assertThat(cluster.sentRatio()).isLessThan(maxSent);
    }

    @ParameterizedTest
    @CsvSource({"lopsided, 4e7, NONE", "mid-keys, 2e9, NONE", "three-percent, 2e9, LEFT_IN_WINDOW"})
    void sendsFewBytesInFewBlocks(String workload, double rightRows, Condition condition) {
        TableCounts tables = TableCounts.of(workload, new Both<>(TWO_BILLION.left(), (long) rightRows));

        assertCheapAndEven(run(workload, job(condition, 400), tables));
    }

    /**
     * The keys are too rare for a sample and in every bucket; frequent with a few partners; so large that the tiles
     * must grow.
     */
    @ParameterizedTest
    @CsvSource({"30000, 3000, 3000", "2000, 300000, 100", "1, 2.5e7, 2.5e7"})
    void sendsFewBytesInFewBlocksWithEqualKeys(int keys, double leftRows, double rightRows) {
        TableCounts tables = TableCounts.ofEqualKeys(TWO_BILLION, keys, leftRows, rightRows);

        assertCheapAndEven(run(keys + " equal keys", job(Condition.NONE, 400), tables));
    }

    /** With the last cap, the few fast machines would each take 1.6 times the average. */
    @ParameterizedTest
    @ValueSource(ints = {3, 8, 16})
    void machinesOfTwiceTheSpeedTakeLittleMoreThanTheOthers(int fast) {
        double[] speeds = IntStream.range(0, 32)
                .mapToDouble(machine -> machine < fast ? 2 : 1)
                .toArray();

        double ratio =
                nightly(new Both<>(800_000_000L, 240_000_000L), speeds, 4).loadRatio();

        System.out.printf("%d fast machines of 32: load ratio %.2f%n", fast, ratio);
        assertThat(ratio).isLessThanOrEqualTo(1.42);
    }

    /** The result of this workload has about 21 bytes for each row of the input. */
    @ParameterizedTest
    @CsvSource({"0.02, 32, 4", "0.1, 40, 2", "1, 400, 2"})
    void writesTwoFilesForEachCoreOrOneForEach128Megabytes(double size, int machines, int coresEach) {
        Both<Long> rows = PRODUCTION.map(all -> (long) (size * all));
        int cores = machines * coresEach;
        double[] speeds = new Random(1).doubles(machines, 0.5, 1).toArray();

        CountingCluster cluster = nightly(rows, speeds, coresEach);

        System.out.printf(
                "%s on %d cores: %d files, load ratio %.2f%n", size, cores, cluster.files, cluster.loadRatio());
        assertThat(cluster.files)
                .isLessThanOrEqualTo(Math.max(2L * cores, 21 * (rows.left() + rows.right()) / 128_000_000));
    }

    @Test
    void leavesKeysInTheirBucketsIfThereAreEnoughToEvenOut() {
        TableCounts tables = TableCounts.ofEqualKeys(TWO_BILLION, 150_000, 2000, 2000);

        CountingCluster cluster = run("150000 equal keys", job(Condition.NONE, 400), tables);

        assertThat(cluster.accounting.rounds()).isOne();
        assertThat(cluster.loadRatio()).isLessThanOrEqualTo(1.5);
    }

    @ParameterizedTest
    @CsvSource({"1200000000, 360000000", "32000000000, 9600000000"})
    void packsAGiantKeyWithoutCopyingARowOrWrappingACount(long leftRows, long rightRows) {
        TableCounts tables = TableCounts.ofEqualKeys(PRODUCTION, 1, (double) leftRows, (double) rightRows);

        CountingCluster cluster = run("packed", job(Condition.NONE, 400).packed(1 << 20), tables);

        assertThat(cluster.accounting.counts().packed())
                .isEqualTo(new PackedRowCounts(
                        leftRows + rightRows, BigInteger.valueOf(leftRows).multiply(BigInteger.valueOf(rightRows))));
        assertThat(cluster.sentRatio()).isLessThanOrEqualTo(1);
        assertThat(cluster.loadRatio()).isLessThanOrEqualTo(1.25);
    }

    private static CountingCluster nightly(Both<Long> rows, double[] speeds, int coresEach) {
        int cores = speeds.length * coresEach;
        Tuning tuning = new Tuning(
                cores,
                1L << 30,
                4096,
                4096,
                64,
                4,
                Tuning.usualMaxBuckets(cores),
                false,
                speeds.length,
                Long.MAX_VALUE);
        JoinSpec spec = new Job(JoinType.FULL, Condition.NONE, false, tuning, null).spec();
        return new CountingCluster(spec, TableCounts.of("nightly", rows), speeds, Scheduler.Cap.BY_IDLE_CORES).run();
    }

    private static void assertCheapAndEven(CountingCluster cluster) {
        assertThat(cluster.sentRatio()).isLessThanOrEqualTo(MAX_SENT);
        assertThat(cluster.traffic.busiest()).isLessThanOrEqualTo(MAX_BLOCKS);
        assertThat(cluster.loadRatio()).isLessThanOrEqualTo(1.25);
    }

    private static Job job(Condition condition, int workers) {
        return new Job(JoinType.FULL, condition, false, new Tuning(workers, 1L << 30, 4096, 4096, 64, 4), null);
    }

    private static CountingCluster run(String name, Job job, TableCounts tables) {
        CountingCluster cluster = new CountingCluster(job.spec(), tables).run();
        System.out.printf(
                "%s on %d workers: sent %.2f, load ratio %.2f, %d rounds, %s%n",
                name,
                job.tuning().cores(),
                cluster.sentRatio(),
                cluster.loadRatio(),
                cluster.accounting.rounds(),
                cluster.traffic);
        return cluster;
    }
}
