package io.evenjoin.core.batch;

/**
 * One column of a {@link Batch}. The join only moves and compares values, so two physical types cover every SQL type,
 * and each inner loop is written and compiled twice rather than once for each SQL type.
 *
 * <p>Arrays may be longer than the batch. The value stored for a null is zero or empty.
 */
public sealed interface Column permits LongColumn, BytesColumn {
    /** Which rows are null, or {@code null} when none is. */
    boolean[] nulls();

    default boolean isNull(int row) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[row];
    }
}
