package io.evenjoin.core.size;

import io.evenjoin.core.result.OutputBatches;
import java.io.Serializable;

/**
 * Estimates the stored size of output by writing it. No formula would do, because a row's size depends on the values
 * and their order.
 */
public interface TileSizeEstimator extends Serializable {
    /** Returns the most rows of a tile's side in one row group. A larger tile is no cheaper by the row. */
    int maxSideRows();

    /**
     * Writes the output until it ends or a whole row group is full, and returns the size written.
     *
     * @param taskRows how many rows its task would write in all, because larger tasks have larger row groups
     */
    StoredSize estimate(OutputBatches outputs, double taskRows);
}
