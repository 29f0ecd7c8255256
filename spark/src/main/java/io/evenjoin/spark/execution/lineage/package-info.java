/**
 * Finds the shuffles and caches of Spark's that may hold a mixture of two computations, and discards them. Start at
 * {@code StaleShuffles}.
 */
package io.evenjoin.spark.execution.lineage;
