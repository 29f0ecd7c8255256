# A window under a further window was computed twice

**Found by** an independent test of the last fixes. Version 0.3 and stock Spark lose those rows too.

**How it showed.** A query joined two uses of a `row_number` with ties, ordered by a cast. Only one use read a `lag` above it.
The join gave 152 of 1,000 rows. It gave all of them without the cast, or if both uses or neither read the `lag`.

**Cause.** The join infers `isnotnull(id)` for both sides. It stops above the `lag` in one use, and reaches the lower window in the other.
[`ComputeOnce`](computed-once.md) left all uses apart that had different filters and a function that might fail, lest one result fail on a value that no use needs. But the use without the filter computes that cast for every row anyway.

**Fix.** If one use of a window needs the rows of all others, the functions that it calls no longer count, and the result has that use's filter.
So a window that is ordered by a cast is now also shared between a use of all rows and one of `n = 1`.

| option | why not |
| --- | --- |
| Ignore tests for null when comparing the filters. | A use that alone reads a division may have `k IS NOT NULL` as its guard. |
| Keep the mark of an unread window. | That [reordered rows](bug-04-computed-once-reorders-rows.md). |
| Do the same for an aggregate or a limit. | Spark's generated code computes their columns only when they are read, which may be after a join has dropped the row. A window stores all that its use reads. |

**Test.** `ComputedOnceTest.aCastThatOneUseComputesForAllRowsKeepsNoWindowsApart`. Two cases of `theRowsAreSparks` have a division that must not fail.

**What is left.** Uses whose filters only overlap stay apart, as `norOneThatTheyComputeForDifferentRows` shows.

An independent test of the fix found that it judges a use only by its own filters. Spark may also prune partitions by a join above the window, and a shared result reads them all. A cast of `n/a` in such a partition then fails, where Spark and 0.3 finish.
Uses with equal filters already failed so. To leave such windows apart would trade that explicit error for lost rows, so we kept the fix. `norDoesABadValueInAPartitionThatAJoinPrunes` shows it.

**Cost.** These queries now store the window's result in a shuffle, and a join above it prunes no partition, as without the cast. That was not timed.
