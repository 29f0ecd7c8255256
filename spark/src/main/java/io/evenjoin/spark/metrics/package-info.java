/** The application's totals for monitoring, in Spark's metrics system. */
package io.evenjoin.spark.metrics;
