package io.evenjoin.storage.scan;

/** The data pages of one column chunk, in order. */
interface Pages {
    /** Returns the page that holds the row this many rows after the previous page. */
    PageReader.Page next(long rowsAhead);

    /**
     * Promises that the values of the next rows will be used only at the first {@code kept} positions, which ascend and
     * count from {@code rowsAhead} rows on. It says nothing of the rows after the last. The array stays as it is until
     * the next call.
     */
    default void wantOnly(long rowsAhead, int[] positions, int kept) {}

    long heldBytes();
}
