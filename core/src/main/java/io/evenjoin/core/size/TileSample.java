package io.evenjoin.core.size;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.SortedLongs;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskLimits;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * A sample that resembles one of a key's tiles: all the rows that lie around one pair that passes. A sparse sample
 * cannot show the bytes of a pair, because a row costs less the more partners it has and the more it is like its
 * neighbours.
 *
 * <pre>
 *   the key's rows, by position or along the band       ..x....x...x..[..x...X....x..]..x....x..
 *   x: in the key's sample     X: a row of the pair                    the tile sample
 * </pre>
 *
 * @param tileRows the rows on each side of the planned tile, of which the sample may have only some
 */
record TileSample(Both<SampleRequest> requests, Both<Integer> rows, Both<Double> tileRows, double taskPairs)
        implements Serializable {
    private static final int MAX_LISTED_ROWS = 1 << 16;
    private static final int SUB_PARTITIONS = 8;

    /** The lower bound must hold even if the real tiles turn out smaller on each side by these factors. */
    private static final int[] SHRINKS = {2, 4, 16, 64};

    /**
     * The stored bytes of a pair.
     *
     * @param least the bytes in the most favourable tile and row group
     */
    record Rates(double likely, double least) implements Serializable {}

    /**
     * Chooses the tile samples of one key.
     *
     * @param pairs the key's pairs that pass the condition
     */
    record Factory(Planner planner, TaskLimits limits, int maxSideRows, KeyCount key, double pairs) {
        TileSample around(Both<Long> example, Both<RowSample> sample) {
            Both<Double> tileRows = planner.tileRows(key, pairs, limits);
            Both<Integer> rows = Both.of(side -> (int) Math.ceil(Math.min(
                    planner.spec().conditional() ? Math.min(MAX_LISTED_ROWS, tileRows.on(side)) : maxSideRows,
                    SampleCollector.SIDE_BYTES / planner.rowBytes().on(side))));
            Both<SampleRequest> requests =
                    Both.of(side -> request(side, example.on(side), sample.on(side), rows.on(side)));
            return new TileSample(requests, rows, tileRows, limits.taskPairs());
        }

        private SampleRequest request(Side side, long id, RowSample sample, int rows) {
            JoinSpec spec = planner.spec();
            long[] places = places(spec, side, sample);
            long place = places[
                    IntStream.range(0, sample.rows())
                            .filter(row -> sample.ids()[row] == id)
                            .findFirst()
                            .orElseThrow()];
            long[] sorted = Arrays.stream(places, 0, sample.rows()).sorted().toArray();
            int steps = (int) Math.ceil(rows * sample.rate());
            int first = Math.max(
                    0,
                    Math.min(SortedLongs.below(sorted, sorted.length, place) - steps / 2, sorted.length - 1 - steps));
            long from = sorted[first];
            long to = sorted[Math.min(sorted.length - 1, first + steps)];
            if (!spec.band().exists()) {
                return new SampleRequest(SampleRequest.Rows.OF_KEY, key.hash(), side, 1, from, to);
            }
            // A burst of equal values may put far more rows in the range.
            int within = SortedLongs.atMost(sorted, sorted.length, to) - SortedLongs.below(sorted, sorted.length, from);
            return new SampleRequest(
                    SampleRequest.Rows.OF_KEY_ALONG_BAND,
                    key.hash(),
                    side,
                    Math.min(1, (steps + 1.0) / within),
                    from,
                    to);
        }
    }

    /** Estimates the bytes of a pair by writing the sample. Both rates are zero if none of its pairs passes. */
    Rates estimate(TrialJoin trialJoin, PairFilter filter, Both<RowSample> taken) {
        if (!trialJoin.spec().conditional()) {
            StoredSize likely = trialJoin.tileSample(
                    filter,
                    Both.of(side -> taken.on(side).first((int) Math.min(rows.on(side), Math.ceil(tileRows.on(side))))),
                    taskPairs);
            StoredSize largest = trialJoin.tileSample(
                    filter, Both.of(side -> taken.on(side).first(rows.on(side))), Double.POSITIVE_INFINITY);
            return new Rates(likely.bytesPerRow(), largest.bytesPerRow());
        }
        return estimateListed(trialJoin, filter, taken);
    }

    /**
     * Estimates the bytes of listed pairs. They repeat the rows of one side, and cost up to twenty times less once
     * those are few enough for the writer to see the repeats. A band's tiles are made by halving, so their size is
     * known only within a factor of two.
     */
    private Rates estimateListed(TrialJoin trialJoin, PairFilter filter, Both<RowSample> taken) {
        JoinSpec spec = trialJoin.spec();
        IntToDoubleFunction rate = shrink -> trialJoin
                .tileSample(filter, part(spec, taken, shrink, SUB_PARTITIONS), taskPairs)
                .bytesPerRow();
        double whole = rate.applyAsDouble(1);
        double half = spec.band().exists() ? rate.applyAsDouble(2) : 0;
        double least = IntStream.of(SHRINKS)
                .mapToDouble(shrink -> trialJoin
                        .tileSample(filter, part(spec, taken, shrink, MAX_LISTED_ROWS), Double.POSITIVE_INFINITY)
                        .bytesPerRow())
                .filter(each -> each > 0)
                .reduce(whole, Math::min);
        Both<Batch> all = part(spec, taken, 1, MAX_LISTED_ROWS);
        if (trialJoin.hasRectangles(filter, all)) {
            // In some other tile all pairs may pass, as they do far from a band's edge.
            least = Math.min(least, trialJoin.product(all).bytesPerRow());
        }
        // In a tile larger than the sample, the rows that are not repeated count for less.
        Both<Double> drawn = Both.of(side -> Math.min(1, taken.on(side).rows() / tileRows.on(side)));
        return new Rates(half > 0 ? Math.sqrt(whole * half) : whole, least * Math.min(drawn.left(), drawn.right()));
    }

    /**
     * Returns the middle rows. Under a band they are ordered as after range partitioning: by sub-partition, and in the
     * table's order within each.
     */
    private static Both<Batch> part(JoinSpec spec, Both<RowSample> taken, int shrink, int subPartitions) {
        return Both.of(side -> {
            Batch all = taken.on(side).batch();
            long[] places = places(spec, side, taken.on(side));
            int count = (all.rows() + shrink - 1) / shrink;
            int[] rows = IntStream.range(0, all.rows())
                    .boxed()
                    .sorted(Comparator.comparingLong(row -> places[row]))
                    .skip((all.rows() - count) / 2)
                    .limit(count)
                    .mapToInt(Integer::intValue)
                    .toArray();
            for (int from = 0, subPartition = count / subPartitions + 1; from < count; from += subPartition) {
                Arrays.sort(rows, from, Math.min(count, from + subPartition));
            }
            BatchBuilder part = new BatchBuilder(spec.columnTypes().on(side), count);
            part.gather(all, rows, 0, count);
            return part.build();
        });
    }

    private static long[] places(JoinSpec spec, Side side, RowSample rows) {
        return spec.band().exists() ? RowSampler.bandValues(spec, side, rows.batch()) : rows.ids();
    }
}
