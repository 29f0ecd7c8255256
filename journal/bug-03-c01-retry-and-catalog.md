# A retry left a partition out of the catalog

**Found by** an independent test of retries.

**How it showed.** "Drop the partition, insert it" on an external table ended with 0 rows for 1,000 after a retry.

**Cause.** The skip checked the files, which the drop had left, and did not repeat the step in the catalog.

**Fix.** A skipped write adds its partitions again, and refreshes caches and statistics. See [the record of a run](run-record.md).

**Test.** `RetriedJobTest.aJobThatFirstDropsItsRowsHasThemOnce`.

**Cost.** A retry also lists again an external partition that somebody else has dropped, if its files are still there.
