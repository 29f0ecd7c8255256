package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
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

    /** A bit for each of the slice's rows, which is set if the row is to be emitted. */
    private final long[] wanted;

    private final int[] order;
    private final Batch noRows;
    private final int[] positions;
    private final int[] padding;
    private int next;

    /** @param order all the slice's positions, or null to emit them as they come */
    UnpairedRows(
            JoinSpec spec,
            Side side,
            SpillableBuffer buffer,
            SpillableBuffer.Slice slice,
            BitSet matched,
            int[] order) {
        this.side = side;
        this.buffer = buffer;
        this.slice = slice;
        this.order = order;
        BitSet rows = matched.get(slice.firstRow(), slice.firstRow() + slice.rows());
        if (spec.type().unpaired(side) == Unpaired.UNMATCHED) {
            rows.flip(0, slice.rows());
        }
        wanted = Arrays.copyOf(rows.toLongArray(), slice.rows() / Long.SIZE + 1);
        noRows = Batch.ofNulls(spec.columnTypes().on(side.other()), 0);
        positions = new int[Math.min(spec.tuning().batchRows(), rows.cardinality())];
        padding = new int[positions.length];
        Arrays.fill(padding, RowPairs.PADDING);
    }

    /** Skips the first rows of the order. The caller must know that none of them is to be emitted. */
    UnpairedRows after(int rows) {
        next = rows;
        return this;
    }

    @Override
    public OutputBatch next() {
        int count = 0;
        while (next < slice.rows() && count < positions.length) {
            int end = Math.min(slice.rows(), next + positions.length - count);
            count = list(wanted, order, next, end, positions, count);
            next = end;
        }
        if (count == 0) {
            return null;
        }
        return RowPairs.of(side, buffer.load(slice), positions, noRows, padding, count);
    }

    private static int list(long[] wanted, int[] order, int from, int to, int[] positions, int listed) {
        int count = listed;
        for (int index = from; index < to; index++) {
            int position = order == null ? index : order[index];
            positions[count] = position;
            count += (int) (wanted[position >>> 6] >>> position) & 1;
        }
        return count;
    }
}
