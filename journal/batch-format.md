# The column batch format, in memory and in the shuffle

**Decision.** In memory, a column is a `long[]`, or offsets and bytes; the join knows no other types. The shuffle carries lightly
encoded columns with a CRC and no compressor. Each shuffle partition is radix-partitioned into parts that fit the CPU cache before
it is joined.

**Overtaken in part.** The shuffle now carries [bit-packed records](row-format.md), and text may be [ids in a dictionary](dictionaries.md).

## The problem

Spark joins and writes a row at a time, at under a million rows a second on a core. We need columns all the way from the scan,
through a shuffle, to the Parquet page. And the JVM may live for only ten seconds, so there must be little code to compile.

## In memory

| option | why not |
| --- | --- |
| Spark's `ColumnarBatch` | The `core` module would depend on Spark; a virtual call for each value; no gather or scatter. |
| Arrow | Off-heap accounting. And it has one vector class for each type, so every hot loop would exist, and warm up, a dozen times. |
| Serialised rows | One cache miss a row instead of one a column. But the reader and the writer are columnar, so it costs two transposes. |
| **`long[]`, or offsets and bytes** | Chosen, without measuring the others. |

The join only moves and compares values, so it needs no types. Integers are widened to 64 bits, and a nested value is the opaque
bytes of an `UnsafeRow`. The join's output is row positions in the input batches, so no value is copied between the kernel and the
writer.

## In the shuffle

Rows travel in *frames*: some serialised rows inside a shuffle block. A frame stores each integer as its distance from the frame's
minimum, in whole bytes, and strings as they are. That is 37 bytes a row on the [`uniform`](../workloads/README.md) workload
(2.88 GB for 78 million rows), with no compressor. Turning lz4 off also loses its checksum, so each frame has a CRC.

## Joining in parts of cache size

CPU seconds for `uniform` at scale 10 on 32 cores, three runs each, before and after commit `24666b5`. That commit also made the
key sampling read fewer row groups. A *bucket* is a shuffle partition of cold keys.

| | whole buckets of 24 MB | parts of 640 kB |
| --- | --- | --- |
| the writer | 216, 217, 232 | 167, 175, 178 |
| deserialising, grouping and matching | 56, 61, 67 | 57, 57, 57 |
| the whole process, wall seconds | 22.2, 22.2, 28.3 | 20.1, 20.7, 20.9 |

## Wrong guesses

- **That the size of a bucket would hardly matter,** because the cache misses of a column-at-a-time gather overlap. On 32 cores
  that share one 32 MB cache they did not. The writer reads a dozen arrays in key order, and fetched every cache line from memory
  up to eight times. More buckets would have multiplied the shuffle blocks, so a bucket is instead deserialised straight into
  small parts. The faster hash table alone pays for that pass, so the writer's gain is free.
- **That a `VarHandle` reads words as fast as `Unsafe`.** It does once it is compiled. Before that, it more than doubled the cost
  of a JVM's first scan (240-287 ns a row against 106-121), and our jobs spend most of their time before that point.
- **That the size of a batch which is read again could follow the memory granted.** A rerun of a later round's map task then cut
  its frames at other rows. Their checksums differed, and the job failed as if its input had changed. The property tests caught
  this within minutes.
