# After a crash, the only coordinator took its own disk for an old one

**How it showed.** An independent test of the fix for [an old disk](bug-new-old-disk-noticed-too-late.md) killed a worker during a `put`, and the coordinator while the writer rebuilt its pipeline.
The cluster never took a write again. No release had this bug.

**Cause.** That fix called a block foreign if the store had never given its generation stamp. But the recovery of a pipeline or a lease gives replicas a stamp that is in no logged block yet.
A name node that starts does not count such a stamp as used, and a crash can keep it out of the log altogether.

**Fix.** `SoleNameNode` goes by a block's id, which no recovery changes. An id is on disk before a writer learns it: HDFS sees to that except when `addBlock` is repeated, so `SoleNameNode` syncs the file before it answers.
Reading the code then showed that a truncate in a snapshot copies the last block under a new id, and a test showed that a data node made that copy before the id was on disk. The heartbeat that orders it now waits for the log.
HDFS's own check at its start still goes by stamps, so each start moves the stamp past all that an earlier run can have given.

**Test.** `ClusterFolderIT.aStampThatACrashKeptOutOfTheLogDoesNotMakeTheDiskLookOld` and `SkippedBlockIdsTest`, and `NameNodeCrashTest.aTruncateInASnapshotMakesNoBlockBeforeItsIdIsOnDisk`. The repeated `addBlock` was found by reading and has no test.

**Cost.** With one coordinator, each new block takes one more entry in the edit log, and may wait for a second sync. An old disk is not noticed if all that it missed are appends to blocks that it knows; nor does HDFS notice that.
