package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.SortedLongs;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskLimits;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A uniform sample of the band values of one side of a key, from the profile or from some shuffle blocks.
 *
 * @param values by bound, then by sampled row
 * @param rowsEach how many rows each sampled row stands for
 */
public record BandSample(Band band, Side side, long[][] values, double rowsEach) {
    /** A task gets several sub-partitions, so that they can be grouped evenly whatever their exact sizes. */
    private static final int SUB_PARTITIONS_PER_TASK = 8;

    public static BandSample of(Band band, Side side, List<ShuffleBlock> blocks, int maxSize) {
        long rows = ShuffleCounts.total(blocks).rows();
        long available = blocks.stream()
                .mapToLong(block -> block.bandStats().sample()[0].length)
                .sum();
        int size = (int) Math.min(maxSize, available);
        long[][] values = new long[band.bounds().size()][size];
        long rowsSoFar = 0;
        int taken = 0;
        for (ShuffleBlock block : blocks) {
            rowsSoFar += block.rows();
            long[][] sample = block.bandStats().sample();
            for (int i = 0; taken < Math.round((double) rowsSoFar / (double) rows * size); i++, taken++) {
                for (int bound = 0; bound < values.length; bound++) {
                    values[bound][taken] = sample[bound][i % sample[bound].length];
                }
            }
        }
        return new BandSample(band, side, values, (double) rows / size);
    }

    /** @param mostCandidates for each of these rows */
    public double pairs(BandSample other, double mostCandidates) {
        return Arrays.stream(partners(other, mostCandidates)).sum() * rowsEach;
    }

    /**
     * Returns the range boundaries of both sides of a key. An as-of join divides its left side at the right side's
     * boundaries too, because a left block's tile must fetch all the right rows of its range.
     */
    public static Both<long[]> boundaries(
            JoinSpec spec,
            Both<BandSample> samples,
            TaskLimits limits,
            Both<Integer> maxSubPartitions,
            double mostCandidates) {
        double taskPairs = spec.visitsPairs() && !spec.isPlainAsOf() ? limits.taskPairs() : Double.POSITIVE_INFINITY;
        Both<long[]> own = Both.of(side -> {
            BandSample sample = samples.on(side);
            double[] partners = sample.partners(samples.on(side.other()), mostCandidates);
            return sample.boundaries(partners, limits.taskRows(), taskPairs, maxSubPartitions.on(side));
        });
        LongStream added = spec.band().asOf() ? Arrays.stream(own.right()).distinct() : LongStream.empty();
        return new Both<>(
                LongStream.concat(Arrays.stream(own.left()), added).sorted().toArray(), own.right());
    }

    /**
     * Returns range boundaries that divide this side into sub-partitions of about equal load. A value with more than
     * one sub-partition's load is repeated, and so gets several.
     */
    private long[] boundaries(double[] partners, long taskRows, double taskPairs, int maxSubPartitions) {
        double[] tasks = Arrays.stream(partners)
                .map(each -> rowsEach * (1.0 / (double) taskRows + each / taskPairs))
                .toArray();
        double total = Arrays.stream(tasks).sum();
        int subPartitions = (int) Math.max(1, Math.min(maxSubPartitions, Math.ceil(total * SUB_PARTITIONS_PER_TASK)));
        long[] boundaries = new long[subPartitions - 1];
        int made = 0;
        double soFar = 0;
        for (int row : IntStream.range(0, tasks.length)
                .boxed()
                .sorted(Comparator.comparingLong(row -> values[0][row]))
                .toList()) {
            for (soFar += tasks[row]; made < boundaries.length && (made + 1) * total / subPartitions <= soFar; made++) {
                boundaries[made] = values[0][row];
            }
        }
        return Arrays.copyOf(boundaries, made);
    }

    /**
     * Estimates each sampled row's partners: the other side's rows, less those that fail either bound. Few fail both.
     */
    private double[] partners(BandSample other, double most) {
        int count = other.values[0].length;
        double[] partners = new double[values[0].length];
        Arrays.fill(partners, count);
        for (int index = 0; index < values.length; index++) {
            Band.Bound bound = band.bounds().get(index);
            long[] sorted = other.values[index].clone();
            Arrays.sort(sorted);
            boolean lesser = side == bound.lesser();
            for (int row = 0; row < partners.length; row++) {
                int before = lesser == bound.strict()
                        ? SortedLongs.atMost(sorted, count, values[index][row])
                        : SortedLongs.below(sorted, count, values[index][row]);
                partners[row] -= lesser ? before : count - before;
            }
        }
        return Arrays.stream(partners)
                .map(each -> Math.min(Math.max(0, each) * other.rowsEach, most))
                .toArray();
    }
}
