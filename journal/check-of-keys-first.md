# An independent check of keys first and the selective read

**Result.** One loss of data, found by reading and fixed before the path became the default. No row was wrongly dropped or padded.

## What broke

A lazy outer join padded its rejected rows from a second scan, which ran when Spark read the join's rows. Spark's own overwrite empties its folder before that, and
`JoinBeforeOverwriteExec` relies on the join having read all its files by then. So `t LEFT JOIN r`, written over `t` by Spark's writer, failed with `INPUT_CHANGED` and left no files.
That happened under `auto` with 1.5 million rows, with a writer's option and behind a lazy checkpoint, and under `filter` behind `df.rdd` too. The tests of such overwrites have tables too small for `auto`.

| option | |
| --- | --- |
| no second scan under an overwrite in the same plan | misses the checkpoint and the RDD, where the overwrite is another query |
| keep the rejected rows on local disk | not built; it would pack and store them, which is much of what a shuffle costs |
| **a lazy join shuffles a padded side whole** | chosen; a side that is not padded is still tested |

An aggregated join keeps its second scan, since it runs all its units before it returns. `KeysFirstTest` now takes the files away once a lazy join has returned its RDD.

`UnevenLoadTest` had become a little weaker when measuring moved into the profile's stage: its first case no longer showed that the driver measures a small table. A further case shows that again. Its limit on bytes never changed.

## What held

All runs had every new path on, on Spark 4.3.

| tried | seen |
| --- | --- |
| 371 random queries against Spark's own join, in both forms: six join types; null-safe, composite, cast, collated, float and nested keys; windows with extreme values; filtered and computed sides; plain, partitioned, lazy and aggregated; nine layouts by pyarrow, Polars and DuckDB | 364 equal, and 6 failed in both. One failed in Spark's reader, on a file with `BYTE_STREAM_SPLIT`. |
| a batch of 44 jobs in both forms, against f7e19290: shared, as-of, packed, `--never-match` | all equal |
| giant pages, values of 2 MB and lists of 200,000 entries in a heap of 900 MB, against DuckDB | all 9 equal |
| an input replaced after the stage `keys`, mostly with the same size and time | `INPUT_CHANGED` in all 10 |
| one of four executors killed (20) or paused (2), in `keys`, `filter`, `partners`, `route 1` and `join 1`, with 92% of the rows padded by mappers | all equal to DuckDB; the reported load ratios were at most 1.57 |

## What differs

- A left join into 3,000 partitions on three cores wrote 27,000 files, and 9,000 without keys first, in about the same time.
- `raise_error` in a side's column is not raised for a dropped row. Spark's shuffled join raises it, and its broadcast join does not.

Not tried: HDFS, object stores and table formats as the output of map tasks, and the load where each worker reads only its own files.
