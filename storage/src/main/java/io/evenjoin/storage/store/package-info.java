/**
 * The file systems that a result can be committed to: a local disk and HDFS. Start at
 * {@link io.evenjoin.storage.store.Store}, the durable and atomic operations on which {@code storage.commit} builds its
 * protocol.
 *
 * <pre>
 *                 forces files to disk with          a job's lease is a
 *   LocalStore    WriteBehindStream                  LocalLease
 *   HdfsStore     ForcedBlockStream, ReplicaCheck    HdfsLease
 * </pre>
 */
package io.evenjoin.storage.store;
