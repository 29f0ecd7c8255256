# An independent check of direct table reads, whole chunks and the class archive

**Result.** No row was wrong or lost, so `directTableReads` and `wholeChunks` may be on by default.

## What held

These ran on Spark 4.1 with Iceberg 1.12 and Delta 4.4. The reference was the same session with `mode=never`, which has Spark's join and the format's own reader.
Rows were compared one by one, and by their hashes in the fault runs. The tables had 24,000 to 102,000 rows, in few files of several row groups, so tasks began inside a file.

| what was tried | cases |
| --- | --- |
| Iceberg's position deletes and both formats' deletion vectors, under both forms of keys first and with either side as the shared table. `copyChunks` was `always`, and so was `wholeChunks` in most. | 40 joins |
| Partitioned tables after deletes and an update: two versions in one query, unions, a chain, an aggregate, and a cast that would fail on a deleted row | 18 joins |
| Swapped columns, keys and fields of a struct, and renamed, dropped and re-added columns | 14 joins, 8 of them with copied chunks |
| Copied chunks, from Parquet and from a table with swapped columns, inserted into Iceberg and Delta | 4 writes |
| Filters on those tables, for nulls, NaN, decimals, long text, timestamps and nested fields, against each filter computed as a column (count and checksum) | 48 reads |
| One of two executors killed, with the input on MinIO: Iceberg through its own client, Delta and plain Parquet through S3A. All tables had deletes. The joins were shuffled, streamed or keys first. | 23 kills |
| The command line on flat, nested and empty tables from PyIceberg, against the build before these changes | 3 joins |

We took chunks for copied where the result had the input's row groups. A side with deletes is filtered, and Spark reads a re-added column, so neither is copied.

Jobs also committed with the right count when three started at once on an installation without a class archive, when that installation had been moved, when a jar was replaced by one with an older date,
and when `classes.jar` was deleted or cut short. Only one of the three built the archive, and it was built again after the move and after the replacement.

## Mistakes in the check

- The first script stopped after four equal results for each format, because a cast failed in the reference query itself. Its other queries are the second row above.
- Four results seemed wrong after a column was dropped or added again. The script had kept the reference from before the `ALTER`. With a fresh reference for each query, all four were equal.
- Four of the first five kills on Delta fell in the stages that read its log, before our reader ran. We added four that count only evenjoin's stages. So 19 of the 23 kills fell in those.

## Not tried

A fuzzer, other lines of Spark, REST catalogs, a real S3, a store that fails or stalls, a killed driver, and row groups larger than a request or a window of `wholeChunks`.
