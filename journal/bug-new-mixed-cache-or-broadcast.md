# A cache or a broadcast under a side could still mix two computations

**How it showed.** As in [Q1](bug-q01-mixed-copy.md), a side had a shuffle by a random salt, but a cache or a broadcast of Spark's read that shuffle. After a loss, a committed result lacked some rows and had others twice.

**Cause.** Some partitions of the cache, or some of the tasks that collected the broadcast, had read the old salts and others the new. `StaleShuffles` looked only at shuffles.

**Fix.** `WatchedCaches` fills a cache that may differ by a job of its own, and so knows the age of its partitions. If a shuffle under it has run again since the oldest, it discards all of them.
The shuffles above then count as stale, like those above any other stage. What a cache holds when we first see it is taken for the user's table.

A broadcast has no ages, and cannot be discarded. So before it joins, our write waits for each broadcast and subquery over a shuffle that may differ, and is planned anew if that shuffle has ever lost an output
(`StaleBroadcasts`).

**Still open.** A join that feeds Spark's operators cannot be planned anew, and failing it for the mere chance of a difference would be worse than Spark. It reads the broadcast as Spark's own join would.
So does a statement that `evenjoin batch` plans as a join. Spark 4.3 guards such a broadcast with checksums of its own; 3.5 and 4.1 do not.

**Test.** `LostShuffleTest.andOneOfACacheUnderTheSide` and `andOneOfABroadcastUnderTheSide`. `aLazyJoinReadsOneComputationOfABroadcast` shows what is open.

**Cost.** After a loss, all of such a cache may be computed again, so random values in its surviving partitions change too. A write is planned anew at most three times.
