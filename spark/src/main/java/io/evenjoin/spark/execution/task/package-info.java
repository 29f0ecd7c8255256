/**
 * What runs on the executors: core's mapper and kernel, and the places where their output goes. Start at
 * {@code TaskWork}.
 */
package io.evenjoin.spark.execution.task;
