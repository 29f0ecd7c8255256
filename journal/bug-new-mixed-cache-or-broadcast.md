# A cache or a broadcast under a side could still mix two computations

**How it showed.** As in [Q1](bug-q01-mixed-copy.md), a side had a shuffle by a random salt, but a cache or a broadcast of Spark's read that shuffle. After a loss, a committed result lacked some rows and had others twice.
While fixing Q1, we found it by reading. An independent test of the core showed it on real executors: one was killed, and five writes of six over a cached side lost up to 7% of their rows.

**Cause.** Some partitions of the cache, or some of the tasks that collected the broadcast, had read the old salts and others the new. `StaleShuffles` looked only at shuffles.

**Fix.** `WatchedCaches` fills a cache that may differ by a job of its own, and so knows the age of its partitions. If a shuffle under it has run again since the oldest, it discards all of them.
The shuffles above then count as stale, like those above any other stage. What a cache holds when we first see it is taken for the user's table.

A broadcast has no ages, and cannot be discarded. So before it joins, our operator waits for each broadcast and subquery over a shuffle that may differ, and is planned anew if that shuffle has ever lost an output
(`StaleBroadcasts`). If the rest of the query shares rows with the join, a new plan would be a second computation, so the query fails with `NOT_REPEATABLE`.

**Test.** `LostShuffleTest.andOneOfACacheUnderTheSide`, `andOneOfABroadcastUnderTheSide` and `aLazyJoinReadsOneComputationOfABroadcast`.

**Cost.** After a loss, all of such a cache may be computed again, so random values in its surviving partitions change too. A write is planned anew at most three times.
A join that feeds Spark's operators then runs without adaptive execution. A loss counts even if it came after the broadcast was complete.
