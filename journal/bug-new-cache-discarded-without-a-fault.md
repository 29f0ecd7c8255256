# A join discarded what had been read of a cache, so generated ids changed

**How it showed.** An independent test of [the fix for caches](bug-new-mixed-cache-or-broadcast.md) cached a DataFrame with generated ids over another cached one, read its first rows, and joined it. None of the ids that
had been seen were in the result. No release had this bug.

**Cause.** What the cached partitions had seen was noted from the shuffles under them, and later compared with the shuffles and the caches. So any missing partition made all the others look stale.

**Fix.** `WatchedCaches` notes the ages of the lower caches too.

**Test.** `ComputedTwiceTest.aJoinKeepsWhatWasReadOfACacheOverAnother`.

**Cost.** None.
