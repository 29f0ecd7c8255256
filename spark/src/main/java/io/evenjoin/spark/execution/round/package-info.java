/**
 * Runs the stages of core's rounds on Spark. {@code RoutedTables} routes the rows, and {@code SparkStages} joins them.
 */
package io.evenjoin.spark.execution.round;
