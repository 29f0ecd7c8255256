package io.evenjoin.core.batch;

import java.util.Iterator;
import java.util.Optional;

/**
 * The rows of one partition of an input. They can be read once, by one of the two methods. A batch is valid until the
 * next is asked for, and may have no rows.
 */
@FunctionalInterface
public interface BatchSource {
    Iterator<Batch> all();

    /**
     * Returns the rows that the selector keeps, in order and with all their columns. The selector has heard of every
     * row once the iterator has ended.
     */
    default Iterator<Batch> select(RowSelector selector) {
        return new SelectedBatches(all(), selector);
    }

    /** The same rows as they are stored, if they are in some stretches of files. */
    default Optional<SlicedRows> stored() {
        return Optional.empty();
    }
}
