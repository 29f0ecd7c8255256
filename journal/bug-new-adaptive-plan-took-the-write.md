# An overwrite that adaptive execution took from us destroyed the table

**How it showed.** An independent test of the clients removed 20 keys from a table by an anti join, and overwrote the table with the result, with default settings and no fault. Stock Spark succeeds. With the jar the write
failed, and the table had no files left. Where the table was no input, `EXPLAIN` showed our write, but a failing query still left none of the old rows.
The same test lost a table under Spark's own overwrite, over a join that `rand` had made ours.

**Cause.** The first plan was our write, so the large side got no shuffle of Spark's. The other side came out of its shuffle small or empty, and adaptive execution planned the command again.
That plan was Spark's own write, which deletes the folder and then scans it. Iceberg's and Delta's writes already refused such a plan.

**Fix.** `KeepWriteSafe` refuses the new plan, so the write stays ours. Under Spark's own overwrite it likewise refuses a plan in which the writer's tasks would scan an input that our join was to read beforehand.
[Spark's second run](bug-q14-fails-where-spark-finishes.md) of a join had the same hole, found by reading, and now runs its shuffles and broadcasts before an overwrite deletes anything.

An independent test of this fix lost the table in two more ways. The rule counted the late scans, so one that became a stage, as a cache does, made room for another; it now compares which they are.
And beside an empty side the second run was a mere scan, with no shuffle to run; under an overwrite it now ends in one.

**Test.** In `WriteTest`, `anUpsertOfCachedRowsMayOverwriteItsOwnInput`, `sparksOwnOverwriteKeepsTheOldResultIfThatScanFails`, `andMayStillIfAdaptiveExecutionFindsASideSmall` and `sparksOwnOverwriteKeepsTheOldResultIfASideFails`.

**Cost.** Such a join is ours where Spark would have broadcast a side or dropped the join. The time was not measured.
