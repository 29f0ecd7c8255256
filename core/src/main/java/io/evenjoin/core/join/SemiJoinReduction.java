package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.JoinSpec;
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
 */
public final class SemiJoinReduction implements Iterator<Batch> {
    private final Both<SpillableBuffer> buffers;
    private final BitSet partners;
    private final Iterator<Batch> all;
    private final BatchBuilder kept;
    private int firstRow;

    public SemiJoinReduction(JoinSpec spec, PairFilter filter, Both<SpillableBuffer> buffers, TaskResources resources) {
        this.buffers = buffers;
        partners = new BufferJoin(spec, filter, buffers, resources).nearestRightRows();
        all = buffers.right().batches();
        kept = spec.newBatch(Side.RIGHT, 0);
    }

    /** Returns the rows of a side that were read and are not kept, with their bytes at the side's mean width. */
    public Volume dropped(Side side) {
        long rows = buffers.on(side).rows() - side.of(0, partners.cardinality());
        return rows == 0
                ? Volume.NONE
                : new Volume((double) rows, (double) rows * buffers.on(side).meanRowBytes());
    }

    @Override
    public boolean hasNext() {
        return firstRow < partners.length();
    }

    /** Returns the next right rows that are kept, which are valid until the next call. */
    @Override
    public Batch next() {
        kept.clear();
        while (kept.rows() == 0) {
            Batch batch = all.next();
            int[] positions =
                    partners.get(firstRow, firstRow + batch.rows()).stream().toArray();
            kept.gather(batch, positions, 0, positions.length);
            firstRow += batch.rows();
        }
        return kept.build();
    }
}
