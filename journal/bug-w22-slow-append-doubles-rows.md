# W22: on S3, a slow append doubled the rows of its rerun

**How it showed.** An append stalled in its commit. Its rerun dropped its record, its files then arrived, and the table ended with 16,957 rows for
10,000.

**Cause.** The rerun took the first run for dead, and did nothing to make it so.

**Fix.** The rerun names the earlier run in its own record, deletes that run's work folder, and then its files. After its own commit, which with the
magic committer aborts the other's uploads, it deletes them again, and only then the record (`CommitterAppend`). A run that finds itself named, or its
files gone, does not report success. If files of its own arrived late, it writes its record again.

**Test.** `ObjectStoreRaceTest.aSlowAppendAndItsRerunAddTheRowsOnceForEachSuccess`.

**Cost.** Two more requests in each append.

**Found by** the review of 0.2.0.
