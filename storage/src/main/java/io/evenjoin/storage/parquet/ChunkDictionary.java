package io.evenjoin.storage.parquet;

/** The dictionary of a column chunk that is being written. */
sealed interface ChunkDictionary permits HashDictionary, DeBruijnDictionary {
    /** Stores the id of each value at {@code indexes[0 .. count)} in {@code ids}, at the value's own index. */
    void lookUp(Values values, int[] indexes, int count, int[] ids);

    /** The entries by id. Each occurs in the chunk, so their bounds are those of its pages. */
    Values entries();

    long heldBytes();
}
