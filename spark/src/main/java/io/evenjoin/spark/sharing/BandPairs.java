package io.evenjoin.spark.sharing;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.BatchJoin;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Finds those of a wider join's pairs that are within a narrower join's band. For use in one task. */
final class BandPairs {
    /** Sorting a row costs about as much as testing this many pairs. */
    private static final int PAIRS_PER_SORTED_ROW = 32;

    /** Bounds the copies of a tile's rows, in batches. */
    private static final int PIECE_BATCHES = 4;

    private final JoinSpec spec;
    private final Both<Gatherer> gatherers = Both.of(side -> new Gatherer());

    /** @param spec an inner join with the band, or without one */
    BandPairs(JoinSpec spec) {
        this.spec = spec;
    }

    /**
     * Lists a tile's pairs within the band. A large tile goes through the join's own kernel, which sorts it and skips
     * the others.
     *
     * @param lists may change the lists that it is given
     */
    void list(Tile tile, Consumer<RowPairs> lists) {
        if (!spec.band().exists()
                || tile.rows()
                        < PAIRS_PER_SORTED_ROW
                                * ((long) tile.left().rows() + tile.right().rows())) {
            tile.expand(spec.tuning().batchRows(), pairs -> lists.accept(retain(pairs)));
            return;
        }
        for (Chunk left : pieces(tile.left())) {
            for (Chunk right : pieces(tile.right())) {
                listSorted(new Tile(left, right), lists);
            }
        }
    }

    /** Moves the pairs within the band to the front of their lists, and returns them. */
    RowPairs retain(RowPairs pairs) {
        int count = pairs.count();
        for (Band.Bound bound : spec.band().bounds()) {
            count = retain(bound, pairs, count);
        }
        return new RowPairs(pairs.left(), pairs.leftRows(), pairs.right(), pairs.rightRows(), count);
    }

    private static int retain(Band.Bound bound, RowPairs pairs, int count) {
        Side side = bound.lesser();
        long[] lesser = bound.values(side, pairs.batch(side));
        long[] greater = bound.values(side.other(), pairs.batch(side.other()));
        int[] lesserRows = pairs.positions(side);
        int[] greaterRows = pairs.positions(side.other());
        int maxOrder = bound.strict() ? -1 : 0;
        int within = 0;
        for (int i = 0; i < count; i++) {
            lesserRows[within] = lesserRows[i];
            greaterRows[within] = greaterRows[i];
            within += Long.compare(lesser[lesserRows[i]], greater[greaterRows[i]]) <= maxOrder ? 1 : 0;
        }
        return within;
    }

    private void listSorted(Tile tile, Consumer<RowPairs> lists) {
        Both<Batch> copies = Both.of(side -> {
            Chunk chunk = tile.chunk(side);
            return gatherers.on(side).gather(chunk.batch(), chunk.positions(), chunk.from(), chunk.to());
        });
        OutputBatches found = BatchJoin.listed(spec, RowPairs::count, copies);
        for (OutputBatch next = found.next(); next != null; next = found.next()) {
            RowPairs pairs = (RowPairs) next;
            for (Side side : Side.values()) {
                Chunk chunk = tile.chunk(side);
                int[] rows = pairs.positions(side);
                for (int i = 0; i < pairs.count(); i++) {
                    rows[i] = chunk.positions()[chunk.from() + rows[i]];
                }
            }
            lists.accept(
                    pairs.withBatch(Side.LEFT, tile.batch(Side.LEFT)).withBatch(Side.RIGHT, tile.batch(Side.RIGHT)));
        }
    }

    private List<Chunk> pieces(Chunk chunk) {
        int rows = Math.max(PAIRS_PER_SORTED_ROW, PIECE_BATCHES * spec.tuning().batchRows());
        return IntStream.iterate(chunk.from(), from -> from < chunk.to(), from -> from + rows)
                .mapToObj(from -> new Chunk(chunk.batch(), chunk.positions(), from, Math.min(chunk.to(), from + rows)))
                .toList();
    }
}
