package io.evenjoin.core.batch;

import java.util.Iterator;
import java.util.function.UnaryOperator;

/**
 * A split's stored rows, in slices of a row group or a few. A slice can be read in several passes, and yet each of its
 * pages is fetched and decompressed once, if there is memory for that.
 *
 * @param unfiltered the whole split before any filter, from which a sink can tell how its columns are stored
 * @param slices each is valid until the next is asked for. They depend only on the files and the tuning.
 */
public record SlicedRows(StoredRows unfiltered, Iterator<StoredRows> slices) {
    /** Returns the same rows with other columns. */
    public SlicedRows map(UnaryOperator<StoredRows> columns) {
        return new SlicedRows(columns.apply(unfiltered), withEach(columns));
    }

    public SlicedRows filter(RowSelector selector) {
        return new SlicedRows(unfiltered, withEach(slice -> slice.where(slice.select(selector))));
    }

    private Iterator<StoredRows> withEach(UnaryOperator<StoredRows> change) {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return slices.hasNext();
            }

            @Override
            public StoredRows next() {
                return change.apply(slices.next());
            }
        };
    }
}
