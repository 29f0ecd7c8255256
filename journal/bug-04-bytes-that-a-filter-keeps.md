# A fast worker read most of the stored bytes that a filter keeps

**Found by** Spark's event log, [which had a ratio of 2.93](bug-03-h06-filter-and-the-event-log.md) in compressed bytes where the report had 1.50.

**Cause.** A filter kept one day of sixteen, and that task was cut into 16 pieces. A piece has few rows, so the cap took it for small, and let a fast worker have most of them.
But each read 4 to 8 MB, since it needs every column and whole pages. A task with 16 times the rows read only the filter's column, which is 0.9 MB.

**Fix.** Where a side was cut again, its tasks count within their stage by the bytes that they keep (`ScanTasks.byKeptBytes`). The cap for the whole job still counts all that they scan.
Other filters are left alone: one that keeps five rows would hold their worker back for nothing.

With six executors, of which five ran a tenth of the time, the ratios of stored bytes were 2.85, 2.83 and 2.90 before, and 1.61, 1.62 and 1.54 after. Each run took 16 to 19 s.
Without slow executors, one warm run took 4.4 s before and 4.1 s after.

**Test.** `FilteredScanTest`.

**What is left.** A streamed join cuts its own splits, and when we forced one it gave 1.79, 2.04 and 2.41. `FilteredScanTest` has that as an expected failure, in place of [an unsteady one](unsteady-tests.md#expected-failures-that-showed-by-luck). A join that reads its keys first also keeps the old costs; we did not measure it.
