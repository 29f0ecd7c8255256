package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType.Unpaired;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Emits the rows of a slice that have no partner in the result, once all their matches are known: the padded rows of an
 * outer join, and all rows of a semi or anti join. All padding is made here, for buckets, tiles and padding tasks
 * alike.
 */
final class UnpairedRows implements OutputBatches {
    private final Side side;
    private final SpillableBuffer buffer;
    private final SpillableBuffer.Slice slice;
    private final BitSet wanted;
    private final Batch noRows;
    private final int[] positions;
    private final int[] padding;
    private int next;

    UnpairedRows(JoinSpec spec, Side side, SpillableBuffer buffer, SpillableBuffer.Slice slice, BitSet matched) {
        this.side = side;
        this.buffer = buffer;
        this.slice = slice;
        wanted = matched.get(slice.firstRow(), slice.firstRow() + slice.rows());
        if (spec.type().unpaired(side) == Unpaired.UNMATCHED) {
            wanted.flip(0, slice.rows());
        }
        noRows = new BatchBuilder(spec.columnTypes().on(side.other()), 0).build();
        positions = new int[spec.tuning().batchRows()];
        padding = new int[positions.length];
        Arrays.fill(padding, RowPairs.PADDING);
        next = wanted.nextSetBit(0);
    }

    @Override
    public OutputBatch next() {
        int count = 0;
        for (; next >= 0 && count < positions.length; next = wanted.nextSetBit(next + 1)) {
            positions[count++] = next;
        }
        if (count == 0) {
            return null;
        }
        return side == Side.LEFT
                ? new RowPairs(buffer.load(slice), positions, noRows, padding, count)
                : new RowPairs(noRows, padding, buffer.load(slice), positions, count);
    }
}
