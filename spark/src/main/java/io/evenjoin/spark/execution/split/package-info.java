/**
 * What the mappers have in common that drop, pad or join some rows of a split themselves.
 */
package io.evenjoin.spark.execution.split;
