/**
 * The planner strategy, the writes of Spark SQL that use evenjoin's writer and commit, and the fallback
 * reasons in EXPLAIN. Start at {@code EvenJoinStrategy}.
 */
package io.evenjoin.spark.sql;
