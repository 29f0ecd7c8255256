/**
 * Runs our Parquet reader in place of Spark's file scan, and detects input files that change during
 * a job. Start at {@link ParquetScan}.
 */
package io.evenjoin.spark.scan;
