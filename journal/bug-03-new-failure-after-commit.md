# One failed listing after an append doubled its rows

**Found by** an independent record of writers and readers under faults.

**How it showed.** One `readdir` failed just after the commit, and the statement succeeded with 80,000 rows for 40,000.

**Cause.** Java reports that failure unchecked. The steps after the first move caught only `IOException`, so the write counted as failed and was run again.

**Fix.** Any exception between the first move and the end of the commit gives `COMMIT_UNKNOWN`, and any in the clean-up is only logged.

**Test.** `PartitionContract.anUncheckedFailureAfterTheFirstMoveIsNotReportedAsAFailedWrite`.

**Cost.** None.
