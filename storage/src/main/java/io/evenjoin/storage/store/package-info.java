/**
 * The file systems that a result can be committed to, each behind the few durable and atomic steps of a {@link
 * io.evenjoin.storage.store.Store}. The commit's protocol, in {@code storage.commit}, knows neither of them.
 *
 * <pre>
 *                 a file reaches the disk by       a job shows that it lives by
 *   LocalStore    WriteBehindStream                LocalLease
 *   HdfsStore     ForcedBlockStream and ReplicaCheck     HdfsLease
 * </pre>
 */
package io.evenjoin.storage.store;
