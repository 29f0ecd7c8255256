# T15: two changes of an input went unnoticed

**How it showed.** An HDFS file was truncated, filled again to its old length and given its old time. Or a folder was swapped and swapped back under a
reader other than Parquet's.

**Cause.** An HDFS file's version was its id, length and time. Other readers had only the check before the commit.

**Fix.** The version now has the id and generation stamp of the file's last block, which every append and truncation changes. The readers of all
formats compare each file that they open: `VersionedScans` wraps the format once the scan is planned, when no rule asks for its class any more.
Hive's scan has no format to wrap. It lists its folders itself and opens one file in each task, so `CompareVersionsExec` compares after both steps.
The second version of Spark's file sources builds its readers where no extension can reach them, so under our write such a table is read by the first.

**Test.** `FileVersionsTest.soIsOneThatWasRefilledToItsOldLengthAndTime`, `ChangedInputWriteTest.aFileThatIsSwappedAndSwappedBackFailsTheWrite` and
`soDoesOneUnderAnyOtherReader`, and `.ci/hive-check.py`.

**Cost.** The name node's answers now hold block locations. The digest of an HDFS input has changed, so a repeat of a job that 0.2 committed gives
`OUTPUT_EXISTS`. Hive's folders are listed once more, and `spark.sql.sources.useV1SourceList` has no effect on the inputs of our write.

**Found by** the review of 0.2.0.
