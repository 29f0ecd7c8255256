# A failed look passed for an empty folder

**Found by** a reading of the code.

**How it showed.** A reader whose look for commits was throttled went on unchecked. A coordinator whose replica could not be read reported it as empty, and as having promised nothing.

**Cause.** `WholeListing` caught every exception, and `Files.exists` is false after any error.

**Fix.** The reader passes over only a denial or a file system that cannot list. A replica is absent only if the disk says so.

**Test.** `WholeListingTest.aLookThatFailsDoesNotHideAnInterruptedCommit` and `MetadataStoreTest.aReplicaThatCannotBeReadIsNeitherEmptyNorWithoutAPromise`.

**Cost.** Such a read fails, where it was most often right.

A batch made the same mistake when it looked for a table's partitions, and then read the table as empty. `NewTableTest` shows it.

## The search for files that are set aside

A later reading found the same mistake in `MissingFiles.find`, `MissingFileSearch.list` and `RestoreTables`. If the look at a dead overwrite's folder failed, a reader got the table without the partition that was set aside. If the look at `_catalog_pending` failed, it got only the partitions that the catalog knew.

They now pass over only a path that is gone, unusable or denied (`StorageFailure.isFault`). A command such as `DROP TABLE` still goes on if the table's file system is down. So does the read of a table whose partitions all lie elsewhere, which an independent test found failing.
The tests are `InterruptedOverwriteTest.aReaderFailsIfItCannotLookAtWhatIsSetAside` and the two after it.

A reader who may not look into a job's folder still cannot tell. Nor can this search if Java's listing of a local folder fails, which gives no reason.
