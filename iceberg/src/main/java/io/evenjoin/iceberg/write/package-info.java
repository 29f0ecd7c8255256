/**
 * Commits a result to an Iceberg table as one snapshot. {@link io.evenjoin.iceberg.write.TableOutput} is the entry
 * point, and {@code TableCommit} states the protocol and its outcomes.
 */
package io.evenjoin.iceberg.write;
