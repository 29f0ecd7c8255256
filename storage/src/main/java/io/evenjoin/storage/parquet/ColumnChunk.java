package io.evenjoin.storage.parquet;

import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ColumnMetaData;

/**
 * An encoded column chunk. Its metadata has no file offsets yet, so it can be written to several row groups.
 *
 * @param ordinal the leaf column's index in the schema
 */
record ColumnChunk(int ordinal, ColumnMetaData metadata, Optional<Page> dictionary, List<Page> pages) {}
