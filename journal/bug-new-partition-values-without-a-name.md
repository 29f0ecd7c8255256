# Partition values that their text cannot tell apart were merged

**How it showed.** A write that was partitioned by a timestamp put both instants of the repeated hour of autumn into one folder. A Delta table got `x'EFBFBD00'` for
the partition value `x'FF00'`. Spark failed in both cases. An independent test of the jar found them.

**Cause.** A partition's value is kept as text: a local time, or bytes read as UTF-8. Spark's task fails if it meets two values with one text, because their file exists. Ours made two files.

**Fix.** At first our task failed as Spark's does, if it met both values. But the twin may be in another task, or in an earlier write that a dynamic overwrite then replaces. And without any twin, a reader still gets another value than was written.

So now each value is judged by itself: `PartitionText` fails the write if its text would be read back as another value. That holds for a constant too, for Iceberg's and Delta's partitions, and for the files that Spark's writer makes in a batch.
A Delta table with a binary partition column is left to Delta's writer.

An empty string and `__HIVE_DEFAULT_PARTITION__` are still stored as null, which is what they mean to Spark and Hive in a partition column.

**Test.** `PartitionedWriteTest.twoValuesThatWouldShareAFolderFailTheWrite`, `aValueThatWouldBeReadBackAsAnotherFailsTheWrite` and `theValueThatItsTextNamesIsWritten`,
`OrderTest.sparksWriterStoresNoPartitionValueAsAnother`, and `DeltaWriteTest.aTableThatIsPartitionedByBytesFallsBack`.
Without their fixes, the writes that must fail succeed, and the Delta table's plan gives no reason to fall back.

**Cost.** The write fails where Spark would have stored another value in silence. So a table that is partitioned by a timestamp, in a zone with summer time, takes no row of the second of autumn's two equal hours.
