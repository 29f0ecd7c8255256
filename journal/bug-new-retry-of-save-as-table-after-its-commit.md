# The retry of a `saveAsTable` that died after its commit did not define the table

**Found by** an independent test that killed drivers at each call to the metastore. The first case came with the fix of D4.

**How it showed.** A job that begins with `CREATE TABLE IF NOT EXISTS` made the old table anew in its retry. The write was skipped, and the table had the old columns and no rows.
The first `saveAsTable` of a managed table failed in every retry with `LOCATION_ALREADY_EXISTS`.

**Cause.** After a skipped write, any table of that name was taken for the finished one, and the evidence against that, `evenjoin_old_NAME`, was dropped first. Without an old table the statement was Spark's, which refuses a folder that has files.

**Fix.** `evenjoin_old_NAME` stays until the new table exists, and while it does, a table of that name is replaced. Under a run id, a new table's folder is checked only if the write is not skipped.

**Test.** `ReplaceTableTest.theRetryOfARunThatDiedAfterItsCommitDefinesTheTable`.

**Cost.** A folder that has other files is refused after the query, not before it.
