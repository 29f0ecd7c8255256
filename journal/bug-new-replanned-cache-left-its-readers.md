# After a failed query, a cache and one made from it held different generated ids

**How it showed.** A cached join with generated ids failed once, on a passing error. Afterwards a cache that had been made from it agreed with it on none of 500 ids. No release had this bug.

**Cause.** [The fix of R4](bug-r04-cancelled-cache-stayed-failed.md) called Spark's `recacheByPlan`, which removes a cache and all that were made from it, and plans the newest first. So that one computed the join for itself.

**Fix.** Only the failed cache is replaced. Each that reads it is planned anew when it is next used, and then finds the new one. Spark has no public method for that, so `CachedPlans` calls a private one.
Where the failed cache's own plan is adaptive, Spark replans it, with the same bug, with or without our jar.

**Test.** `CancellationTest.aCacheThatWasMadeFromItStillReadsIt`.

**Cost.** One call by reflection, on Spark 4.

**Found by** an independent test of that fix.
