/**
 * Writes a result as ordinary Parquet without expanding its products. In the order that the data flows:
 *
 * <ol>
 *   <li>{@code ResultWriter} and {@code TileWriter} cut pieces into slices: some rows of a side, and the {@code RepeatedRows}s
 *       that say how they repeat.
 *   <li>{@code SideBuffer} copies those rows, once each, into a {@code LeafBuffer} for each Parquet column.
 *   <li>{@code ColumnChunkWriter} has each full stage encoded by the {@code ValueEncoder} that an {@code EncodingTrial}
 *       chose. {@code PageEncoder} makes the repeats, as runs or as copies of encoded bytes.
 *   <li>{@code RowGroupWriter} and {@code ResultFiles} end row groups and files at the {@code WriterLimits}.
 * </ol>
 */
package io.evenjoin.storage.parquet;
