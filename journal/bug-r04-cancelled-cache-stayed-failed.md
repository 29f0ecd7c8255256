# R4: one cancelled query made a cached join fail for good

**How it showed.** The query that filled the cache of a skewed join was cancelled. Every later query that used that cache failed with the old cancellation, on Spark 4.

**Cause.** Our operator runs jobs when it is asked for its RDD, and Spark 4 remembers what that call has thrown. Spark plans a cache anew after such a failure only if its plan is adaptive, and a plan without an exchange is not.

**Fix.** The next query that uses such a cache plans it anew (`ReplanFailedCaches`).
Only [that one cache](bug-new-replanned-cache-left-its-readers.md) is replaced.

At first the operator returned an RDD even after a failure, which threw it when it was asked for its partitions. That did not help under an exchange or `coalesce`, as we found by reading.
And it [let an overwrite delete a table](bug-new-overwrite-behind-a-lazy-checkpoint.md) before the failure showed.

**Still open.** The DataFrame whose own `collect` was cancelled keeps its plan, so a second `collect` throws the old failure. Any DataFrame that is derived from it afterwards works. One that was planned over a cache before that failed does not.
Spark's own join does the same under adaptive execution, but not without it. To avoid that, every join would have to run while its plan is prepared, which Spark also does for plans that it never runs.
To keep only a cancellation back in the RDD would let a lazy checkpoint return as if the join had run, and so bring back the deleted table. Every operator above ours remembers the failure too, in a private field.
`CancellationTest.aCancelledDataFrameWithAShuffleAboveTheJoinCanBeCollected` is an expected failure.

**Test.** `CancellationTest.aCacheIsFilledAlthoughTheFirstQueryToTryWasCancelled` and `soIsOneWithSparksOperatorsAboveTheJoin`.
An independent test found the same in the step that fills a cache beside our join: `soIsOneWhoseQueryFailedWhileItFilledAnotherBesideTheJoin`.

**Cost.** A cache over the cache of a join that has once failed runs its own joins when it is first planned, and not when it is first read.

**Found by** the review of 0.2.0.
