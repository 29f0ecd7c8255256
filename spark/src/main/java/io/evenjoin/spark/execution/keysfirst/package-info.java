/**
 * The path of a join that reads its keys first, and routes only the rows that may have a partner. Start at
 * {@code KeysFirst}.
 */
package io.evenjoin.spark.execution.keysfirst;
