# K51 and K48: fetches from a silent executor waited for Spark's time-outs

**Found by** the checks of [silent workers](silent-workers.md) and of [large jobs](check-large-jobs.md).

**How it showed.** Without the plugin, a frozen executor held a query for up to nine minutes if it had blocks of any shuffle but the running join's own. A task could also fetch a broadcast from it, although the driver has every piece.

**Cause.** `SilentWorkers` knows only its join's shuffles, and runs only in that join's loop. Spark does not end a fetch when it removes the executor.

**Fix.** `BlockedFetches`, under [the watch of the query](query-watch.md), forgets that executor's copies of broadcasts and the blocks that are safe to compute again. It then restarts the attempts that move no row.
With the plugin, Spark's cleaner no longer waits for executors, so `spark.stop()` does not either. Without the plugin that cannot be changed, since Spark reads the setting before any session exists.

**Tests.** `HungWorkersTest.aQueryGoesOnWithoutTheShuffleBlocksOfAFrozenExecutor` and `aBroadcastIsLeftWithTheDriverAloneIfItsOtherHolderIsSilent`.

**Cost.** A pause of over 20 s repeats that executor's map tasks, and the attempts that had moved no row for as long. The wait doubles each time.
