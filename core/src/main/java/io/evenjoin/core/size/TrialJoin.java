package io.evenjoin.core.size;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.BatchJoin;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType.Unpaired;
import java.io.Serializable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Joins sampled rows with the real kernel, and measures the stored size of the output. */
record TrialJoin(JoinSpec spec, TileSizeEstimator estimator) implements Serializable {
    /** A tile sample in which hardly any pair passes is abandoned after this many candidates. */
    private static final long MAX_TESTED_PAIRS = 1 << 26;

    /** Returns the size of the whole result of some keys, from all their rows. */
    StoredSize whole(PairFilter filter, Both<Batch> batches) {
        Both<BitSet> matched = Both.of(side -> new BitSet());
        OutputBatches pairs = BatchJoin.pairs(spec, filter, batches, matched);
        OutputBatches all = pairs.then(() -> OutputBatches.ofEach(List.of(Side.values()), side -> {
            boolean wanted = spec.type().unpaired(side) == Unpaired.MATCHED;
            IntStream rows = IntStream.range(
                    0, spec.type().tracksMatches(side) ? batches.on(side).rows() : 0);
            return unpaired(
                    side, batches.on(side), rows.filter(row -> matched.on(side).get(row) == wanted));
        }));
        StoredSize size = StoredSize.NONE;
        for (StoredSize group = estimator.estimate(all, 0); group.rows() > 0; group = estimator.estimate(all, 0)) {
            size = size.plus(group);
        }
        return size;
    }

    /** Returns the stored bytes of a row that is written once, without a partner. */
    double unpairedRowBytes(Side side, Batch batch) {
        return estimator
                .estimate(unpaired(side, batch, IntStream.range(0, batch.rows())), 0)
                .bytesPerRow();
    }

    /** Returns the size of the first row group of a tile sample's pairs. */
    StoredSize tileSample(PairFilter filter, Both<Batch> batches, double taskRows) {
        return estimator.estimate(firstPairs(filter, batches), taskRows);
    }

    /** Whether a tile sample has a rectangle in which all pairs pass the condition. */
    boolean hasRectangles(PairFilter filter, Both<Batch> batches) {
        return firstPairs(filter, batches).next() instanceof Tile;
    }

    /** Returns the size of the first row group of the largest rectangle that a tile sample could have. */
    StoredSize product(Both<Batch> batches) {
        Both<Tile.Chunk> chunks = batches.map(batch -> {
            int rows = Math.min(batch.rows(), BatchJoin.MAX_RECTANGLE_ROWS);
            return new Tile.Chunk(batch, IntStream.range(0, rows).toArray(), 0, rows);
        });
        Tile tile = new Tile(chunks.left(), chunks.right());
        Iterator<Tile> only = List.of(tile).iterator();
        return estimator.estimate(() -> only.hasNext() ? only.next() : null, Double.POSITIVE_INFINITY);
    }

    private OutputBatches firstPairs(PairFilter filter, Both<Batch> batches) {
        long[] tested = {0};
        // The kernel returns only with pairs that pass, so at the limit some are let through, and dropped.
        PairFilter limited =
                pairs -> (tested[0] += pairs.count()) > MAX_TESTED_PAIRS ? pairs.count() : filter.retain(pairs);
        OutputBatches pairs = BatchJoin.pairs(spec, limited, batches, Both.of(side -> new BitSet()));
        return () -> {
            OutputBatch output = pairs.next();
            return tested[0] > MAX_TESTED_PAIRS ? null : output;
        };
    }

    private OutputBatches unpaired(Side side, Batch batch, IntStream wanted) {
        int[] rows = wanted.toArray();
        Batch none = new BatchBuilder(spec.columnTypes().on(side.other()), 0).build();
        int[] padding = new int[spec.tuning().batchRows()];
        Arrays.fill(padding, RowPairs.PADDING);
        var starts = IntStream.iterate(0, from -> from < rows.length, from -> from + padding.length)
                .iterator();
        return () -> {
            if (!starts.hasNext()) {
                return null;
            }
            int from = starts.nextInt();
            int[] some = Arrays.copyOfRange(rows, from, Math.min(rows.length, from + padding.length));
            return RowPairs.of(side, batch, some, none, padding, some.length);
        };
    }
}
