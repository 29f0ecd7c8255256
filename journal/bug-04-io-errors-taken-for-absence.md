# A failed look passed for an empty folder

**Found by** a reading of the code.

**How it showed.** A reader whose look for commits was throttled went on unchecked. A coordinator whose replica could not be read reported it as empty, and as having promised nothing.

**Cause.** `WholeListing` caught every exception, and `Files.exists` is false after any error.

**Fix.** The reader passes over only a denial or a file system that cannot list. A replica is absent only if the disk says so.

**Test.** `WholeListingTest.aLookThatFailsDoesNotHideAnInterruptedCommit` and `MetadataStoreTest.aReplicaThatCannotBeReadIsNeitherEmptyNorWithoutAPromise`.

**Cost.** Such a read fails, where it was most often right.

A batch made the same mistake when it looked for a table's partitions, and then read the table as empty. `NewTableTest` shows it.
