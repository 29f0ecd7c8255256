# The join of a MERGE

**Decision.** `auto` takes the join of a `MERGE` on the usual evidence. Where Spark checks for double matches, we shuffle the joined rows by the target's row id first.

## The problem

`MERGE` must fail if a target row matches two source rows. A valid one can still be skewed: many target rows share a key, or a key is huge in both tables and the rest of the
condition picks one partner. And an upsert into a copy-on-write table is a full outer join, whose skewed partitions Spark cannot split.

- **Delta** counts each target row's matches with an aggregate, in a join of its own. Both of its joins are ordinary ones, so nothing was needed but tests.
- **Iceberg** uses Spark's `MergeRows`, which keeps a bitmap of row ids in each task. A row that matches once in each of two tiles passes that check, and is written twice.

## The options

| | |
| --- | --- |
| Never split the source's rows of a key | No more shuffle. But the tiler, the bands and the later rounds would each need an exception, and a key that is huge in the source would stay in one task. |
| Intersect the tiles' `MatchedRows` on the driver | They exist only for the padded side of an outer join, and a lazy join would try every pair twice to get them. |
| **Shuffle by row id** | Exact however the join was cut, and it touches no code of the join. A valid `MERGE` has no more joined rows than input rows. |

We built only the last. Two details were needed:

- Iceberg tables are not sampled, so the evidence comes from Spark's shuffle, and adaptive execution then refuses a plan with one more. So `MatchesTogetherExec` shuffles inside its own execution.
- An invalid `MERGE` over a giant key would shuffle the whole product before it failed. So each task also checks its own rows first.

`MergeContract` runs random statements on both formats, copy-on-write and merge-on-read, against a twin table that Spark alone merges.

## What timing it showed

**`auto` did not take the first skewed `MERGE` that we timed.** It gives each click the number of its device's impressions in the same minute, so the giant key has 300,000 target rows and 1,440 source rows.
The tests had passed because their key was as large on both sides. Delta copies a source that is no Delta table, so there is no sample of it. And in Spark's shuffle, 1,440 rows are a tenth of their partition, which
is within the rounding of its size.

| option | |
| --- | --- |
| Count the keys of that one partition | Exact, but planning would run a job, and wait for executors. Not built. |
| Trust a smaller excess | The rounding would show products that are not there, in any query. Not built. |
| **Under a band, assume as many partners as can go unnoticed** | Chosen, and only if a side has no sample. Spark tests all those pairs and a band none, so a wrong guess costs one more shuffle, and a right one saves a quadratic task. |

`harness/run pipelines --format delta --workload three-percent --scale 0.5 merge-by-id merge-by-minute`, and the same with `--engine spark`. Two runs each, on four cores of a machine that was
overloaded, so only large differences mean anything. The rows agreed with DuckDB's.

| seconds, and CPU seconds | stock Spark | with the jar, before | after |
| --- | --- | --- | --- |
| by minute, with the giant key | 93 and 100; 165 | 104 and 108; 193 | **46 and 27; 98** |
| by id, without skew, which stays Spark's | 15 and 16; 52 | 17 and 20; 62 | 30 and 19; 55 |

Iceberg's `MERGE` has not been timed.

## Under faults

- **Delta.** `harness/run faults sql --sinks DELTA_MERGE`, seeds 917 and 4283: in twelve statements, one, two or all three executors were killed, or one was frozen. Each left DuckDB's rows.
  A kill often loses Delta's copy of the source too, and Delta then starts the statement over. Only two statements ran a stage again.
- **Iceberg.** `IcebergMergeUnderFaultsSuite` kills an executor in the join, or after the shuffle by row id, in both ways of writing. The rows are Spark's, and a row that matches in two tiles is still an error.

## Every large join of a MERGE

With `spark.evenjoin.mergeStatements`, a large join of a `MERGE` is evenjoin's without any skew, unless a side may come out differently after a loss. A join without tiles has all matches of a row in one task, and skips the shuffle by row id.

- **Delta's writer has a seam,** the same `writeFiles` as for an insert, so the new files are evenjoin's. That step took 1.4 CPU seconds against 5.0. A table with row tracking or a change feed keeps Delta's writer.
  Delta copies a source with a join by itself, so that is computed once.
- **Iceberg keeps its writer.** Copy-on-write has the seam of an overwrite. But since Spark 4.1 its commit also takes a summary of the merged rows, which a private method of Spark's operator reads from the plan. That writer takes
  about 4 of stock Spark's 40 CPU seconds. Merge-on-read writes rows and deletes through one writer, and has no seam.
- **Iceberg's copy-on-write still computes the source twice,** the first time with only the columns of the condition, to find the files to rewrite. Storing all its columns once was not built.

The first version took only the source's joins. The formats' own row numbers, file names and counters are all called nondeterministic, and made the other joins look as if they could differ.
