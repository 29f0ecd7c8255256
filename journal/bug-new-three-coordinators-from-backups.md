# After three coordinators were restored from backups, a new file was read with a forgotten file's bytes

**How it showed.** An independent test of cluster operations restored all three coordinators, and put a file while the two workers with newer blocks were down. Once those had started, three of eight reads of the new file gave the rows of a file that the backups did not have.

**Cause.** The restored name nodes gave out the same block ids and stamps again, so the forgotten replicas passed for copies of the new block. [The fix for one coordinator](bug-new-old-disk-noticed-too-late.md) had left three to HDFS, which has this hole.

**Fix.** `StandbyNameNode` skips a random number of block ids whenever it becomes active. It logs the skip: a name node that had skipped further than its successor could not read that one's blocks from the journal.

**Test.** `NameNodeCrashTest.aStoreFromABackupGivesNoBlockIdAgain`.

**Cost.** One more entry in the journal for each failover. Unlike one coordinator, three do not keep the forgotten blocks: they belong to no file, and HDFS deletes them unless it meets them in the safe mode of its start. So restoring all three gives up what was written since the backups.
