/**
 * The computed columns, filters and lookups between the join and our write. {@code ProjectionPlanner} turns Spark's
 * operators into the steps of a {@code ProjectionPlan}, and {@code RowMapper} runs a step without expanding a tile.
 */
package io.evenjoin.spark.projection;
