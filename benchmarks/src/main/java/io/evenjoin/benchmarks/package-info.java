/**
 * JMH benchmarks of the kernels, on one thread and without Spark. Every score is in nanoseconds a row. Run them with
 * {@code benchmarks/run}; {@link io.evenjoin.benchmarks.Rows} describes their input.
 */
package io.evenjoin.benchmarks;
