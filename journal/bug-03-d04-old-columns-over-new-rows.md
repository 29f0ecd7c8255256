# D4: `saveAsTable` left the old columns over the new rows

**Found by** an independent record of writers and readers under faults.

**How it showed.** After a crash, 40,000 rows had a null in a column that the new result lacks.

**Cause.** The folder was swapped while the old definition stood.

**Fix.** The old table is renamed just before the commit, and comes back if the commit fails. After a crash the table is missing until the statement is run again, which is what remains of K26.

**Test.** `ReplaceTableTest.aCrashLeavesNoNewRowsUnderTheOldColumnsAndTheRerunSucceeds`. The script that found it kills the driver at the old table's drop, and no longer meets that call, so its pass proves little.

**Cost.** A few more calls to the catalog when a definition changes.
