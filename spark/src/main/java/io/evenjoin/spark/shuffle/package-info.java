/**
 * Moves core's frames between tasks. Start at {@code Exchange} and {@code Shuffle}, which {@code SparkExchange} implements
 * on Spark's own shuffle. {@code ShuffleBlockReader} turns a damaged block into a fetch failure, and {@code MapReports}
 * brings the mappers' exact counts to the driver.
 */
package io.evenjoin.spark.shuffle;
