# On an object store, readers and reruns missed an unfinished overwrite

**Found by** an independent test of clients and connectors.

**How it showed.** After a kill among the deletions, a reader with the jar got 2,000 of 4,000 old rows. After one refused `_SUCCESS`, the rerun of an overwrite from its own checkpoint was applied twice.

**Cause.** A reader heeded a record only if it had listed a new file of that job. A job that failed after its last deletion removed its record.

**Fix.** A reader also heeds an overwrite of its folders whose new files have all arrived. The record stays once old files are gone.

**Test.** `ObjectStoreWriteTest.aReaderOfOnlyTheOldPartitionsDoesNotGetAPartOfThem` and `CommitterCommitTest.anOverwriteThatFailsAfterItsLastDeletionKeepsItsRecord`.

**Cost.** A read of some partitions on an object store also lists the folders above them.
