/**
 * Runs core's join on Spark. On the driver, {@code JoinRun} drives one join, and {@code SparkStages} turns each stage
 * of core's rounds into an RDD. On the executors, {@code TaskWork} runs core's mapper and kernel. Start at
 * {@code JoinRun}.
 *
 * <pre>
 *   JoinInput --> InputScan --> route (package shuffle) --> join --> TaskOutput: a sink, or a partial aggregate
 *                           every stage runs through package stage
 * </pre>
 */
package io.evenjoin.spark.execution;
