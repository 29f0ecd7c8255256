# The retry of an overwrite without rows left the old rows

**Found by** an independent test of recorded requests.

**How it showed.** The driver of an overwrite with no rows died before its first rename, and other jobs reloaded the other partitions. The retry succeeded, and its partition kept the old rows.

**Cause.** An entry counted as done if none of its files was missing, which always holds without files. Its witness lay in another partition, and was gone.

**Fix.** Such an entry takes its witness from the partition that it empties, and is done only if that is empty. If the partition holds only other files, the retry asks.

**Test.** `LocalCommitTest.theRetryOfAnOverwriteWithoutRowsEmptiesItsPartition`.
