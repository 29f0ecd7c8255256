# An interrupted shared join kept a job's lease

**How it showed.** A shared join was interrupted while its jobs began their commits. One that began after the interrupt kept its lease and its staging directory until the process ended.
It was noted as a lead during earlier fixes, and then reproduced.

**Cause.** An interrupt ends the wait for those calls, since they may hang, and only the commits that had begun by then were closed.

**Fix.** In `SharedWrite`, a call that finds the attempt ended closes its own commit.

**Test.** `InterruptedSharedWriteTest`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
