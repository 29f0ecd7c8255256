/**
 * What a job does when things fail, beyond Spark's own recovery. {@code RetryPolicy} has the table of all that is tried
 * again. {@code JobMonitor} runs a job, and ends it when a {@code HealthCheck} fails. {@code JobFailures} turns any
 * exception into an error with a code. Start at {@code RetryPolicy}.
 */
package io.evenjoin.spark.failure;
