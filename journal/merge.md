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
