/**
 * The two sides of a join, and their scan as one stage. Start at {@code JoinInput} and {@code InputScan}.
 */
package io.evenjoin.spark.execution.side;
