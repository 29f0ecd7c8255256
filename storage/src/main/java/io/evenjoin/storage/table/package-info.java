/**
 * Lists the files of a Parquet table, and derives its partition columns from folder names. Start at {@code TableFiles}.
 */
package io.evenjoin.storage.table;
