# Encodings: try them on the first stage, and keep the cheapest

**The problem.** Once products are cheap, the ordinary rows are the result's bytes and the writer's time. The result may be
at most 1.25 times the size of Spark's, whose sort-merge join has the advantage of sorted keys.

**What there is to choose from.** 274,000 rows of `uniform`'s full join, each key's rows adjacent, written by pyarrow with
zstd at level 1. Bytes a row:

| column | plain | dictionary | delta | byte-stream split |
| --- | --- | --- | --- | --- |
| `click_id` | **2.87** | 4.56 | 3.22 | 3.11 |
| `device_id`, left | 2.09 | 2.81 | **1.94** (lengths) | |
| `clicked_at` | 4.82 | 6.62 | 4.63 | **4.55** |
| `country` | 1.55 | **0.79** | 1.36 | |
| `shown_at`, each value about three times | **1.47** | 2.31 | 1.78 | 2.83 |
| `bid`, likewise | 1.38 | **1.21** | | 4.04 |

**Wrong guess.** We expected a dictionary by position to pay on the side whose rows repeat. It does not: ids that count
upwards cost about two bytes each, as much as zstd pays to copy the value. No rule by type finds the best column either, as the two
timestamps show. So each column chunk tries plain, dictionary and delta on its first stage, and keeps the one with the fewest
compressed bytes plus 0.03 for each byte that zstd has to read. A dictionary's page is spread over the stages that it is
likely to serve, judged by how often old values came back. Byte-stream split and the delta encodings of strings would gain
about 0.3 bytes a row each. They are left out, the first because older Sparks' vectorised reader lacks it.

**The steps.** `WriterBenchmark pairs`: 1.4 million rows of 12 columns, gathered at random from batches of a million. One core
of a busy machine, warm; only times within one group of rows were taken side by side.

| | bytes a row | ns a row |
| --- | --- | --- |
| Plain or dictionary, stages of 4 MiB | 21.38 | 570-700 |
| With delta; short strings as their own hash keys; padding found once a side, without branches | 21.33 | 500 |
| | | |
| That again, later | 21.33 | 380-410 |
| zstd level -1 | 24.68 | 410-480 |
| level 2 | 20.93 | 500-610 |
| level 3 | 21.75 | 560-670 |
| 0.1 instead of 0.03 for each byte read | 23.32 | 510-600 |
| **Level 1, stages of 1 MiB** | 21.27 | 340-350 |

We aimed for 150 ns and missed. About a third is zstd, and a third is cache misses in the batches, which cost 8 ns a value
even in a bare loop. Level 3, Spark's default, is slower *and* larger here.

**One exception to level 1.** It loses a long repeat among the short matches of numbers' high bytes. Plain pages of tiles'
inner rows get level 3: 900,000 x 20 went from 1.18 to 0.67 bytes a row, in no more time. On pages of ids level 3 was worse,
0.0108 against 0.0088.

**Look-ups cost too.** The trial weighed bytes and zstd's time, and so gave 50,000 campaigns a dictionary: no smaller than plain, and a cache
miss for each value. A dictionary that will outgrow 16,384 entries is now charged for that. On `nightly` 5 the dictionaries' CPU time fell from
about 14 s to 11 (single profiles on a busy machine), and the result from 2,893 MB to 2,853.

**zstd has no cheaper setting.** We kept one page in 500 of `nightly` 5, and compressed them again in seven ways. Longer matches and smaller tables
changed the time by under a tenth on the columns that cost most. Level -1 made the two key columns 70% larger for 15% of their time. Storing bit-packed pages uncompressed would,
by the same pages, save about 4% of the job's CPU for 8% more bytes, each of which HDFS writes three times.

**The whole job,** `uniform` at scale 1. Reading is hashing every column, warm, in CPU seconds on a busy machine.

| the result of | MiB | read by Spark | read by DuckDB |
| --- | --- | --- | --- |
| evenjoin | 565 | 9.3-10.4 | 3.2 |
| Spark | 638 | 11.5-12.6 | 4.5-4.6 |
| DuckDB | 889 | 10.7-11.4 | 3.7-4.1 |
