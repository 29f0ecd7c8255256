# Some readers still missed a folder that was set aside, or read part of an append

**How it showed.** An independent test of the fixes [for globs](bug-new-glob-misses-a-partition.md) killed a driver between the two renames of an overwrite of `d/eu/day=1`. A join of `d/*/day=1` then committed 250 rows of 500.
A recursive read of `d`, and a table whose path is a glob of files, lacked the partition too. After a kill in an append, a glob of files that was named by `spark.table` or `IDENTIFIER` gave 540 rows, where 40 or 1,040 are right.
Also missed were a folder that is no partition, as in `logs/2027-*`, and a deeper partition whose job had left no marker above it: one of 0.2.0, or of a user who may not write there.

**Cause.** Each earlier fix guessed from what Spark had matched where a job might be, or relied on the job to leave markers.

**Fix.** Whatever an overwrite sets aside leaves the job's folder in a folder through which its readers go down. So `MissingFileSearch` goes the reader's way again: along each glob, through the partitions of a root that has
no files of its own, or through the whole tree of a recursive read. The markers are gone. A query on a catalog's table looks only at those of its pruned partitions that it finds empty.
The read fails once with `INPUT_CHANGED` only if its glob now matches more than it did. A live overwrite may have ended before the search, so a new match that has files of ours counts too.

That needs the globs. This fix knew only some on Spark 3.5, and took a folder of another program's files for new if it came back during the listing. [A later one](bug-new-globs-that-spark-forgets.md) mends both.

**Test.** In `InterruptedOverwriteTest`: `aGlobThatHasMissedAnyFolderFailsAndThenFindsIt`, `soDoesAGlobOverSeveralTablesHoweverItIsGiven`, `aRecursiveReaderAboveTheTablePutsBackAnyFolder`,
`aReaderDoesNotMissAFolderThatWasAwayForAMoment` and `aStatementPutsBackADeeperPartitionWithoutATraceAboveIt`.
`TableFilesTest.soIsAFolderThatIsNoPartition`, for the command line, whose listing is recursive. `WriteProtectionTest.aReaderFindsAPartitionThatWasSetAsideByAUserWhoMayNotWriteAboveIt`. In `ReadWholeCommitsTest`: `severalGlobsOfFilesDoNotGivePartOfAnAppend` and the two after it.

**Cost,** on a local disk or HDFS. The driver expands each glob once more, and lists the tree of a recursive read once more. A write into a partitioned folder, a command on its table, a read by its path and a scan by Hive's own reader
list all its levels but the last, 64 folders at a time. An overwrite no longer makes markers. A read by a glob fails once if a job of ours adds a matching folder while Spark lists.
