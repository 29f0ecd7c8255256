/**
 * Moves core's frames through Spark's own shuffle. A frame is one record, and its key is its shuffle partition. Start
 * at {@code Shuffles}. {@code ShuffleBlockReader} turns a damaged block into a fetch failure, and {@code MapReports}
 * brings the mappers' exact counts to the driver.
 */
package io.evenjoin.spark.shuffle;
