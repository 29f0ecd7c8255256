package io.evenjoin.core.tiling;

import io.evenjoin.core.batch.Both;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Estimates a lower bound on the buckets' pairs from their row counts alone. A key adds its left and its right rows to
 * the same bucket, and other keys fall there by chance, so the covariance of the two sides' counts measures the pairs.
 * The shuffle is in effect an AMS sketch (Alon, Matias and Szegedy).
 *
 * <pre>
 *   pairs  =  the sum over the buckets of  (left - mean left) x (right - mean right)
 * </pre>
 *
 * An overestimate would let buckets keep keys that overload them. So the noise is subtracted, and only the lowest of
 * several groups of buckets counts, which a few giant keys cannot raise.
 */
final class BucketPairs {
    private static final int GROUPS = 4;
    private static final int DEVIATIONS = 3;

    private BucketPairs() {}

    static double atLeast(List<Both<Long>> rowsByBucket) {
        int size = rowsByBucket.size() / GROUPS;
        return size == 0
                ? 0
                : GROUPS
                        * IntStream.range(0, GROUPS)
                                .mapToDouble(group -> inGroup(rowsByBucket.subList(group * size, (group + 1) * size)))
                                .min()
                                .orElseThrow();
    }

    /** Returns the median term of the sum: about half the pairs of an ordinary bucket, whatever a few others hold. */
    static double median(List<Both<Long>> rowsByBucket) {
        Both<Double> usual = Both.of(side -> median(rowsByBucket.stream().mapToDouble(rows -> rows.on(side))));
        return median(rowsByBucket.stream()
                .mapToDouble(rows -> (rows.left() - usual.left()) * (rows.right() - usual.right())));
    }

    static double median(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted[sorted.length / 2];
    }

    private static double inGroup(List<Both<Long>> buckets) {
        Both<Double> means = Both.of(side ->
                buckets.stream().mapToLong(rows -> rows.on(side)).average().orElseThrow());
        double products = 0;
        double leftSquares = 0;
        double rightSquares = 0;
        for (Both<Long> rows : buckets) {
            double left = rows.left() - means.left();
            double right = rows.right() - means.right();
            products += left * right;
            leftSquares += left * left;
            rightSquares += right * right;
        }
        return Math.max(0, products - DEVIATIONS * Math.sqrt(leftSquares * rightSquares / buckets.size()));
    }
}
