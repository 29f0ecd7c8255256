package io.evenjoin.core.size;

import io.evenjoin.core.result.OutputBatches;
import java.io.Serializable;

/** Weighs rows by writing them. What a result's row costs is up to its values and their order, and no formula knows. */
public interface TileSizeEstimator extends Serializable {
    /** The rows on each side of the largest block that is ever written. No larger tile is cheaper by the row. */
    int maxSideRows();

    /**
     * Writes the pieces until they end or a whole row group is full.
     *
     * @param taskRows how many rows their task would write in all, since larger tasks have larger row groups
     */
    StoredSize estimate(OutputBatches outputs, double taskRows);
}
