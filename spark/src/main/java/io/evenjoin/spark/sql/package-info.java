/**
 * Planning for Spark SQL: the strategy, the hints, which writes use our writer, and the fallback
 * reasons in EXPLAIN. Start at {@code EvenJoinStrategy}.
 */
package io.evenjoin.spark.sql;
