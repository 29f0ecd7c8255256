/** Keeps every reader from skipping rows by statistics that do not cover them. */
package io.evenjoin.spark.pruning;
