# A file in a table's root hid a partition that was set aside

**How it showed.** An independent test of [the search for missing folders](bug-new-globs-that-are-still-missed.md) put `_common_metadata` or `schema.json` in a table's root, and killed an overwrite of `t/y=1/day=1` between its renames.
Each read of `t` gave 300 of 400 rows. That search had brought the bug. The test also got a `ClassCastException` when the partition that was put back changed its column's type.

**Cause.** A root with any file of its own counted as flat, and was not searched. And `RestorePaths` listed again without looking at the partition columns, for which the relation was already made.

**Fix.** A folder is flat only if it has a data file, and the listing has none further down. If the new listing has other partition columns, the read fails once with `INPUT_CHANGED`.

Reading the code then showed that a table still looked flat if all its partitions were aside, so that a Parquet file in its root was read as its data. Now `RestorePaths` looks into each root that seems flat too.
If that has partitions, or gets them back, it lists again.

**Test.** `InterruptedOverwriteTest.aFileInTheTablesRootDoesNotHideAPartition`, `aPartitionThatChangesItsColumnsTypeFailsOneRead` and `aFileInTheRootIsNotTakenForATableWhosePartitionsAreAllAside`.

**Cost.** Such a table is searched like any other with partitions. On a local disk or HDFS, the driver lists each flat folder of a read by paths once more, and its table's folders if it is a partition.
