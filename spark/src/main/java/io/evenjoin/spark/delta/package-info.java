/**
 * Delta tables in Spark SQL. These classes are loaded only in a session that has Delta. Start at {@code DeltaStrategy}.
 */
package io.evenjoin.spark.delta;
