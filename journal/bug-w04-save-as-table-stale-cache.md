# W4: after `saveAsTable`, cached queries gave the old rows

**How it showed.** A cached read of the table's folder and a cached query of the table kept the old rows, and a cached table could not be read.

**Cause.** The write refreshed the caches of the spare table's folder, which was then moved.

**Fix.** `ReplaceTable` ends by refreshing whatever is cached of the final location, with Spark's `recacheByPath`.

**Test.** `AsInSparkWriteTest.saveAsTableRefreshesWhatWasCached`.

**Cost.** None.

**Found by** the review of 0.2.0.
