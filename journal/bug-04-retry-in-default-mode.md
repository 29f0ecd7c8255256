# The retry of a write in Spark's default mode failed

**Found by** an independent test of retries.

**How it showed.** It got `PATH_ALREADY_EXISTS` without a join, and `AMBIGUOUS_RERUN` if its run had since overwritten the folder.

**Cause.** Planning looked for the id in the manifest before the record was asked. Those folders have no manifest, or a later one.

**Fix.** Under a run id, planning ignores what the folder holds.

**Test.** `RetriedJobTest.aWriteInTheDefaultModeIsSkippedAfterItsRunHasReplacedIt`.

**Cost.** None.
