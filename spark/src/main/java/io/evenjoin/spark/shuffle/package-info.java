/**
 * Moves core's frames between tasks. Start at {@code Exchange} and {@code Shuffle}, which {@code SparkExchange} implements
 * on Spark's own shuffle. {@code ShuffleBlockReader} turns a damaged block into a fetch failure.
 */
package io.evenjoin.spark.shuffle;
