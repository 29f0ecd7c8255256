package io.evenjoin.storage.parquet;

/**
 * The expected size of a column chunk, from which its encoding is chosen.
 *
 * @param buffers how many times the writer's buffer is expected to be filled and encoded into it. This is an estimate,
 *     except that 1 is certain
 * @param pageBytes the largest uncompressed page, unless a single repeat of some {@link RepeatedRows} is larger
 */
record ColumnChunkSpec(int buffers, int pageBytes) {}
