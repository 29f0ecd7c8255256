# Choosing Parquet encodings and the zstd level

**Decision.** Each column chunk tries the plain, dictionary and delta encodings on its first buffer of rows, and keeps the
cheapest in bytes and time. Pages are compressed with zstd at level 1, and rows are buffered 1 MiB at a time.

## The problem

Once [products are cheap](tile-writer.md), the ordinary rows make up the result's bytes and the writer's time. Our requirement is
a result at most 1.25 times the size of Spark's, whose sort-merge join has the advantage of sorted keys.

## The encodings compared

These are 274,000 rows of the full join of the [`uniform`](../workloads/README.md) workload, with each key's rows adjacent,
written by pyarrow with zstd at level 1. Bytes a row:

| column | plain | dictionary | delta | byte-stream split |
| --- | --- | --- | --- | --- |
| `click_id` | **2.87** | 4.56 | 3.22 | 3.11 |
| `device_id`, left | 2.09 | 2.81 | **1.94** (lengths) | |
| `clicked_at` | 4.82 | 6.62 | 4.63 | **4.55** |
| `country` | 1.55 | **0.79** | 1.36 | |
| `shown_at`, each value about three times | **1.47** | 2.31 | 1.78 | 2.83 |
| `bid`, likewise | 1.38 | **1.21** | | 4.04 |

**Wrong guess.** We expected a dictionary whose ids are row positions to pay on the side whose rows repeat. It does not: ids that
count upwards cost about two bytes each, which is as much as zstd pays to copy the value. Nor can a rule by type find the best
encoding, as the two timestamp columns show.

So each column chunk tries plain, dictionary and delta on its first buffer of rows. It keeps the one with the lowest cost: its
compressed bytes, plus 0.03 for each byte that zstd has to read. The cost of a dictionary page is spread over the buffers that it
is likely to serve, judged by how often old values came back.

Byte-stream split and the delta encodings of strings would gain about 0.3 bytes a row each. They are left out, the first because
the vectorised reader of older Spark versions lacks it.

## Tuning the writer

The writer's benchmark of 0.1 (`d87c592`), in its `pairs` mode, wrote 1.4 million rows of 12 columns, gathered at random from batches of a million.
It ran on one core of a busy machine, in a warm JVM. Compare times only within one group of rows.

| | bytes a row | ns a row |
| --- | --- | --- |
| Plain or dictionary, buffers of 4 MiB | 21.38 | 570-700 |
| With delta; short strings as their own hash keys; padding found once for each side, without branches | 21.33 | 500 |
| | | |
| That again, later | 21.33 | 380-410 |
| zstd level -1 | 24.68 | 410-480 |
| level 2 | 20.93 | 500-610 |
| level 3 | 21.75 | 560-670 |
| a cost of 0.1 instead of 0.03 for each byte read | 23.32 | 510-600 |
| **Level 1, buffers of 1 MiB** | 21.27 | 340-350 |

We aimed for 150 ns and missed. About a third of the time is zstd. Another third is cache misses in the input batches, which cost
8 ns a value even in a bare loop. Level 3, Spark's default, is both slower and larger here.

**One exception to level 1.** Level 1 misses a long repeat among the many short matches in the high bytes of numbers. So plain
pages of a tile's inner rows get level 3. A tile of 900,000 x 20 went from 1.18 to 0.67 bytes a row, in no more time. On pages of
dictionary ids level 3 was worse: 0.0108 against 0.0088.

**Dictionary look-ups cost time too.** The trial weighed only bytes and zstd's time, and so gave a column of 50,000 campaigns a
dictionary. That was no smaller than plain, and cost a cache miss for each value. A dictionary that will outgrow 16,384 entries
now has that added to its cost. On `nightly` at scale 5, the dictionaries' CPU time fell from about 14 s to 11 (single CPU
profiles on a busy machine), and the result from 2,893 MB to 2,853.

**zstd has no cheaper setting.** We kept one page in 500 of `nightly` at scale 5, and compressed those again in seven ways. Longer
matches and smaller tables changed the time by under a tenth on the columns that cost most. Level -1 made the two key columns 70%
larger for 15% of their time. By the same pages, storing bit-packed pages uncompressed would save about 4% of the job's CPU for 8%
more bytes, each of which HDFS writes three times.

## The whole result

`uniform` at scale 1. A read hashes every column; its times are CPU seconds, warm, on a busy machine.

| the result of | MiB | read by Spark | read by DuckDB |
| --- | --- | --- | --- |
| evenjoin | 565 | 9.3-10.4 | 3.2 |
| Spark | 638 | 11.5-12.6 | 4.5-4.6 |
| DuckDB | 889 | 10.7-11.4 | 3.7-4.1 |
