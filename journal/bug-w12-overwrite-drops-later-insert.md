# W12: an overwrite dropped a partition that was inserted after its commit

**How it showed.** An `INSERT` of a new day succeeded while an overwrite deleted its old files, and the overwrite then dropped that day from the catalog. `IF NOT EXISTS` replaced a partition that had been inserted since planning.

**Cause.** The overwrite dropped every partition that it had not written itself, from a list made after the commit. `IF NOT EXISTS` was checked only at planning.

**Fix.** An overwrite drops only partitions that have no files. It looks again afterwards, and lists anew any that got files meanwhile. That also keeps a day that the overwrite emptied and the insert filled again, which a list made before the commit would not. `IF NOT EXISTS` is checked again once the moves are recorded, and fails with `OUTPUT_EXISTS`.

**Test.** `InterruptedOverwriteTest.aSlowOverwriteKeepsAPartitionThatWasWrittenAfterItsCommit` and `aPartitionThatAppearsAfterPlanningIsNotReplacedUnderIfNotExists`.

**Cost.** Two listings for each partition that is dropped.

**Found by** the review of 0.2.0.
