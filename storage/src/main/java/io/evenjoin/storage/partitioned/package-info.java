/**
 * Writes a result into Hive-style partition folders, with one Parquet writer open at a time. Start at
 * {@link io.evenjoin.storage.partitioned.PartitionedWriter}.
 */
package io.evenjoin.storage.partitioned;
