# At a site with SQL settings, a batch's `join` lines had a time of their own

**How it showed.** With a time zone in `spark-defaults.conf`, `now()` in a `join` line was six seconds later than in the same batch's statement. In a
second run it would have been the time of that run. No release had this.

**Cause.** The fix of T10 gives such a line a new session. That has the application's settings, but not the time that the batch has set since.

**Fix.** `ResultSettings.forJoin` copies the time.

**Test.** `LauncherIT.atSuchASiteAllLinesOfABatchStillHaveOneTime`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
