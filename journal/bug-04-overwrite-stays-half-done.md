# An overwrite of partitions stayed half done after another program's write

**Found by** an independent test of [an earlier fix](bug-04-write-to-a-partitions-path-is-lost.md), which had caused it.

**How it showed.** Spark's own writer added a file to `day=2` when a dynamic overwrite had replaced `day=1`. The overwrite ended with `COMMIT_UNKNOWN`. If it had read its own table, no rerun could finish it, and `keep` applied its change twice.

**Cause.** It put back only the partition that had changed.

| option | verdict |
| --- | --- |
| Finish, and carry the late file into the new partition. | Not built. It is right for an append, but the file may be a compaction of the old rows, which would then stand beside the new ones. |
| Take back only the partitions that have no other file. | Not built. One append to all partitions would still leave it half done. |
| **Take all back, and carry others' files into the old partitions.** | Chosen. |

**Fix.** `ReplacedPartitions.takeBack` makes each swap's renames in reverse order, before the job fences itself, so other jobs still wait for it. The job then fails as one that has committed nothing.
It passes only through states that a swap has too. The carrying is part of `putBack`, so whoever cleans up after a crash does it as well.

**A mistake of the first fix.** It looked for its own new files only once, before the way back. An independent test compacted a partition after that look, and got its rows twice. It now looks again after each partition's first rename (`oldRowsDoNotReturnToAPartitionThatIsReplacedJustBeforeItIsTakenBack`).

**What is left.** If the other program has deleted one of the overwrite's new files, their rows may be in its own. Nothing is then taken back. Nor is it by a rerun that completes a dead job, whose partitions readers may have used for hours.

**Tests.** `NestedWritersTest.anOverwriteThatMeetsALateFileLeavesNoPartOfItself` and the two after it failed without the fix. `aCrashWhileAnOverwriteIsTakenBackLosesNoLateFile` kills the job before each change of the way back.

**Cost.** A reader without the jar can see new rows that then go away. A commit that meets no such file makes no further call.
