package io.evenjoin.storage.parquet;

/**
 * The expected size of a column chunk, from which its encoding is chosen.
 *
 * @param buffers how many buffers of rows it is expected to take; 1 means exactly one
 * @param pageBytes the largest uncompressed page, unless one repeat of a range is larger
 */
record ColumnChunkSpec(int buffers, int pageBytes) {}
