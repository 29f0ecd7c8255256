/**
 * What differs between the releases of Parquet and zstd that Spark ships. Each class is in {@code src/main/spark-3.5}
 * and in {@code src/main/spark-4.x}, and the build takes one of the two.
 */
package io.evenjoin.storage.shim;
