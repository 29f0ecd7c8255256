package io.evenjoin.storage.parquet;

/**
 * What a column chunk is made of.
 *
 * @param stages how many stages it is expected to take; one means exactly one
 * @param pageBytes the most that a page takes before compression, unless one stage alone is more
 */
record ColumnChunkSpec(int stages, int pageBytes) {}
