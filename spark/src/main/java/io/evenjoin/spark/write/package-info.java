/**
 * Writes a join's result as Parquet and commits it, for the command line and Spark SQL alike. Start
 * at {@link CommittedJoin}.
 */
package io.evenjoin.spark.write;
