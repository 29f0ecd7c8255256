/**
 * Reads Parquet columns directly into column batches, for any range of a file's rows. Start at
 * {@link io.evenjoin.storage.scan.SplitReader}.
 *
 * <pre>
 *   Splits             divides a table's rows into even tasks, each a list of RowRanges
 *   SplitReader        reads a task's batches: some columns for every row, and the others only for chosen rows
 *   ColumnReader       one column: definition levels, then a Decoder for the page's encoding, then a Conversion
 *   StoredLeaf         one leaf of a nested column, which StructPages or ListPages presents as a flat one
 *   PageReader         one column chunk: page headers, checksums, decompression
 *   PageBuffer         arrays for pages, which all the readers of a thread reuse
 *   InputParquetFile   the footer, and bytes by position
 * </pre>
 *
 * <p>Whatever its type, a value is decoded to one {@code long}: itself, or a
 * {@link io.evenjoin.storage.scan.Decoder.ByteRange} that says where its bytes are. So dictionaries, nulls and skipping
 * are written once, and bytes are copied once.
 */
package io.evenjoin.storage.scan;
