/**
 * Puts the columns of {@link io.evenjoin.storage.nested} in the place of a nested column. {@code NestedType} lists them
 * for one of Spark's types, and {@code LeafColumns} restates a join and its expressions in their terms. Spark's plan
 * knows nothing of this.
 */
package io.evenjoin.spark.nested;
