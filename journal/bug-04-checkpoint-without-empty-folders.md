# A checkpoint that had lost its empty folders ran its appends again

**Found by** an independent test of the operator's tools.

**How it showed.** A backup kept only files. The rerun gave 200 rows for 100.

**Cause.** The id of the first run and the marks of finished lines are empty folders, and their absence meant a new batch.

**Fix.** A checkpoint that has begun lines and no first run is refused.

**Test.** `InterruptedLineTest.aCheckpointWithoutItsEmptyFoldersIsRefused`.

**Cost.** None.
