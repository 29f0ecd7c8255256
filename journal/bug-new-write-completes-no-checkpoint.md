# Our write completed no lazy checkpoint

**How it showed.** A DataFrame from `checkpoint(eager=False)` was joined and written. Its input was overwritten later, or by that very write, and the checkpoint then failed with `FILE_NOT_EXIST`. After Spark's own write it can be read.
It was first seen under a cache, but needs none. A lazy local checkpoint kept its lineage likewise. `collect`, `count` and Spark's writers over our join did complete both.

**Cause.** Spark completes the lazy checkpoints under an RDD at the end of a blocking call that runs a job. Our write submits all its jobs without blocking.

**Fix.** `CommittedJoin` completes those of the query's RDDs, also inside caches, between the join and the commit, while their inputs are still there.
If a shuffle under one has been lost by then, what may be a mixture is discarded first, since a complete checkpoint cannot be computed again. A loss during that job marks it, [as elsewhere](bug-new-rdd-read-by-a-cache-or-a-range.md).

**Test.** `WriteTest.ourWriteCompletesALazyCheckpoint` and `LostShuffleTest.norOneThatOurWriteCompletesAfterALoss`.

**Cost.** As after Spark's write: a reliable checkpoint is computed once more, the write fails if that fails, and a local checkpoint no longer survives a lost executor. One more private call, `RDD.doCheckpoint`.

**Found by** chance, once; a comparison with Spark's write showed the cause.
