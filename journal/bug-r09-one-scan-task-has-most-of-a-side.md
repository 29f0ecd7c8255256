# R9: one scan task can have most of a side

**How it showed.** On a calm cluster, load ratios of 2.3 to 2.6: for a few thousand wide rows, for one long value that a dictionary repeats, and for a filter on a table in the order of time. One large page, one gzip file
and one large partition that Spark computes do the same. The results were exact. The review of 0.2 found it.

**Cause.** Scans are split by rows and stored bytes, with a least number of rows, and never again once the profile has seen what they hold.

**Fix.**

| what one task had | now |
| --- | --- |
| a few wide rows | The least size of a task is in rows or in bytes, whichever comes first. |
| a long value in a dictionary, or one large page | `PageSizes` decodes such a column chunk to find where its bytes are, and tasks may share a page. The driver does that for a small table, and otherwise the stage `measure`. |
| all that a filter keeps | The profile has counted each task's rows. One with over 1.5 times a core's share is cut again. |
| a large computed partition | Its copy has up to eight blocks, which different tasks route (`SideCopy`). |

The case of the filter keeps the bound only if the rows that a task scans and drops count as its load, as they now do. Counting only the tasks that keep rows, an independent test of the fix still saw 2.64.
An independent check found that count at fault: it had the dropped rows of some tasks and not of others. With all rows it was 1.12, and with only those that pass the filter 1.62.

The splits depend only on the files and on exact counts, so every evaluation of a query still gives a row the same position. The load now also has the rows that a filter removes from our Parquet scan, and the
rows that a task copies of a computed side. The report had left both out.

**Still open.** A gzip stream can only be read from its start, so some task must decompress all of it. Likewise one task must compute a partition of Spark's, such as one group of a window. If that is over twice the
average, no placement keeps the bound. Nor do we divide the partitions of other formats that Spark reads for us; `spark.sql.files.maxPartitionBytes` does. The report has the largest such task as `largestScan`, and the
warning names it if it broke the bound by itself.

**Test.** `UnevenLoadTest` has one for each row of the table, and `aWriteAndAQueryNumberTheRowsOfDividedScansAlike`. `aGzipFileIsScannedBySeveralTasks` is an expected failure.
`WorkerLoadsTest.aScanThatBreaksTheBoundByItselfIsNamed` has the warning.

**Cost.** Text in a dictionary, in a file whose footer lacks the size of its values, is now looked at before the profile: the dictionary page of each row group, and the whole chunk if that has a value of over 128 bytes.
DuckDB and Spark 3.5 write such files. From 256 MB of such pages on, that is one more stage. We did not time it. The manifest's report has one more field.
