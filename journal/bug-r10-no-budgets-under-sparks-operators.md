# R10: a join that feeds Spark's operators had no budgets

**How it showed.** Of 200 equal keys, one passed the condition with all its pairs. Under Spark's writer, or an aggregate, the load ratio was 4.0 on a calm cluster. A batch's rows with null keys gave 2.15. The results were exact. The review of 0.2 found it.

**Cause.** A lazy join plans all its tasks before any runs, so a unit cannot defer what exceeds its budget. A mapper's null keys are one shuffle block, which cannot be divided.

**Fix.** A new stage, `estimate`, makes a dry run of each bucket and tile of a lazy or aggregated join (`DryRuns`). It tries the condition on a sample of the pairs, and decides what to defer or to cut into shares, as a unit of our write
does. The unit that emits only carries that out, so it emits the same rows whenever it runs, and fails if it has dropped another number of rows than its dry run. The stage is left out where the counts give the output:
without a condition, unless some pair is over eight average rows wide, and in semi, anti and as-of joins. The rows that the stages `estimate` and `match` fetch count as load.

A mapper deals its null keys to several sub-partitions, as it does a hot key's rows.

The check of the promises that saw 2.21 for a batch's null keys ran before that fix. The same case has since given 1.14 by Spark's event log.

**Still open.** The tasks that emit a lazy join's rows belong to a stage of Spark's, together with whatever reads them, and Spark gives the next one to whichever worker is free.
The tasks are even, so equal workers get equal loads. One that is far faster than the rest can exceed the bound. The SQL tab has the true ratio. We know of three remedies, and built none.

| | why not |
| --- | --- |
| Give each task a preferred host | Spark drops that after `spark.locality.wait`, which is the user's setting. |
| Run the join to its end, and store its expanded result | Spark would again place its readers, which each fetch as much as they would have emitted. |
| Decline attempts, as in our own stages | A stall ends only because we can cancel our stage and submit it again. Without that, Spark offers a task to the same full worker for ever, and the fair scheduler never hands over a core, as [an indeterminate side](bug-new-indeterminate-side-waits.md) showed. And under `coalesce`, the user's function has seen some rows before the next of our partitions is declined. |

**Test.** `UnevenLoadTest.aJoinThatFeedsSparkSpreadsTheOutputOfOneKey` and `SharedLoadTest.filtersThatKeepTheNullKeys`. `WorstLoadTest` runs its hostile joins under an aggregate and under Spark's operators too, and `ExactnessTest`
requires that its lazy joins defer rows. `StragglersTest.aFastExecutorEmitsOnlyItsPartOfALazyJoin` is an expected failure.

**Cost.** Such a join under a condition fetches and groups most of its rows twice, and calls the condition on a few more pairs, as our write always has. We did not time it.
`RunsOnceTest` bounds those calls: none if no unit is near its budget, a tenth of the pairs by default, and fewer than the pairs even with tasks of 16 rows.

Most buckets of a lazy join [have since lost their dry run](runs/the-whole-night.md#three-small-gains).
