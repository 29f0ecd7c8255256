# Wide rows between the scan and the writer

**Decision.** A mapper packs each batch as it arrives, and from then on a row is two pieces: a record and its text. `RowPartitioner` moves those into frames, and in a bucket into
parts. It copies equally encoded fields as runs of bits, and converts only the others. Reading a format allocates nothing. This changes [the earlier format](row-format.md), and each frame still states its own widths.

## The problem

From routing to joining took 60 to 110 of a job's 160 to 325 CPU seconds on [the logs](profiles-of-logs.md). The mapper's buffer held columns of 8-byte values, so a frame of `look-back` had 45 rows. A bucket
parsed each frame's format three times, and unpacked and packed every field again, in loops of 45. Each column of text had its own heap in every frame and part, so each value missed the cache twice.

## The floor

By the primitives, a value costs 1.05 ns to pack and 0.7 to unpack, and a byte 0.14 to copy. A row must be copied at least twice, and joining it takes 18 ns. That gives about 105 ns a row on `shoppers`,
90 on `households` and 210 on `look-back`. **We are at 2.3 to 4.6 times that, from 5 to 8.6.** On the busy machine, a pass over bytes that had left the cache seemed to cost 0.35 to 0.5 ns each, and not 0.14.
The mapper makes four such passes and the bucket five.

## The options

| option | |
| --- | --- |
| Widths frozen for the job, with an escape | No conversion at all. But it needs a sample of every column before routing, and a second way for rows that do not fit. Not built. |
| Parts that keep each row in its frame's format | No conversion either. But a part has about one row of each frame, so unpacking it would read every frame's format: by calculation twice the bytes of its columns. Not built. |
| Parts as lists of positions in the frames | One pass fewer. But a position is as large as a narrow row, and frames that have spilled have none. Not built. |
| **Each frame's own widths, on round bases** | Chosen. Of all bases that need no more bits, a field takes the one that ends in the most zero bits. So mappers mostly agree without speaking, except about rising times and ids. |

## What it gained

These are one thread's CPU nanoseconds for a row, on a quarter of each log at scale 1, with 384 buckets. Each is the best of 4 to 8 rounds, on a machine with a load of 15 to 35, and the ranges are over separate runs.
*Map* is `Mapper` without the scan, and *join* is a bucket of 48 MB from frames to positions. Most of the new runs had a profiler attached. The measuring of parts, below, came later.

| | map, before | after | join, before | after | bytes a row, before | after | rows a frame, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `shoppers` | 194 | 110 | 356 | 130 | 48.3 | 40.4 | 68 | 448 |
| `households` | 156 | 101 to 152 | 310 | 126 to 192 | 53.6 | 46.4 | 83 | 313 |
| `labels` | 172 to 216 | 163 to 214 | 395 to 419 | 216 to 268 | 76.5 | 70.0 | 105 | 306 |
| `enrichment` | 369 to 465 | 378 to 456 | 790 to 826 | 399 to 504 | 210 | 201 | 64 | 123 |
| `look-back` | 594 | 438 to 581 | 1217 | 607 to 793 | 289 | 267 | 45 | 90 |
| `uniform` | 42 to 55 | 38 to 54 | 85 to 93 | 61 to 98 | 20.1 | 19.9 | 384 | 557 |
| `uuids` | 118 to 171 | 129 to 203 | 192 to 246 | 149 to 238 | 91.3 | 90.0 | 159 | 248 |

**The bucket gained, and the mapper hardly did where rows have much text.** Whole cold jobs at scale 1 on eight busy cores gained less. These are the CPU seconds from routing to joining, in single profiles of `4dc6c761` and of this work:

| `shoppers` | `households` | `labels` | `enrichment` | `look-back` | `nightly` | `uuids` | `uniform` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 22.1, 12.4 | 15.6, 10.5 | 10.7, 7.3 | 9.9, 7.9 | 13.0, 11.4 | 9.1, 7.8 | 9.9, 10.2 | 6.3, 7.3 |

Outside the kernel, `uniform` took 5.9 and 5.3. The same phases of `shoppers` allocate 3.3 GB, and did 10.0. The shuffles of `uniform` and `nightly` grew by 2 to 3%,
presumably because a rising id needs more bits in a buffer of more rows.

## The smaller changes

| change | by itself |
| --- | --- |
| Hexadecimal patterns come from 512 rows, and not from 32. | Mappers had disagreed about `enrichment`, so its buckets packed every frame again. Join fell from 877 ns to between 399 and 504. |
| A part's rows are measured once (`Batch.measured`), and not again for each pair. | Join on `households` fell from 126 and 192 ns to 105 and 127, and on `look-back` from 685 and 793 to 525 and 670. |
| Large arrays pass from task to task (`ArrayPool`). | The mapper of `households` allocates 39 bytes a row, and did 194. |
| Large dictionaries get the room that small ones leave. | `enrichment` takes 186 bytes a row with whole dictionaries, and took 202. |
| An executor's tasks share one copy of a dictionary. | Not measured. Each task held up to 8 MB of its own. |
| A dictionary column has one field for its id and for the length of a value without one. A format's numbers take only the bytes that they need. | Not measured apart. With the longer frames, they are the fall in bytes above. |
| The warm-up has null numbers, and values that the dictionary lacks. | One loop had taken 0.6 s of `look-back` in the interpreter. The gain was within the noise. |
| A frame's checksum is taken just before it is written. | Within the noise. |

## Tried or weighed, and not kept

| | |
| --- | --- |
| Reading a byte of each cache line before a part is unpacked | No faster. |
| Making Spark's shuffle sorter spill early, so that its pages do not outlive a young collection | The old generation grew as before, to 1.9 GB against 1.8, and writing took 0.6 s more. |
| Reusing the arrays of fetched frames | Not built. They are still 0.9 GB on `shoppers`, but `Frame.readFrom` has only about 0.1 of a job's 70 s, and the cache of buckets keeps frames after their join. |
| Unpacking only the rows that are emitted | Not built. It helps only where many rows have no partner and are not padded, and those should not be shuffled at all. |
| Packing straight into frames, and cutting frames into parts as they arrive | Not built. It would leave two passes over memory on each side, which we put at 3% of a job. Every open frame would have to be converted whenever the format widens. |

## Wrong guesses

- **That the loops were the cost.** Once frames were long enough, the largest items were the first reads of bytes that had left the cache.
- **That mappers seldom disagree about patterns.** With 32 rows, a column in which eight or nine values in ten fit fails the test in some of a job's buffers.
