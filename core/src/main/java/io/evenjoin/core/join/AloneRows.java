package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.Pairs;
import io.evenjoin.core.result.Piece;
import io.evenjoin.core.result.Pieces;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType.Alone;
import java.util.Arrays;
import java.util.BitSet;

/** The rows of a slice that are emitted beside padding, once all their matches are known. */
final class AloneRows implements Pieces {
    private final Side side;
    private final Spool spool;
    private final Spool.Slice slice;
    private final BitSet wanted;
    private final Batch noRows;
    private final int[] positions;
    private final int[] padding;
    private int next;

    AloneRows(JoinSpec spec, Side side, Spool spool, Spool.Slice slice, BitSet matched) {
        this.side = side;
        this.spool = spool;
        this.slice = slice;
        wanted = matched.get(slice.firstRow(), slice.firstRow() + slice.rows());
        if (spec.type().alone(side) == Alone.UNMATCHED) {
            wanted.flip(0, slice.rows());
        }
        noRows = new BatchBuilder(spec.shapes().on(side.other()), 0).build();
        positions = new int[spec.tuning().batchRows()];
        padding = new int[positions.length];
        Arrays.fill(padding, Pairs.PADDING);
        next = wanted.nextSetBit(0);
    }

    @Override
    public Piece next() {
        int count = 0;
        for (; next >= 0 && count < positions.length; next = wanted.nextSetBit(next + 1)) {
            positions[count++] = next;
        }
        if (count == 0) {
            return null;
        }
        return side == Side.LEFT
                ? new Pairs(spool.load(slice), positions, noRows, padding, count)
                : new Pairs(noRows, padding, spool.load(slice), positions, count);
    }
}
