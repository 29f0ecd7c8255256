package io.evenjoin.storage.partitioned;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.result.RowPairs;

/**
 * Numbers the distinct values of a result's partition columns from zero, in order of occurrence. For use in one task.
 */
public interface FolderIndex extends FolderNames {
    /** The number for a result row. Either position may be {@link RowPairs#PADDING}. */
    int of(Batch left, int leftRow, Batch right, int rightRow);
}
