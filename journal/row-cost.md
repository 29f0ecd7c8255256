# The cost of a row between the scan and the writer

**Decision.** Hexadecimal ids stay packed in a bucket's parts, records are written whole into memory that was fetched first, and short decimals travel as their
digits. A bucket whose frames fit in memory is partitioned once, however large it would be as columns. Each frame still states its own widths.

## The problem

After [the first pass](row-format.md), `uniform` 15 took 0.55 of the CPU time of 0.1, where 0.5 was required. In a profile of `uniform` 3, the work from the input's pages to the
join's positions took 272 ns a row. Of those, 57 were zstd on the input and 15 the kernel's copies, which no design of ours avoids. The largest item of our own was cutting
a bucket into parts, at 60 ns. It turned each hexadecimal key into text twice, and moved that text and a hash of 64 bits: 40 bytes a row, where the shuffle has 22.

The rest was some sixty loops of 1 to 3 ns each. With two threads on a core, a loop costs about a quarter of a nanosecond for each instruction, so only fewer passes or fewer instructions help.

## What we changed

| | |
| --- | --- |
| Parts keep their ids packed, and 32 bits of the hash | A row of `uniform` takes about 26 bytes there. Mappers choose their patterns separately, so the bucket takes those that three quarters of its rows have, and packs the other frames again. |
| A record is written four words at a time, after a loop that only reads its place | A processor waits for many reads at once, but for few writes. On `uuids`, writing two ids of 36 bytes to their parts had cost 98 ns a row. |
| Ids are converted in loops without a branch | The compiler vectorises them. Values that do not fit are listed, and copied afterwards. |
| Routing finds buckets, hot keys and null keys in three loops | A call inside a loop, even one that is never made, keeps its variables out of registers. |
| A cell of the hash table has a tag from its hash | A look-up reads one array and not two. |
| A double that is a short decimal is sent as its digits | A price takes 13 bits and not 63. It needs no escape: the format is chosen after all of a buffer's values were seen. It costs about 4 ns a row, and saves about as much in copies. |
| Memory is judged by the frames' real size | See [below](#a-large-bucket-is-partitioned-once). |

One thread's CPU nanoseconds for a row, best of 16 rounds, with both builds taking turns in one process on a very busy machine. *Map* is `Mapper` into 512 buckets (320 for `uuids`), and
*join* is one bucket from frames to positions. These were measured before the decimals.

| | map, before | after | join, before | after |
| --- | --- | --- | --- | --- |
| `uniform` | 54 | 40 | 80 | 64 |
| `small-groups` | 59 | 49 | 98 | 79 |
| `uuids` | 179 | 136 | 205 | 167 |

**Whole jobs gain less,** since the scan, the shuffle's copies and the compiler are as they were. These are the samples of all the work from pages to positions, zstd included, in single runs of both builds at the same time:

| `uniform` 3 | `nightly` 1.5 | `composite` 1 | `wide` 0.5 | `nested` 1 | `uniform` 3 in 15 buckets |
| --- | --- | --- | --- | --- | --- |
| 0.92, 0.95 | 0.92 | 0.96 | 0.97 | 1.00 | **0.76** |

On 32 idle cores of another make (AMD; the others are Intel), `uniform` 15 gained least. These are nanoseconds a row in two profiles of each build, taken in turn, of `6e1c3a4e` and of this work:

| | reading and decoding | routing and serialising | shuffle | cutting into parts | joining | profile | all of these |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 123, 136 | 85, 95 | 67, 74 | 85, 92 | 41, 47 | 16, 17 | 417, 460 |
| after | 128, 134 | 81, 87 | 64, 72 | 81, 91 | 36, 38 | 16, 16 | 403, 439: **0.96** |

Writing the mapper's records was slower there than before, 35 ns against 28 and 31. We did not find out whether that is the prefetching or the decimals. On that processor, try it without the prefetching first.

**We had hoped for 0.8 everywhere, and missed that.** On `nested`, nearly half is Spark's reader. The shuffle of `uniform` fell from 21.7 to 20.3 bytes a row.

## A large bucket is partitioned once

A bucket that did not fit in memory as columns was [partitioned as it arrived](spilling.md), and each part then again for the cache. But no bucket is ever columns as a whole: a row of `uniform` takes 94 bytes that way,
with its share of the hash table, and about 52 as a frame and a part. So a task now holds frames for as long as they fit. After it has counted the parts, it knows their exact size and
a bound on the largest as columns. Only if those do not fit, as under a heavy key, does it fall back to the old way. With buckets of 5 million rows, that saved 94 of 396 ns a row.

## Tried, and not kept

| | |
| --- | --- |
| **Widths frozen for the job,** with rows scattered straight into blocks, and records copied into their parts as they are | A throw-away version on `uniform`, which was told the widths and handled no overflow, took map from 47 to 34 ns and join from 67 to 62. Its frames were 2.6 times as large, and so its shuffle no larger. That is about 3% of a job. It would need a second way for computed sides and for footers that lie, and blocks that grow for wide values and for thousands of sparse partitions. **It is what we would build next.** |
| Frames four times as large, from a larger buffer | The receiver gained 7 ns a row. The mapper lost more, since its buffer of columns left the cache, and the collector's time doubled. |
| Prefetching a kilobyte ahead in each part, and not each row's place | The same time. |
| Prefetching a page's strings before their lengths are read | The same time. |
| Unpacking a field in one scalar loop, and not in a strided and a vectorised one | Join took 73 ns and not 66. |
| Finding rows' parts in two vectorised loops | The same time. With only AVX2, one job spent 14 ns a row there. |
| Parts of half the size | The same time. |
| Sending a row's part beside it, so that the bucket need not hash it first | By calculation 9 ns less, for 5% more bytes. Clusters wait for bytes, so it was not built. |
| Writing past Spark's shuffle sorter | It copies each byte four times, for 8 to 11 ns a row. Not built: other shuffle managers would need the old way too. |

## Wrong guesses

- **That a tag is as good as the whole hash.** Two keys of one hash begin at one cell in a table of any size, but two of one tag may first meet after the table has grown. The later key would then have
  got a second group, and lost its partners. We found that by reading, before it was merged. The first test for it passed without the mend too, because its keys formed no chains.
- **That a majority vote would do for the patterns.** Its margin depends on the order in which frames arrive. The patterns can decide whether the parts fit, and so the order of the rows, which a rerun must keep. They are now counted exactly.
- **That the loops' gains would carry over to the job.** Alone, the two kernels became a quarter faster. In a job their data has left the cache, they are only half of this work, and we had tuned them on one make of processor.

## How many files a row crosses

We count the source files that are on a task's stack in a CPU profile of `uniform`, in routing and joining, the writer included. There were 142, of which 95 had a thousandth of the samples or more. Now there are 132 and 90.
Each builder is now in its column's file, and five small classes are in the file of the idea that they serve. **The goal was half as many, and is missed.** Of the 90, the writer has 25, the batches and their serialised form 16,
the join 12 and the scan 10. Halving those would take files of 400 lines with several ideas each. [ARCHITECTURE.md](../ARCHITECTURE.md#one-cold-row) follows the row through the twenty that a reader needs.
