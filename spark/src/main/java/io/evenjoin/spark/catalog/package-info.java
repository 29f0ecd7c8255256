/**
 * The partitions of a table, as its catalog lists them and as its folders spell them.
 */
package io.evenjoin.spark.catalog;
