package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TileShare;
import io.evenjoin.core.task.WorkUnit.Horizon;
import java.util.BitSet;
import java.util.Iterator;

/**
 * Reduces a part of an as-of join's right side to the rows that are some left row's nearest partner in that part. A
 * row's partner in the whole side is its nearest in one of the parts, so the reduced parts together give the same
 * result.
 *
 * <pre>
 *   left rows       a b
 *   right parts     [1 2 3 4]   [5 6 7 8]   [9 10 11 12]      each in one mapper, with all the left rows
 *   kept                 3 4       6                          the next round joins a and b with these
 * </pre>
 *
 * The rows that are kept do not depend on the memory granted, since the first of fully tied rows wins in any slicing.
 *
 * <p>Under a {@link Horizon} it does the opposite: it keeps the left rows that a tile has found no partner for.
 */
public final class SemiJoinReduction {
    private final JoinSpec spec;
    private final Both<SpillableBuffer> buffers;
    private final Both<BitSet> kept;

    /** @param horizon null to reduce the right side */
    public SemiJoinReduction(
            JoinSpec spec, PairFilter filter, Both<SpillableBuffer> buffers, Horizon horizon, TaskResources resources) {
        this.spec = spec;
        this.buffers = buffers;
        BufferJoin join = new BufferJoin(spec, filter, buffers, TileShare.WHOLE, horizon, resources);
        BitSet partners = join.nearestRightRows();
        kept = new Both<>(join.farRows(), horizon == null ? partners : new BitSet());
    }

    /** Returns the rows of a side that were read and are not kept, with their bytes at the side's mean width. */
    public Volume dropped(Side side) {
        long rows = buffers.on(side).rows() - kept.on(side).cardinality();
        return rows == 0
                ? Volume.NONE
                : new Volume((double) rows, (double) rows * buffers.on(side).meanRowBytes());
    }

    /** Returns the rows of a side that are kept. Each batch is valid until the next is asked for. */
    public Iterator<Batch> kept(Side side) {
        BitSet wanted = kept.on(side);
        Iterator<Batch> all = buffers.on(side).batches();
        BatchBuilder rows = spec.newBatch(side, 0);
        return new Iterator<>() {
            private int firstRow;

            @Override
            public boolean hasNext() {
                return firstRow < wanted.length();
            }

            @Override
            public Batch next() {
                rows.clear();
                while (rows.rows() == 0) {
                    Batch batch = all.next();
                    int[] positions = wanted.get(firstRow, firstRow + batch.rows()).stream()
                            .toArray();
                    rows.gather(batch, positions, 0, positions.length);
                    firstRow += batch.rows();
                }
                return rows.build();
            }
        };
    }
}
