# Matching the high bytes of wide integers

**Decision.** With `spark.evenjoin.smallestEncodings`, the writer itself makes a zstd match of the high bytes of each plain 64-bit integer, and fits the block's codes to those matches. The pages stay PLAIN.
Together with [a price for each byte](price-of-a-byte.md), that takes 14% off the result of `nightly`, for about a tenth more warm CPU time. **It was not timed on separate machines.**

## The problem

On small machines, copying and encrypting the result takes more of the cores than the tasks do. A third of the result of `nightly` was its two columns of times, at 6.4 to 6.8 bytes for each distinct value, which has 3.3 bytes of entropy.
Their differences have 37 bits, [which fastparquet misreads](bug-q15-fastparquet-misreads-wide-deltas.md). So they are plain, and zstd's fast levels take no match as short as their three equal bytes. At full size the ids are as wide.

## The options

These are bytes for a random time of the workload's day, in whole milliseconds. That day crosses a multiple of 2^40 microseconds, so its three high bytes are of two kinds.

| | bytes | |
| --- | --- | --- |
| the library's search, with a Huffman code | 6.4 | |
| byte-stream split | 4.2, by calculation | [Not every version of Spark reads it.](encodings.md#what-readers-need) |
| wide differences | 4.8 | fastparquet misreads them. |
| a match of three bytes | 5.4 | Chosen for ranges of weeks. Where the high bytes are all equal, it takes 4.8. |
| **a match of four bytes, among 21 kinds** | **about 5** | Chosen where the distances must vary anyway. |
| one chunk in the file for two equal key columns | 5% of the result | Not built. evenjoin's own reader takes overlapping chunks for damage. |

## What each change gains

This is `nightly` at scale 1, with its ids spread over 35 bits. Each row includes those above it. The times are the writer's CPU seconds in single cold profiles, on a machine with a load of 65 to 80 on 32 cores.
Equal runs differ by 1% in bytes.

| | MB | CPU seconds |
| --- | --- | --- |
| `never` | 607 to 614 | 9.1 to 10.2 |
| a price of 20 ns a byte | 571 | about 1 more |
| matches of three bytes; known matches with a Huffman code as a further candidate for numbers and ids; a price of 30 ns | 527 | 16.1 |
| a Huffman loop that looks up single bytes | 523 | 10.5 |
| matches of four bytes | 519 | within the noise |

The next figures are from the third and fourth join of a batch, on the same machine. They are the whole process's CPU seconds.

| scale 1 | `never`: MB; seconds | `always`: MB; seconds |
| --- | --- | --- |
| `nightly` | 555; 17.0, 14.4 | 479; 17.9, 16.8 |
| `enrichment` | 239; 12.7, 13.5 | 228; 11.0, 12.8 |
| `look-back` | 764; 22.5, 21.5 | 724; 25.6, 23.0 |

So a saved byte costs about 20 ns on `nightly`, and about 60 on `look-back`, where the setting may gain nothing in time.

## Readers

A result of 1.9 million rows had wide ids, signed numbers with nulls, decimals, lists, and times of a day and of a month. It fell from 56.0 to 45.2 MB.
DuckDB 2.0.1, pyarrow 27, Polars 2.2 and pandas 3.1 read the rows of DuckDB's own join from it. Spark 3.5, 4.0, 4.1, 4.2 and 4.3 read the same rows as without the setting, with each of their two readers. `ZstdFramesTest` also gives such frames to Trino's decompressor.
**Reading costs more:** DuckDB took 0.72 CPU seconds for 0.57, and Polars 0.52 for 0.39, though pyarrow took 0.55 for 0.62. Each is the best of three.

fastparquet 2026.11 read all numbers, times and lists rightly. With or without the setting, it returned nulls for some text, without an error. It does that under pandas 3 with pyarrow installed, where a column has both dictionary pages and plain ones.
It lost 228,736 of 300,000 values of a file that pyarrow wrote, too. With the pandas option `future.infer_string` off, it read every column rightly.

## Faults

`harness/run faults run --seed 481959 --workers 3 --episodes 4 --scenarios MINORITY,DRIVER,BLACKOUT --conf spark.evenjoin.smallestEncodings=auto` passed its 17 checks, with nine jobs of which four met faults.
Its times have only 3,600 distinct values, so we do not know how many of its pages had such matches.

## What failed, and wrong guesses

- *We expected all times of a day to share three bytes.* One day in thirteen does not, and the workload's is among them.
- *The Huffman coder's table of pairs* holds 90 bytes at most. On numbers nearly every group missed it, which took 3.4 seconds.
- *We expected a gain on numbers of 32 bits.* There is none, presumably because the library finds their four equal bytes.
- *Level 3 as a candidate for short text* changed `look-back` by 0.01%, and no large text column of `enrichment`.

## What is left

The profiles of the writer and of packing are flat, apart from zstd's search of text. These are the same warm joins with `never`, against a floor that is calculated from the cost of each primitive.
The floors of the logs count no gain from copying chunks or skipping rows. The first three ratios are within the noise of their goals of 4, 5 and 8.

| | `nightly` | `wide` 1.3 | `nested` | `enrichment` | `bid-requests` | `shoppers` | `look-back` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU seconds | 17.0, 14.4 | 15.9, 17.4 | 11.7, 10.8 | 12.7, 13.5 | 20.0, 16.5 | 29.8, 28.2 | 22.5, 21.5 |
| the floor | 4.0 | 3.5 | 1.5 | 5.2 | 6.8 | 7.2 | 8.5 |
| the mean over the floor | 3.9 | 4.8 | 7.5 | 2.5 | 2.7 | 4.0 | 2.6 |
