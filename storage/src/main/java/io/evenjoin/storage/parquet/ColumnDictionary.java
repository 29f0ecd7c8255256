package io.evenjoin.storage.parquet;

/** The values that a column chunk's ids stand for. */
interface ColumnDictionary {
    /** Fills in each value's id, and adds the entries that this takes. */
    void lookUp(PlainValues values, int[] ids);

    PlainValues entries();

    long heldBytes();
}
