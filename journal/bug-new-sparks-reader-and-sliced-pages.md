# Spark's reader gave a join other bytes for uncompressed text

**Decision.** With the extension, `parquet.hadoop.vectored.io.enabled` is false unless the user sets it.

## The problem

`NestedFuzzTest` had found Spark 4.3 [wrong on some nested strings](nested-columns-as-leaves.md#wrong-guesses). A join inherits that wherever Spark reads for it.
On a table that Spark wrote with version 2 pages, no dictionary and no codec, 4dc6c761 committed wrong lists in 3,000 of 3,000 rows. Spark's own scan also got all the flat strings wrong.

Spark's `VectorizedDeltaByteArrayReader` copies from a buffer's `array()` at its `position()`, without `arrayOffset()`. Parquet's ordinary reads and its codecs give
buffers whose offset is zero. Its vectored reads can give slices. With those turned off, all 3,000 rows were right, in Spark's scan and in the join.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Spark's row reader for chunks with that encoding and no codec | A version 2 page can be uncompressed in a chunk that has a codec, and no footer says so. |
| No vectored reads in `FallbackReader` | Spark also scans whole tables for a join, as under a UDF or `ignoreMissingFiles`. |
| An option on each scan under a join | A join can read a cache that an earlier query has filled. |
| No vectored reads in the application | |

The cost falls on Spark's own scans of an object store, which fetch one range at a time again. We did not measure it. evenjoin's reader does not use that setting.

## Wrong guesses

- It looked like a fault of nested columns. Flat ones have it too, but our reader reads those.
- Files from pyarrow with the same encoding were read correctly. They have no `.crc` file, so we take it that the slices come from Hadoop's check of those sums.
