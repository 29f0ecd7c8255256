/**
 * Writes a result into Hive-style partition folders. Start at
 * {@link io.evenjoin.storage.partitioned.PartitionedWriter}.
 */
package io.evenjoin.storage.partitioned;
