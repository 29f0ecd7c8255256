package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.util.BitSet;
import java.util.List;

/**
 * Rows that a join offers to its {@link io.evenjoin.core.spec.JoinSpec#narrowerJoins narrower joins}. They are no part
 * of its own result.
 *
 * <ul>
 *   <li>It offers all its pairs. Each narrower join keeps some, and marks their rows before it takes the next output
 *       batch.
 *   <li>It offers each row of a side that it pads, beside padding, once and only when all the row's marks are known.
 *       Marks travel between tiles together with the join's own matches.
 * </ul>
 *
 * @param offered a {@link Tile} or {@link RowPairs}
 */
public record Candidates(OutputBatch offered, Both<Marks> marks) implements OutputBatch {
    /**
     * The rows of one side's batch that have a partner, in each narrower join.
     *
     * @param firstRow where the batch begins in the sets
     */
    public record Marks(List<BitSet> byJoin, int firstRow) {
        public void set(int join, int[] positions, int from, int to) {
            BitSet rows = byJoin.get(join);
            for (int i = from; i < to; i++) {
                rows.set(firstRow + positions[i]);
            }
        }

        public boolean isSet(int join, int position) {
            return byJoin.get(join).get(firstRow + position);
        }
    }

    @Override
    public Batch batch(Side side) {
        return offered.batch(side);
    }

    @Override
    public Candidates withBatch(Side side, Batch batch) {
        return new Candidates(offered.withBatch(side, batch), marks);
    }

    /** The most rows that one narrower join can take of these. */
    @Override
    public long rows() {
        return offered.rows();
    }

    @Override
    public double bytes() {
        return 0;
    }
}
