# One result for all uses of an operator

**Decision.** An operator that depends on the order of its rows, and that a query with a join has twice, is computed once. A shuffle stores its result, with the columns and rows that any use needs.

## The problem

The optimizer prunes and filters each use by itself, so Spark computes them apart. [Ordered fetches](ordered-fetches.md) and [Spark's own joins](bug-new-two-uses-pick-other-rows.md) gave both the same order, unless one spilled, a round-robin shuffle lay below, the source had no order, or the shuffle was Celeborn's.
Over a source without an order, 23 of the first 28 cases of `ComputedOnceTest` failed.

## Options

Only the last was built. The other verdicts are reasoned, and not measured.

| option | verdict |
| --- | --- |
| A common table that Spark does not inline | Our tags do not pass through it, and its round-robin shuffle loses a window's order. |
| An anonymous cache | It hides the tables from the checks of a write, evicts the user's caches, and has no checksum of a rerun. |
| The same plan in each use, and Spark's reuse of exchanges | A subquery has its own adaptive plan, which may choose another join. Reuse can also be turned off. |
| That, and all uses read the shuffle of the first to run | Chosen. Reuse saves work, but the result does not depend on it. |

`MarkUses` puts a barrier over each use before the optimizer. `ComputeOnce` then sees what has come to rest on each barrier, pushes the union of it below, and runs the optimizer again.
The shuffle is read by map task, so partitions and their order stay as they were.

## What failed

- We took that for enough to keep a window's order. But Spark 4.3 no longer knew that the rows were sorted, and a later `collect_list` gave 2, 3, 1 for one group. A window's uses now get a sort, which Spark drops where no order matters.
- `INTERSECT` is no join before the optimizer, and kept 1 row of 30.
- The fuzzer found a division by zero that Spark does not make. We blamed the null tests that Spark puts first in a filter on the barrier, and now drop them, but the error stayed.
  `RestateFilters` had hidden the quotient in `greatest(x, x)` while the barrier held the filter up. It now waits for the second run.
- An independent test read one folder before and after an append, and got 0 new rows of 25. Spark's listings are equal if their folders are. Two uses must now read the very same table objects.

## What is left

One result computes every needed column for every needed row. A division that one use guards, and the other does not read, would then fail. So uses with different filters stay apart unless all their functions are known never to fail.
We first kept a list of those that do fail, and an independent test found 11 that it lacked.
Two spellings with different columns are two operators. Both kinds keep the older measures, which we therefore could not delete. Ordered fetches also make a lost shuffle come out the same.

It also reads every needed column of every needed file, and fails if a file has another type in a column that only the other use wants.
We tried leaving uses apart if both their filters and their columns differ. That query then ran, but 8 of the 9 cases of `whereverTheUsesAre` lost rows, so we took it back.
Leaving them apart only if the footers disagree was not built. It would read all footers while planning, and trade this explicit error for lost rows on any table with a widened column.

A stored result does not survive its executor, so `NOT_REPEATABLE` after a loss (K43) stays as it was.
