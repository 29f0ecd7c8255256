/**
 * Refuses a join whose result is too large: in advance where core's prediction proves it, and otherwise once the join
 * has passed the row limit or filled the disk. Start at {@code BoundedJoin}.
 */
package io.evenjoin.spark.size;
