package io.evenjoin.storage.partitioned;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.result.RowPairs;
import java.util.List;

/**
 * Numbers the distinct values of a result's partition columns from zero, in order of occurrence. For use in one task.
 */
public interface FolderIndex {
    /** The number for a result row. Either position may be {@link RowPairs#PADDING}. */
    int of(Batch left, int leftRow, Batch right, int rightRow);

    /**
     * A folder's path, such as {@code day=2/country=fr}. Several numbers may share one, as an empty string and a null
     * do.
     */
    String path(int folder);

    /** A folder's values as text, unescaped, with null for SQL's NULL. */
    List<String> values(int folder);
}
