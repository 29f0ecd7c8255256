# Rows in the shuffle: bit-packed records

**Decision.** A frame holds its rows as records of one fixed size, with every integer bit-packed, and a heap for each column of bytes. One
counting sort, `BatchSerializer`, packs rows and partitions them in the same step. It serves the mappers, the spilling of a large bucket, and the cutting of
a bucket into parts of cache size. Each frame states its own widths. This replaces the frames of [the first batch format](batch-format.md).
[The work on wide rows](wide-rows.md) has since put a row's text together, and separated packing from partitioning.

## The problem

On `uniform`, routing, splitting and joining took 185 ns of CPU a row, and a row took 37 bytes of the shuffle, each of which the kernel copies twice. The
profile showed why:

- Partitioning moved each of six columns by itself, as 8-byte values, and then serialised them in a second pass.
- A bucket's parts waited as columns of 62 bytes a row. By the time that the writer read them in key order, they had left the cache.
- Every part allocated its arrays anew, so "in the cache" meant freshly zeroed memory.

## The format

| option | bytes a row of `uniform` | |
| --- | --- | --- |
| columns of whole bytes, as before | 36.8 | |
| records, with widths that are frozen in the plan | about 31, by calculation | A bucket could be split without unpacking. But a side that Spark computes has no footers, a footer may lie, and ids that rise through a file need 29 bits instead of 19. Not built. |
| **records, with each frame's own widths, and [dictionary ids](dictionaries.md)** | **29.3 to 30.0** | Chosen. The split must unpack and pack again, which we put at 10 to 15 ns a row. |
| that, with hexadecimal digits packed two to a byte | about 22, by calculation | At first we thought that it would suit these ids and no others. [Built later](hex-ids.md). |

A field is stored as a multiple of its values' common divisor, above the least. That takes ten bits off a time in milliseconds, which Spark holds in microseconds.

## What it took to make it faster

One thread's CPU nanoseconds for a row, best of 14 rounds, with the variants running at the same time on a busy machine. *Map* is `Mapper` into
1,000 buckets. *Join* is one bucket of 390,000 rows, from frames to output batches, with no writer.

| | map | join |
| --- | --- | --- |
| before, `ca96c7b` | 71 | 92 to 94 |
| records, written plainly, `56e330c4` | 60 to 61 | 94 to 107 |
| with the four changes below, `cba4cac0` | 39 to 44 | 70 |
| and with a task's large arrays used again | 38 | 52 |

1. **A column knows if its values have one length.** Hashing, comparing, copying and measuring then read no offsets. Measuring alone had cost 27 ns, because load is counted in bytes too.
2. **Fields are packed in loops that the compiler vectorises.** It does that only if all arrays have the same index, so values are first copied to the start of one.
3. **A row takes its hash into its part,** so a bucket hashes each key once.
4. **Bounds are checked once for a range,** and not for each word.

## Grouping

`GroupByHash` now serves joins and aggregates alike, and takes the keys of both sides. So rows without a partner come out key by key, which the writer stores as runs.
Groups are ordered by their numbers of rows, so that the loops over them are predicted. A small product is listed with its shorter side outermost, which gives the longest runs.

## Wrong guesses

- **That fewer bytes through memory would be enough.** The first version moved half the bytes and was no faster. Each of its many small loops cost a nanosecond, in bounds checks and offsets.
- **That allocation is free.** A join allocated 280 bytes a row. On 32 cores that meant 22 young collections of 55 ms, each copying what 32 tasks held.
- **That a profile on eight cores predicts 32.** With all cores busy, every part took 1.5 times as long, in the old code too.
- **That fewer, larger buckets would help.** With 384 instead of 1,000, routing `uniform` 15 was up to 13% faster and joining 11 to 16% slower in two of three runs, and slower still in the third.

## What is left

Of 587 ns a row in a profile of `uniform` 10 on 32 busy cores:

| writer | routing | shuffle write | splitting | compiler | decompressing | joining | collector | Spark's start | decoding | fetching | profile | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 151 | 51 | 50 | 49 | 49 | 47 | 36 | 33 | 28 | 28 | 27 | 20 | 18 |

[A second pass](row-cost.md) followed this one. No item is large any more. Next we would try frozen widths where the footers allow, which spares the mapper its buffer of columns and the split its unpacking, for perhaps 25 ns.
Writing past Spark's shuffle sorter would save about 10, and needs a second path for other shuffle managers.
