package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import java.util.function.Consumer;

/**
 * A tile with <i>pair columns</i>, each computed from both rows of a pair. They are numbered as if they followed the
 * columns of one side, but have no values yet. A writer computes them, and need expand only them.
 */
public record ExtendedTile(Tile tile, Side side, PairColumns columns) implements OutputBatch {
    /** Computes the pair columns. Each pair must get its values from one of its methods, once. */
    public interface PairColumns {
        int count();

        /**
         * Returns them alone, with a row for each pair; or for the first few, if the values are large. The batch is
         * valid until the next call.
         */
        Batch of(RowPairs pairs);

        /** Lists the pairs of some part of the tile, with the pair columns in their place. */
        void expand(Tile part, Consumer<OutputBatch> lists);
    }

    /** The index that the first of the pair columns has on their side. */
    public int firstColumn() {
        return tile.batch(side).columns().size();
    }

    public boolean isPairColumn(ResultColumn column) {
        return column.side() == side && column.index() >= firstColumn();
    }

    /** Returns the same pair columns for a part of the tile. */
    public ExtendedTile with(Tile part) {
        return new ExtendedTile(part, side, columns);
    }

    @Override
    public Batch batch(Side wanted) {
        return tile.batch(wanted);
    }

    @Override
    public ExtendedTile withBatch(Side replaced, Batch batch) {
        return with(tile.withBatch(replaced, batch));
    }

    @Override
    public long rows() {
        return tile.rows();
    }

    @Override
    public double bytes() {
        return tile.bytes() + (double) rows() * Long.BYTES * columns.count();
    }
}
