# An independent check of any plan under the write

**Result.** No row was lost, doubled or mixed, with or without faults. Eight differences from stock Spark were found and fixed. Two gave wrong answers, and one lost a table.

## What was tried

About 190 PySpark cases ran with `wholeStatements` and `mergeFiles`, and on stock Spark 4.1. They compared rows, types, errors, the order within and across files, and the files' number and contents. They covered
every save mode, dynamic overwrite, a query that reads its output, limits, subqueries, caches, observed metrics, UDFs and bucketed tables. Fifteen ran without adaptive execution, among them Iceberg, Delta and a cancellation.
A merged file had the right rows and statistics in pyarrow and DuckDB.

## What broke

| fault | cause | fix |
| --- | --- | --- |
| Over a hot key, 9,886 of 39,922 rows had another id in a write than in a query, and a split by `rand(1)` overlapped. The last release has this too. | A query lists a tile's pairs by their left rows. The write's steps and the writer cut it into strips. The [earlier test](bug-new-split-between-write-and-query.md) had no hot key. | `PairsInOrder` |
| The same after a `repartition`, on any key | Only the write's join was evenjoin's, and a shuffle keeps the order of each task's rows. | Such a join is decided as in a query. |
| `maxRecordsPerFile=777` gave 76 files, most of 512 rows, where Spark gives 52. | A batch was halved until it fitted. | Row groups end where a file is full. |
| A sorted `coalesce(1)` would start a second file at 512 MiB. This was found by reading. | The writer's own limit | It does not apply to Spark's rows in a plain folder. The bounds on rows and on the footer do. |
| The folder of nulls and empty texts had two files for each task, so their names did not give the order. | The writer tells the two apart, as Iceberg needs. | An empty text becomes null first. |
| A subquery of several rows was `JOB_FAILED`, with the advice to run it again. | Its SQL state was not on the list. | It is Spark's error. |
| `onWriteFallback=fail` refused the modes `ignore` and `error` on an existing folder. | They counted as a fallback, though they write nothing. | They do not count. |
| On Spark 3.5, that setting left no table after `saveAsTable`. | Spark drops it before any rule runs. | That write is left to Spark. Inside another statement, such as `foreachBatch`, it is not recognised. |

The first fix has a price. Eight million pairs of two hot keys, with an id, took 5.8 to 6.8 CPU seconds in place of 4.5 to 5.0, and 4.0 MB in place of 0.8. Teaching the query the writer's order was
not built, because that order depends on the writer's memory and on the rows that it has written.

## Faults

Three executors ran on a machine with four times as much work as cores. One was killed in the middle of a stage, up to three times in a statement, and DuckDB checked the result.
All 16 runs were exact: aggregates, round robin, ranges, `rand()` as a key of a shuffle, a sort and a window, ties, sums of doubles as keys, a limit, a random side, and the merging stage. Four ran without adaptive execution.
A first round of 12 has no verdict, because its checker called a method that DuckDB no longer has.

Then the oldest executor was killed every 8 seconds. The machine's load differed between these runs.

| statement | on | outcome |
| --- | --- | --- |
| `count(DISTINCT)` by group | stock Spark, twice | failed after about two minutes, at Spark's limit of four attempts of a stage |
| the same | evenjoin | **failed** after 270 s and 33 kills, when it met that limit for the third time |
| the same | evenjoin with its plugin, which raises the limit | exact, after 50 s and 6 kills |
| `ORDER BY` | evenjoin | exact, after 313 s and 38 kills |
| a repartition by `rand()` | evenjoin with its plugin | exact, after 13 s and one kill |

So without the plugin, steady losses can still fail such a write. This is not fixed. An adaptive plan remembers a stage's failure, so each attempt of the write begins with no shuffle.

## Times

These are warm runs on the busy machine, in turn with `spark.evenjoin.mode=never`.

| statement | rows | Spark, in seconds | evenjoin |
| --- | --- | --- | --- |
| sorted into 200 folders | 400,000 | 6.7, 6.6 | 5.7, 5.1 |
| an aggregate over a selective join | 5 million | 2.8, 2.4 | 1.5, 1.2 |
| an aggregate over a selective chain of two joins | 5 million | 3.2, 2.7 | 3.1, 3.0 |
| the same, with `minJoinBytes` lowered | 400,000 | 1.3, 1.1 | 1.9, 1.5 |
