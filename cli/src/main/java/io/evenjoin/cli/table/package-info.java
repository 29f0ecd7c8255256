/**
 * Opens an input, Parquet or Iceberg, as a DataFrame over a fixed list of files. Start at {@code InputTable}.
 */
package io.evenjoin.cli.table;
