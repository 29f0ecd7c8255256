/**
 * Reads an Iceberg table at one snapshot. Start at {@link io.evenjoin.iceberg.read.PinnedTable}. Plain Parquet files go
 * to evenjoin's own scan through {@code ParquetFileIndex}; all other tables go to Iceberg's reader through
 * {@code SnapshotRelation}.
 */
package io.evenjoin.iceberg.read;
