# A broadcast inside a cache could mix two computations

**How it showed.** On Spark 3.5, a side was a cache that had not been filled. Its query had a broadcast over a shuffle by a random salt. One executor was killed while Spark collected that broadcast,
and our write lost 731 of 20,000 rows and doubled 730.

**Cause.** [The check of broadcasts](bug-new-mixed-cache-or-broadcast.md) did not look into a cache's query, and a broadcast is no part of the lineage by which we watch the cache itself.

**Fix.** `StaleBroadcasts` looks there when we begin to fill the cache. If such a shuffle loses an output while the cache's broadcasts are made, the query fails with `NOT_REPEATABLE`. So does every later join over that cache,
until it is unpersisted and cached again. A loss after that moment does no harm, and does not count.

**Test.** `LostShuffleTest.noJoinReadsACacheWhoseBroadcastMayBeAMixture`.

**Cost.** That error.

**Still open.** The job fails where it could start over, as `LostShuffleTest.aWriteSurvivesALossUnderABroadcastInACache` shows. A cache keeps its plan, and the plan its broadcast. So the cache would have to be replaced, in Spark's
list and in a query that has begun. We have not tried that.

**Found by** an independent test.
