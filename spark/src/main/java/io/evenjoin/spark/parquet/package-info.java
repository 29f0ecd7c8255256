/**
 * Maps Spark's types to Parquet for our writer, exactly as Spark's writer does. Start at {@link
 * ParquetLayouts}.
 */
package io.evenjoin.spark.parquet;
