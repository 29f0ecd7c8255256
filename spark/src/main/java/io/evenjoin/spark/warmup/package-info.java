/**
 * Makes the JIT compiler compile the engine before the first task, by joining two small synthetic tables. Start at
 * {@code WarmUp}.
 */
package io.evenjoin.spark.warmup;
