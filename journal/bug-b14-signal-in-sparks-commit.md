# B14: a signal in Spark's commit gave "committed nothing", with rows visible

**How it showed.** SIGTERM during an append gave exit code 4 after some rows had arrived. An overwrite that failed on a row gave exit code 2, and the old rows were gone; that was reproduced too.

**Cause.** Spark's write ran as work that only reads, so it could be abandoned at any point. Spark deletes the old files before it writes the new.

**Fix.** [The one commit for every write](bug-b01-batches-delete-staged-files.md) finishes once it is under way, or reports `COMMIT_UNKNOWN`, and a second run completes it. Old files go only after the new ones are in place. A failure of the catalog or the checkpoint after a commit is `COMMIT_UNKNOWN` too.

**Test.** `WritesOfSparkTest.anAppendThatStoppedHalfwaySaysSoAndIsCompleted` and `anOverwriteThatFailsLeavesTheOldRows`.

**Cost.** An overwrite needs room for the old rows and the new at once.

**Found by** the review of 0.2.0.
