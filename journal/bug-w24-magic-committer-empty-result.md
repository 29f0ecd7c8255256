# W24: with the magic committer, an empty partitioned result never committed

**How it showed.** Such a write ended with `COMMIT_UNKNOWN` each time. An overwrite also left the markers of the partitions that it had emptied.

**Cause.** The result has no file, so no task was committed, and the committer fails on a job without one. Only files were deleted.

**Fix.** The driver then commits its own task. An overwrite removes the folders that it has emptied.

**Test.** `ObjectStoreWriteTest.anEmptyPartitionedResultReplacesTheOldOne` and `ObjectStoreRaceTest.anOverwriteRemovesLogsAndEmptiedPartitions`.

**Cost.** A listing and a delete for each emptied folder.

**Found by** the review of 0.2.0.
