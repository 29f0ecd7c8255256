package io.evenjoin.core.size;

import io.evenjoin.core.result.Tile;

/** Weighs a product by writing a piece of it. What a tile's row costs is up to its values, and no formula knows. */
public interface Scale {
    /** The rows on each side of the largest block that is ever written. No larger tile is cheaper by the row. */
    int blockRows();

    /** The bytes of a row of this tile, in the largest of results. */
    double bytesPerRow(Tile tile);
}
