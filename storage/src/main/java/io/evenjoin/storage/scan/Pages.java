package io.evenjoin.storage.scan;

/** The data pages of one column chunk, in order. */
interface Pages {
    /** Returns the page that holds the row this many rows after the previous page. */
    PageReader.Page next(long rowsAhead);

    long heldBytes();
}
