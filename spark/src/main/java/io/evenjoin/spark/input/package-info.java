/**
 * The sides of a join as column batches, from evenjoin's Parquet reader or from Spark's operators. Start at
 * {@code PlanInput}.
 */
package io.evenjoin.spark.input;
