# A user who may only read a table failed on the record of an overwrite

**How it showed.** On HDFS, another user who finished the catalog's step of W14 got `Permission denied`. That user's queries would fail from the moment of a healthy overwrite's commit until it had told the catalog, and after a crash until a writer came.

**Cause.** `PendingCatalog.finish` took the removal of the record for a part of the step.

**Fix.** If the record cannot be removed, it stays, and the next statement repeats the step, which is harmless.

A reader whom the catalog itself forbids to add partitions still fails meanwhile. It would otherwise get only some of the rows.

**Test.** `WriteProtectionTest.aUserWhoMayOnlyReadTellsTheCatalogAndLeavesTheRecord`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
