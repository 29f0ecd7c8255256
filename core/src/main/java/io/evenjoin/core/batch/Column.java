package io.evenjoin.core.batch;

/**
 * One column of a {@link Batch}. The join only moves and compares values, so two physical types cover every SQL type,
 * and each inner loop is written and compiled twice rather than once for each SQL type.
 *
 * <p>Arrays may be longer than the batch. The value stored for a null is zero or empty. Sizes are those of the plain
 * values, so that a dictionary does not change what a worker's load is.
 */
public sealed interface Column permits LongColumn, BytesColumn, DictionaryColumn {
    /** Which rows are null, or {@code null} when none is. */
    boolean[] nulls();

    /** The size of rows {@code [from, to)}. */
    long sizeBytes(int from, int to);

    /** The size of the rows at {@code positions[from .. to)}. */
    long sizeBytes(int[] positions, int from, int to);

    /** An upper bound on the size of any one of the first rows. */
    long maxValueBytes(int rows);

    default boolean isNull(int row) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[row];
    }
}
