# More jobs completed a lazy checkpoint during a loss

**How it showed.** A lazy checkpoint had a shuffle by a random salt. An output was lost while it was filled, and our join over it then lost and doubled rows. The job that filled it was

1. our own, for a `MEMORY_ONLY` cache beside the join;
2. the sampling for a sort or a range inside a cache. One killed executor cost our write 2,166 rows of 20,000;
3. a broadcast outside the join.

**Cause.** Most jobs complete the lazy checkpoints under them, and so cut the lineage in which we would have seen the loss. [We checked for that](bug-new-rdd-read-by-a-cache-or-a-range.md) only under particular operators.
On Spark 4, our look at a cache's RDDs was also noted on other copies of its leaves than those that run.

**Fix.** (1) `FillLateCacheExec` uses a job that completes no checkpoint, so the loss is mended. (2, 3) `StaleBroadcasts` asks of each RDD under a side or a cache whether a checkpoint was completed and an output lost since the query began, whoever ran the job.
The lineage is gone then, so the error is `NOT_REPEATABLE`.

**Test.** `LostShuffleTest.fillingACacheBesideTheJoinCompletesNoLazyCheckpoint`, `noJoinReadsACacheWhoseRangeHasFilledALazyCheckpointDuringALoss` and `noJoinReadsALazyCheckpointThatABroadcastBesideItHasFilledDuringALoss`.

**Cost.** The needless error for a loss that came after the checkpoint was complete now arises in these forms too. An eager checkpoint avoids it.

**Found by** reading the code (1, 3), and an independent test (2).
