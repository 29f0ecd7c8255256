package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;

/**
 * Some rows of the result, still as positions in the two sides' batches: no value is copied until the writer encodes
 * it. A piece and all its arrays are valid only until the next piece is asked for.
 */
public sealed interface OutputBatch permits RowPairs, Tile, PackedTile, PackedChunk {
    /** The batch that this piece's positions on that side point into. */
    Batch batch(Side side);

    /** The number of rows that this piece adds to the result's files. */
    long rows();

    /** The size that those rows would have as column batches, without their padding. */
    double bytes();
}
