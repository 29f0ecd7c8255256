# K43 and K55: one loss failed joins that could have started over

**How it showed.** After one lost executor, a query failed with `NOT_REPEATABLE` in these cases:

1. A cache's query had a broadcast over a shuffle that may differ, or two shuffles whose outputs have no ages, or another engine's scan filled the cache. Every later join over it failed too.
2. An as-of join that was not written had to be planned anew, as it must beside another engine.
3. The loss came after a broadcast had completed a lazy checkpoint.

**Cause.** (1) A cache keeps its plan, and so its broadcasts and shuffles. (2) Only a join that Spark could run itself kept its query. (3) We looked at the checkpoint only before the query and at the join.

**Fix.** (1) `MixedCaches` replaces such a cache in Spark's list. Under adaptive execution the stage that was about to read it takes the successor. Any new plan, and any later query, takes it too.
(2) The as-of join keeps its query under a node that only its own strategy plans. (3) Each time that adaptive execution plans again, a checkpoint that is complete and has had no loss is settled.

**What is left.** A checkpoint that was completed during a loss has no lineage to compute it from, and a user's RDD has no query to plan anew.
Rows that Spark's operators have read [cannot be taken back](bug-r13-resource-profiles-and-reruns.md), so a side that then differs still fails a query that is not written.
An independent test without adaptive execution saw Spark 4.3 abort the broadcast itself, in 9 of 11 kills. The cache keeps that failure, as in stock Spark. By our reading, it is marked only if its build returns. No fix for that has been tried.

**Test.** In `LostShuffleTest`: `noJoinReadsACacheWhoseBroadcastMayBeAMixture`, `aLazyJoinSurvivesALossUnderABroadcastInACache`, `aWriteSurvivesALossUnderASecondShuffleInACacheUnderTheOldFetchProtocol` and `aLossAfterALazyCheckpointWasFilledFailsNothing`.
The last two of `LostOffloadedShuffleTest` use a stand-in for the other engine. The tests that had demanded the error now demand the exact rows.

**Cost.** The cache is computed again, so its random values are drawn anew.

**Found by** independent tests of lost executors.
