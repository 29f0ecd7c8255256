# A cache that we did not watch could mix two computations

**How it showed.** A side was shuffled by a random salt, and then kept by `persist(MEMORY_ONLY)`, a lazy `localCheckpoint` or an RDD's `cache()`. One executor was killed, and our write lost about 1,400 of 20,000 rows and doubled as many.

**Cause.** The search for stale shuffles stopped at every cache, and [only a DataFrame's cache that uses the disk](bug-new-mixed-cache-or-broadcast.md) was watched. The lost partitions got new salts, and the others kept the old.

**Fix.** `UnwatchedCaches` looks at every other cache under a side, unless its query is known to repeat its rows. If a shuffle under it has lost an output, and has run again or would have to, all its partitions are discarded,
and what has read them is stale. A cache that is complete when we first see it is still taken for the user's table.

**Test.** `LostShuffleTest.evenOfACacheThatWeCannotFill`, and `aCacheThatRepeatsKeepsThePartitionsThatWereNotLost`.

**Cost.** None without a loss. After one, all of such a cache is computed again. We cannot tell whether an RDD repeats its rows, so that holds for any persisted RDD over a shuffle.

**Found by** an independent test.
