package io.evenjoin.storage.parquet;

/** The values that a column chunk's ids stand for. */
interface Dictionary {
    /** Fills in each value's id, and adds the entries that this takes. */
    void lookUp(Values values, int[] ids);

    Values entries();

    long heldBytes();
}
