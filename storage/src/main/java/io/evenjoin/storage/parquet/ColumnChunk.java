package io.evenjoin.storage.parquet;

import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ColumnMetaData;

/**
 * One leaf's share of a row group, encoded. Its metadata has no offsets yet, so it can be written any number of times.
 *
 * @param ordinal where the leaf stands in the schema
 */
record ColumnChunk(int ordinal, ColumnMetaData metadata, Optional<Page> dictionary, List<Page> pages) {}
