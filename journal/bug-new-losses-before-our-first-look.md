# We looked at an RDD's shuffles only after Spark's own stages had read it

**How it showed.** In three ways, on real executors, of which one was killed.

1. A side was grouped or cached over a persisted RDD, a lazy checkpoint or a filled `MEMORY_ONLY` cache, with a random salt under it. Our write lost up to 4,194 of 20,000 rows.
2. A broadcast under a side read such an RDD. Our write lost about 1,450 rows, and doubled as many.
3. The executor was lost during an earlier query. The next query met no fault, and the two uses of one side had different generated ids. [The fix for late attempts](bug-new-late-duplicate-hides-a-mixture.md) had caused this.

**Cause.** Our first look came when the join began, after adaptive execution had run the stages under it. So we took a cache that this very query had mixed for the user's table (1), and an old loss for a new one,
and computed a shuffle again that Spark's other operators had read (3). The check of broadcasts knew only the shuffles in the plan (2).

**Fix.** `RddLeaves` looks at each RDD's caches and losses before the query is planned. A broadcast over an RDD is in doubt if a shuffle of that has lost an output since, and the join is then planned anew.
A shuffle that adaptive execution has made in a job of its own has had no late attempt. Filling a cache no longer completes a lazy checkpoint under it.

**Test.** `LostShuffleTest.evenIfSparkReadsThatCacheFirst`, `andOneOfAnRddUnderABroadcast`, `noJoinReadsALazyCheckpointThatABroadcastHasFilledDuringALoss` and `aLossInAnEarlierQueryDoesNotSplitASideThatIsUsedTwice`.

**Cost.** Planning walks the lineage of each RDD, and after a loss may discard its caches. Spark completes a lazy checkpoint when it collects a broadcast over it. After a loss during that, no join can read the checkpoint:
it fails with `NOT_REPEATABLE` until the checkpoint is made again, since the lineage is gone.

**Found by** an independent test.
