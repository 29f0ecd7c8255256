# An overwrite behind a lazy checkpoint or `df.rdd` destroyed the table

**How it showed.** An independent test of the clients joined a table with a few keys, called `localCheckpoint(False)`, and overwrote the table with the result, with default settings and no fault. Stock Spark succeeds. With the jar the write
failed, and no files were left. `checkpoint(False)` and `df.rdd` did the same.

The same test had a join with a bad value behind such a checkpoint. Spark fails at the checkpoint. We failed only in the overwrite that followed, after the deletion, if a cache stood in between, or if it was Spark 3.5's `saveAsTable`, or if planned writes were off.

The test also lost a table whose own rows came from a cache that was not yet filled, in a union with our join, behind the same calls.

**Cause.** Both earlier fixes ([the new plan](bug-new-adaptive-plan-took-the-write.md), [the waiting error](bug-new-overwrite-from-an-unfilled-cache.md)) started from the overwrite. But these calls hand out an RDD, and the overwrite is another query.
In the first, adaptive execution replaced our join by a broadcast or dropped it, and so left the table's scan to whoever read the RDD. In the second, [the join's failure waited](bug-r04-cancelled-cache-stayed-failed.md) for that reader.
In the third, the plan had no exchange and so was not adaptive, and nothing filled the cache.

**Fix.** Whenever a plan hands out its RDD, we have done what Spark has by then, whoever asks.

- `KeepWriteSafe` refuses any new plan that would leave an input of our join to the last stage.
- A join that fails throws at once. The RDD that kept its failure back is gone.
- `FillLateCaches` fills the caches beside our join, and those of it. At first it left out the latter, and an independent test lost a table to a bad cast above the join.

The first attempt did that only when the thread's stack showed `df.rdd` or a checkpoint, so that other queries could keep Spark's broadcast. The test broke it by calling `collect` first, which makes the same plan final.

**Test.** In `WriteTest`, `aLazyCheckpointOrAnRddMayOverwriteItsOwnInput`, `soMayOneThatReadsItThroughAnUnfilledCache`, `aCacheThatFailsAboveTheJoinKeepsTheOldResultBehindALazyCheckpoint` and `itFailsAsSoonAsItsRddIsAskedFor`.

**Cost.** A join that was ours in the first plan mostly stays so where Spark would have broadcast a side or dropped the join, and the query's other joins then keep their plans too. The time was not measured.
A plan without an exchange that reads a cache of our join, or one beside it, has one more node and one more job, and fills the whole cache even under a limit, as Spark's does. On Spark 4, a DataFrame whose own `collect` was cancelled stays failed, as it does with Spark's join under adaptive execution.
