# K72: a fast worker read most of a join that feeds Spark's operators

**Found by** the review of 0.2. [An earlier entry](bug-r10-no-budgets-under-sparks-operators.md) lists three remedies, of which none was built.

**Cause.** Those tasks belong to a stage of Spark's, which gives the next task to whichever worker is free.

**Fix.** `EvenlyReadRdd` declines attempts, as our own stages do. There were two objections to that.

- Nothing can end a stall of such a stage. So `ReaderPlacement` lets none arise. A worker at 1.7 times the average declines only while another with room is running a task of the same stage, and for 2 s after that. A speculative attempt is never declined.
- A user's function may have seen rows before the decline. So only those stages are placed whose tasks each have one partition of the join as their only input.

Five executors shared four busy cores, and Spark wrote 16 million joined rows as ORC. The runs were not alternated.

| | before | after |
| --- | --- | --- |
| without faults | 5.6, 5.1 and 4.5 s | 5.8, 4.8 and 5.2 s |
| four executors run 15% of the time | ratios of 3.15 and 2.92, in 17 and 16 s | 1.65 and 1.67, in 26 and 28 s |

**Cost.** A fast worker now waits for a slow majority. A task's attempt number can be above 0 although nothing has failed.

**Tests.** `aFastExecutorEmitsOnlyItsPartOfALazyJoin`, in `SharedClusterTest` and with speculation in `StragglersTest`, and `ReaderPlacementTest`.

**What is left.** Spark alone still places a stage that unites the join with other rows, coalesces or zips its partitions, or writes to a remote shuffle service (`SharedClusterTest.andOfAUnionThatHasOne`).
Speculative attempts can add to a full worker, and a replaced executor begins without its predecessor's load.
In the expected failure of `ReaderPlacementTest`, one executor of six takes 8 of 30 tasks and then five copies, which is 2.6 times the average. Declining copies was not tried: a copy is also how a hung task ends, and nothing else could end that stall.
