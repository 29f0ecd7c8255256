package io.evenjoin.core.join;

import io.evenjoin.core.result.RowPairs;

/** The part of the ON clause that is not an equality of keys. */
@FunctionalInterface
public interface PairFilter {
    /** Moves the pairs that pass to the front of the two arrays, in their order, and returns their number. */
    int retain(RowPairs candidates);
}
