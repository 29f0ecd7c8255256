# The batch format: two shapes, packed for the shuffle, joined in parts of cache size

**The problem.** Spark joins and writes under a million rows a second on a core, a row at a time. We need columns from the
scan to the page, through a shuffle, in a JVM that lives for ten seconds and so cannot afford much code to compile.

## In memory

| option | why not |
| --- | --- |
| Spark's `ColumnarBatch` | `core` would depend on Spark; a virtual call for each value; no gather or scatter. |
| Arrow | Off-heap accounting, and one vector class for each type, so every hot loop exists, and warms up, a dozen times. |
| Packed rows | One cache miss a row instead of one a column, but the reader and writer are columnar: two transposes. |
| **`long[]` or offsets and bytes** | Chosen, on paper. |

The join only moves and compares values, so it needs no types. Integers are widened to 64 bits, and anything nested is the
opaque bytes of an `UnsafeRow`. The result is positions in batches (`Pairs`, `Tile`), so no value is copied between the
kernel and the writer.

## In the shuffle

A block stores integers as their distance from its least, in whole bytes, and strings as they are: 37 bytes a row on
`uniform` (2.88 GB for 78 million rows), with no compressor. Each has a CRC, since lz4's check goes when lz4 does.

## What the profile showed

`uniform` 10 on 32 cores, CPU seconds, three runs each, before and after commit 24666b5 (which also thinned the profile).

| | whole buckets of 24 MB | parts of 640 kB |
| --- | --- | --- |
| the writer | 216, 217, 232 | 167, 175, 178 |
| unpacking, grouping and pairing | 56, 61, 67 | 57, 57, 57 |
| whole process, seconds | 22.2, 22.2, 28.3 | 20.1, 20.7, 20.9 |

**Wrong guess.** We expected the cache misses of a column-at-a-time gather to overlap, so that bucket size would hardly
matter. On 32 cores that share one 32 MB cache they did not: the writer reads a dozen arrays in key order, and fetched every
line from memory up to eight times. More buckets would have multiplied the shuffle's blocks, so a bucket is instead unpacked
straight into small parts. That pass pays for itself in the hash table alone, and the writer's gain is free.

**Another wrong guess.** Reading words through a `VarHandle` is as fast as `Unsafe` once compiled. Before that it more than
doubled the cost of a JVM's first scan (240-287 ns a row against 106-121), and our jobs are mostly "before that".

**A bug that the property tests caught within minutes.** We let the size of a re-read batch follow the memory granted. A
mapper of a later round then cut its blocks differently on a rerun, and the fingerprints called that `INPUT_CHANGED`.
