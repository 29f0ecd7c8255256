# A lease outlived its job if the name node was away

**Found by** an independent record of requests under faults.

**How it showed.** The coordinator was killed between an overwrite's two renames, and the write ended with `COMMIT_UNKNOWN`. For as long as that driver lived, every read and rerun waited 75 s, and failed with "Another job is stuck halfway".

**Cause.** The job closed its lease once, which failed without a name node. The file stayed open, and its holder's process was alive.

**Fix.** If closing fails, a thread deletes the file as soon as HDFS answers again.

**Test.** `HdfsCommitTest.aLeaseEndsAlthoughTheNameNodeCouldNotCloseIt`.
