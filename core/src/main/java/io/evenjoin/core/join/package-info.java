/**
 * The workers' side of the join: what one task does with its shuffle blocks, in bounded memory. Start at
 * {@link TileJoin}.
 *
 * <pre>
 *   TileJoin                runs one WorkUnit
 *     BucketJoin            partitions a bucket (GracePartitioner, RadixPartitioner), and defers what is over its budget
 *     BufferJoin            joins two SpillableBuffers, slice by slice
 *       PairEnumerator      the kernel: the pairs of two batches (BandWindows under a band)
 *       UnpairedRows        the padded rows, once their matches are known (MatchedRows)
 *     TileEmitter           pads a side or reports its matches, and counts all for the TileOutcome
 * </pre>
 */
package io.evenjoin.core.join;
