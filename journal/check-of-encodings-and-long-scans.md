# An independent check of the smallest encodings and of broadcast joins with long scans

**Decision.** No wrong or lost row was found. [A long scan](logs-through-sql.md#broadcast-joins) no longer makes a broadcast join evenjoin's if a further broadcast join follows it.

## What broke

A table of 1.6 million rows, 15 columns and 205 MB was joined with two small ones. The lower join became evenjoin's for its long scan, and the upper one a lookup.
The rows were right, but took longer. By the code, the lower join decodes all that the lookup then drops, and if the keys of the lookup repeat, the write is planned anew as two joins.

These are CPU seconds of single runs on an overloaded machine, each beside Spark's own plan in the same session. The first pair ran on Spark 4.3, and the second on 4.1.

| rows that the two joins keep | Spark; evenjoin before | Spark; evenjoin now |
| --- | --- | --- |
| 1%, then 90% | 2.8; 5.6 | 2.6; 2.5 |
| 90%, then 1% | 3.4; 4.5 | 2.8; 3.1 |
| the same, with each upper key three times | 4.5; 14.2 | 2.4; 3.0 |

We could have removed the rule, but single joins gain by it: 3.4 seconds for 5.1 where 1% is kept, and 5.2 for 12.1 where 90% is. One with a Java UDF that fails on the dropped rows loses, with 4.9 for 4.0, and 7.4 for 5.1.

## What held

| subject | what was tried |
| --- | --- |
| [zstd frames](high-bytes.md) | 540,000 frames of random, sorted, constant and lopsided numbers, with and without known matches, were read by the zstd library and by Trino's decompressor. |
| the smallest encodings | Times of a day and a month, ids of 33 to 45 bits, negatives, decimals, nulls and nested leaves were written shuffled, streamed, partitioned, with 2 MB for a task, as large products, and to Iceberg and Delta. DuckDB, pyarrow, Polars and Spark read the right rows. The three results that were also written without the setting were 14 to 15% smaller. |
| broadcast joins | Repeated keys, semi and anti joins, conditions and failing casts gave Spark's rows. Joins with dynamic partition pruning, a hint, `NOT IN`, `rand` or `input_file_name` stayed Spark's. |
| the SQL fuzzer | It wrote all of 650 queries from seed 777000, under `auto`, with broadcasts, the smallest encodings, and the long scan's limits lowered to one column and one byte a core. evenjoin joined 553, and none differed. Its last assertion failed, since under those settings it saw no hot key, spill or aggregate. |
| faults | Seven executors of a local cluster were killed during four such joins, with the smallest encodings. All four had Spark's rows. |
| checked arithmetic | 88 queries over integers at their limits, with and without ANSI and `try_` functions, gave Spark's rows or its class of error. |
| HDFS | A row group of 200 MB was read across blocks of 1.28 MB. A file was replaced during nine joins: eight failed with `INPUT_CHANGED`, and one had the old rows. With 900 MB of text hidden in dictionaries and heaps of 1 GB, the load ratio was at most 1.08. |
| small heaps | A sort, a window and an aggregate over a join of 2.2 million wide rows finished in 600 MB on four cores, whether written or not. |
| tables and packing | The joins for the encodings had a column that mixed hexadecimal text in both cases, UUIDs, other text and nulls. |

## Damage in copied chunks

We flipped one bit in each of 565 files. About 190 of them were laid out so that their chunks are copied; the rest had a single row group, which two tasks shared and decoded.
All but two were refused, or gave the same rows with and without copying. Those two came from DuckDB, and had no checksums. evenjoin, DuckDB and Polars read them without an error,
but pyarrow refuses their levels, and so it refuses the copy too. We left that, since decoding them would only hide the damage.
