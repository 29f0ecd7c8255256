# An overwrite from a cache that was not yet filled destroyed the table

**How it showed.** An independent test of [an earlier fix](bug-new-adaptive-plan-took-the-write.md) overwrote a table with a cached union of its own rows, one branch of which had our join. Stock Spark succeeds. With the jar the write failed, and no files were left.
The same test lost a table when a join with a bad value and an empty side was behind a lazy checkpoint.

**Cause.** Adaptive execution fills caches before an overwrite deletes anything, but Spark uses it only for a plan that has an exchange, and our join has none. And behind a checkpoint,
[Spark's second run](bug-q14-fails-where-spark-finishes.md) did not know of the overwrite, and stayed a mere scan. Nor did the overwrite know of a join that had already failed, and whose error waits for the first reader.

**Fix.** `JoinBeforeOverwriteExec` fills the caches first. Beside an empty side the second run always ends in a shuffle, which runs at once.
An overwrite looked for such a waiting error under the RDDs that it scans, until [errors no longer waited](bug-new-overwrite-behind-a-lazy-checkpoint.md).

**Test.** In `WriteTest`, `aCacheThatIsNotYetFilledIsReadBeforeItsInputIsDeleted` and `aJoinThatFailsBehindALazyCheckpointKeepsTheOldResult`.

**Cost.** One more job for each such cache, and one more shuffle in that second run.
