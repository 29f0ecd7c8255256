# C6: `saveAsTable` ran again in a retry

**Found by** an independent test of retries.

**How it showed.** A job that filled a table from staging and truncated the staging table ended with no rows.

**Cause.** The run id was sought at a spare table with a random name.

**Fix.** The write goes to the table's own folder, whose record decides. An independent test of this fix showed that a skipped retry still moved the table back from a later load's folder. That looks like a crash before the drop, so it now asks.

**Test.** `ReplaceTableTest.aRetryDoesNotSaveAgain` and `aRetryDoesNotMoveTheTableBackToItsFolder`.

**Cost.** None.
