package io.evenjoin.storage.parquet;

/** The dictionary of a column chunk that is being written. */
interface ColumnDictionary {
    /** Stores each value's id in {@code ids}, and adds dictionary entries as needed. */
    void lookUp(PlainValues values, int[] ids);

    PlainValues entries();

    long heldBytes();
}
