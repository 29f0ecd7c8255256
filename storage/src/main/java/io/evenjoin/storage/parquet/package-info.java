/**
 * Writes a join's result as ordinary Parquet, without expanding its tiles into rows. Start at
 * {@link io.evenjoin.storage.parquet.ResultWriter}. The data flows in this order:
 *
 * <ol>
 *   <li>{@code PairWriter} and {@code TileWriter} cut output batches into parts, and give each kind of rows to a
 *       {@code RowGroupEncoder} of its own.
 *   <li>{@code SideEncoder} copies one side's rows, once each, into a {@code LeafBuffer} for each Parquet column. An
 *       {@code IndexList} says where they repeat.
 *   <li>{@code ChunkEncoder} has {@code PageEncoder} make a page of each full buffer, in the encoding that
 *       {@code EncodingChooser} picked from the column's {@code EncodingTrial}. Rows that repeat become matches
 *       in its {@code PageBody}, which {@code ZstdFrames} compresses without a search.
 *   <li>{@code FileWriter} writes each {@code EncodedRowGroup} in the background. {@code WriterPool} keeps the memory
 *       within the {@code WriterLimits}.
 * </ol>
 *
 * Rows that are still in their input's pages go through {@code CopyingWriter} instead.
 *
 * <p>The other classes each write one part of a format:
 *
 * <pre>
 *   Parquet's encodings   RleBitPackingEncoder, DeltaEncoder, WholeByteEncoder, BinaryEncoder
 *   its dictionaries      HashDictionary (NumberRange), DeBruijnDictionary
 *   zstd, RFC 8878        ZstdFrames, ZstdLiterals (HuffmanCode, HuffmanEncoder), ZstdSequences (FseEncoder)
 * </pre>
 */
package io.evenjoin.storage.parquet;
