/**
 * The physical join operator, and the views of it for callers that take its batches. Start at {@code
 * EvenJoinExec}.
 */
package io.evenjoin.spark.operator;
