/**
 * Reads flat Parquet columns straight into batches, from any row of a file to any other.
 *
 * <pre>
 *   Splits        cuts a table's rows into even tasks, each a list of slices of files
 *   SplitReader   a task's batches
 *   ColumnReader  one column: definition levels, then a Decoder for the page's encoding, then a Conversion
 *   Pages         one column chunk: headers, checksums, decompression
 *   ParquetFile   the footer, and bytes by position
 * </pre>
 *
 * Whatever its type, a value is decoded to one {@code long}: itself, or a {@link io.evenjoin.storage.scan.ByteRange} that
 * says where its bytes are. So dictionaries, nulls and skipping are written once, and bytes are copied once.
 */
package io.evenjoin.storage.scan;
