/**
 * How each daemon of Spark, HDFS and ZooKeeper is configured and started. Start at {@link
 * CoordinatorDaemons} and {@link WorkerDaemons}.
 */
package io.evenjoin.cluster.daemon;
