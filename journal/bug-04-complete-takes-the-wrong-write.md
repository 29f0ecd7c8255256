# The choice `complete` took another partition's write

**Found by** an independent test of the clients.

**How it showed.** A restarted stream lost a whole micro-batch.

**Cause.** It meant the first unclaimed entry, though a stream does not repeat its earlier writes.

**Fix.** It means the interrupted entry, or else one in the partitions that the rows go to, and none that the try has passed.

**Test.** `RetriedJobTest.completeDoesNotTakeAnotherPartitionsWriteForThisOne`.

**Cost.** Such a statement computes its rows before it is skipped.
