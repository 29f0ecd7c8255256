/**
 * Eager aggregation: COUNT, SUM, AVG, MIN and MAX over a join, computed without producing the
 * joined rows. Start at {@code AggregateBeforeJoin}.
 */
package io.evenjoin.spark.aggregate;
