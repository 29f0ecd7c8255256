package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;

/**
 * Some rows of the result, as positions in the two sides' batches: no value is copied until the writer encodes it. An
 * output batch and all its arrays are valid only until the next one is asked for.
 */
public sealed interface OutputBatch
        permits RowPairs, Tile, ExtendedTile, PackedTile, PackedChunk, Candidates, StoredPairs {
    /** Returns the batch that the positions on that side point into. */
    Batch batch(Side side);

    /** Returns the same positions in another batch of that side, such as one with more columns. */
    OutputBatch withBatch(Side side, Batch batch);

    /** Returns the number of rows that this adds to the result's files. */
    long rows();

    /** The size that those rows would have as column batches, without their padding. */
    double bytes();
}
