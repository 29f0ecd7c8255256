/**
 * Writes a join's result as ordinary Parquet, without expanding its tiles into rows. Start at
 * {@link io.evenjoin.storage.parquet.ResultWriter}. The data flows in this order:
 *
 * <ol>
 *   <li>{@code ResultWriter} and {@code TileWriter} cut output batches into {@code SideRows}: some rows of one side,
 *       and the {@code RepeatedRows} that say how they repeat.
 *   <li>{@code SideBuffer} copies those rows, once each, into a {@code LeafBuffer} for each Parquet column.
 *   <li>{@code ColumnChunkWriter} encodes each full buffer with the {@code ValueEncoder} that an {@code EncodingTrial}
 *       chose. {@code PageEncoder} writes the repeats, as runs or as copies of encoded bytes.
 *   <li>{@code RowGroupWriter} and {@code FileWriter} end row groups and files at the {@code WriterLimits}.
 * </ol>
 */
package io.evenjoin.storage.parquet;
