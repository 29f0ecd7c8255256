# A job that went through a scratch folder was applied twice

**Found by** an independent test of retries.

**How it showed.** Two updates through one scratch folder, or an append and a compaction, were repeated by a retry.

**Cause.** The id lay inside the folder, and the job's own later overwrite removed it.

**Fix.** The id is now in [the record of a run](run-record.md), beside the folder. A write whose files a later entry of the run has replaced is skipped.

**Test.** `RetriedJobTest.updatesThroughOneScratchTableApplyOnce` and `aJobThatAppendsAndCompactsAddsItsRowsOnce`.

**Cost.** A write that must run again from such a scratch folder asks (`aWriteThatRunsAgainDoesNotReadTheLaterRowsOfAScratchTable`). A job that moves its result away by hand is still applied twice (`aJobThatMovesItsResultOverItsInputAppliesItOnce`, an expected failure).
