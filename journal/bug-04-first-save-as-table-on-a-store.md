# On an object store, the retry of a first `saveAsTable` always failed

**Found by** an independent test of clients.

**How it showed.** The driver was killed at its first upload. Its retry under the same run id failed with `LOCATION_ALREADY_EXISTS`.

**Cause.** Spark's check of a new table's folder refuses any entry, and on a store a job's work lies inside that folder.

**Fix.** The check is left out if the folder held only unfinished work of ours when the statement began.

**What is left.** If the first try died within its commit, the retry still fails.

**Test.** `ObjectStoreWriteTest.aRetryCreatesItsTableInAFolderThatHasOnlyUnfinishedWork`.
