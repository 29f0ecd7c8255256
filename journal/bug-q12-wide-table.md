# Q12: 4,000 columns exhausted a heap in which Spark finishes

**How it showed.** A table of 18,000 such rows failed with 1 GB and two cores.

**Cause.** A batch had room for 4,096 rows, however many columns they have.

**Fix.** A scanned batch has at most a million values. That depends on the columns alone, so a rerun gets the same batches.

**Test.** `SplitReaderTest.aBatchOfThousandsOfColumnsHasFewRows`.

**Cost.** Smaller batches beyond 256 columns.

**Found by** the review of 0.2.0.
