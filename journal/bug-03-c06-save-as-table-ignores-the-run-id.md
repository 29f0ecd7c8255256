# C6: `saveAsTable` ran again in a retry

**Found by** an independent test of retries.

**How it showed.** A job that filled a table from staging and truncated the staging table ended with no rows.

**Cause.** The run id was sought at a spare table with a random name.

**Fix.** The write goes to the table's own folder, whose record decides.

**Test.** `ReplaceTableTest.aRetryDoesNotSaveAgain`.

**Cost.** None.
