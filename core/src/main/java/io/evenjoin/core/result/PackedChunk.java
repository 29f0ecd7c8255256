package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import java.util.List;

/**
 * Some rows of one side of a packed key. They pair with all the other side's chunks of the same product, whichever
 * tasks store those.
 *
 * @param product a positive number that identifies the key
 */
public record PackedChunk(long product, Side side, Batch batch) implements OutputBatch {
    @Override
    public Batch batch(Side wanted) {
        return wanted == side ? batch : new Batch(0, List.of());
    }

    @Override
    public PackedChunk withBatch(Side replaced, Batch other) {
        return replaced == side ? new PackedChunk(product, side, other) : this;
    }

    @Override
    public long rows() {
        return batch.rows();
    }

    @Override
    public double bytes() {
        return (double) batch.sizeBytes(0, batch.rows());
    }
}
