package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;

/** A tile that is to be stored as its two chunks, and as a product of its own. */
public record PackedTile(Tile tile) implements OutputBatch {
    @Override
    public Batch batch(Side side) {
        return tile.batch(side);
    }

    @Override
    public PackedTile withBatch(Side side, Batch batch) {
        return new PackedTile(tile.withBatch(side, batch));
    }

    @Override
    public long rows() {
        return (long) tile.left().rows() + tile.right().rows();
    }

    @Override
    public double bytes() {
        return tile.left().bytes() + tile.right().bytes();
    }
}
