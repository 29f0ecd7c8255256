# A folder that is set aside fails the read of its neighbours

**Open for a query that filters the partitions of a path.** No row is wrong.

**How it showed.** An independent test killed overwrites between their renames, and read other folders as a user who may not write. On Spark 3.5, `parquet("d/a", "d/b")` failed with `JOB_FAILED` after about 65 s while `d/other` was aside.
That was new with [the search for missing folders](bug-new-globs-that-are-still-missed.md). Beside a dead overwrite of some partitions, a glob of other partitions gave no answer in 150 s, as before that search.
Spark answers both. It lasts until a user who may write there reads the folder.

**Cause.** Spark 3.5 keeps no trace of several paths, so `d/a` and `d/b` might have been what `d/*` had matched. And the search undid an overwrite of some partitions whichever of them were aside.

**Fix.** [The globs are now known](bug-new-globs-that-spark-forgets.md), so nothing is searched beside plain paths. `MissingFileSearch` passes over an overwrite of some partitions if the reader's paths lead through none
of those that it replaces. It compares them all, and not only the one that is aside, since a live job goes on to the next.

**The second fix.** A table whose partitions a catalog lists was mended twice: before Spark pruned them, and again for each selected one that had no files. The first look now covers only the table's whole folder.

**Still open.** A read by the table's folder lists it when the DataFrame is made, before any filter is known. That listing decides the partition columns and their types, and every later query of the DataFrame uses it. So it cannot wait for a filter.

**Test.** `InterruptedOverwriteTest.severalPathsDoNotFailForAFolderBesideThem`, `aGlobLeavesAloneAnOverwriteOfOtherPartitions` and `aGlobUndoesAnOverwriteThatReplacesItsPartitionToo`. `soDoesAQueryThatFiltersThemOut` failed without the second fix, and `soDoesSuchAQueryOfTheTablesFolder` is an expected failure.
They show the cause, with a reader who may write.

**Cost.** What a dead overwrite has set aside stays there until somebody reads or writes one of its partitions, or the table.
