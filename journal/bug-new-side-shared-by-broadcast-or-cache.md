# A side that Spark shares through a broadcast or a cache was still computed twice

**How it showed.** Without any fault. A write looked up two columns in one small table of generated ids, and the two lookups disagreed in all 20,000 rows. On two executors,
a cached DataFrame of generated ids was joined with itself before it had been read, and all 18,997 rows had other ids on the left than on the right.

**Cause.** The fix of [Q17](bug-q17-side-computed-twice.md) shares a side through a shuffle. But Spark shares a small side through one broadcast, which the upper lookup got and our join did not.
And a cache counted as repeating its rows, although two executors may each compute a partition that is not yet cached.

**Fix.** A join stays Spark's if Spark would broadcast a side that is shared with another operator, whatever a hint or the mode says. A cache repeats its rows only if its query does.
Sharing a shuffle is not enough for a cache: adaptive execution fills it once for each use, and reuses no shuffle over it. So `FillCaches` fills such a cache by one job before any reader starts,
and `WatchedCaches` does so again after a loss. Stock Spark 4.3 has the race, and mixed 12,666 of the 18,997 rows in one run.
A cache that Spark may evict for good, as under `MEMORY_ONLY`, is filled first too. If it does not fit, Spark computes its partitions anew for each reader, with or without us.

**Test.** `ComputedTwiceTest.twoLookupsShareASmallSide`, `evenIfTheModeOrAHintAsksForOneOfThem` and `aCacheRepeatsOnlyIfItsQueryDoes`. `CachedSideTest` forces the race on two executors.

**Cost.** Such a broadcast join has Spark's load, and a write over nothing else has Spark's commit. A cached side that is used twice and may differ is shuffled once more, even if it is cached already.
While such a cache is filled, the other stages of a query with a join wait, even if the join stays Spark's.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
