# A glob missed a partition that a dead overwrite had set aside

**How it showed.** An independent test of the fix of W15 killed a driver between the two renames of `t/y=1/day=1`. A join then lacked that partition, without an error, if it read `t` by a glob, by several paths,
with `recursiveFileLookup` or through a V2 source.

**Cause.** `RestoreTables` knew only a table of the catalog, and one path with partition columns.

**Fix.** `RestorePaths` looks once for each listing by paths, in the table's own folder, from which markers lead to any partition. If the listing's paths include that folder, it lists again. Otherwise a glob may have
missed the partition, and Spark has not kept the pattern, so the read fails with `INPUT_CHANGED`. The files are back by then, and the next read succeeds.

**Test.** `InterruptedOverwriteTest.aGlobThatHasMissedAPartitionFailsAndThenFindsIt` and `aRecursiveOrAV2ReaderPutsBackAPartition`.

**Cost.** One more listing for each partitioned folder that is read by paths, on a local disk or HDFS. A read of several partitions fails once even if the missing one was not among them, and also if it meets a live overwrite between its renames.

[A later fix](bug-new-globs-that-are-still-missed.md) has replaced this one, and covers folders that are not partitions too.
