# Some tables were not mended after a crashed overwrite, and others were looked at needlessly

**How it showed.** After a crash between an overwrite's two renames, a table of ORC or CSV files read as empty. So did a partition that was overwritten by its path, as in `write.parquet("t/y=1/day=1")`, for a reader of `t`,
and one that an overwrite of `t` had set aside, for a reader of `t/y=1`. A write to `t/day=1` made that folder anew, so that the old rows could not return. `join` read an input without its missing partition, as an independent test of the command line found too.
And `DESCRIBE`, `SHOW PARTITIONS` and `DROP TABLE` of a table whose name nodes were gone waited until HDFS's client had given up.

**Cause.** The fix of W15 knew only Parquet, though a batch commits any format by the same renames. It looked only for the jobs that had named the table's own folder. And it looked before every command that names a table.

**Fix.** `RestoreTables` takes tables of any format, and the command line's listing does the same. `MissingFiles` finds the jobs at any level. It lists the folders above a partition, which are few. For those below, the job at first
left a marker at each level above its own. That failed where its user may not write, so [readers now search](bug-new-globs-that-are-still-missed.md).

Commands that describe, show or repoint a table, or that set its properties, do not look at its folder. `SHOW PARTITIONS`, and the drop of an external table whose files stay, look only if the name node answers within 3 s.

**Test.** In `InterruptedOverwriteTest`: `soDoesTheReaderOfATableOfAnotherFormat`, `soDoesAReaderOfAPartitionThatWasOverwrittenByItsPath`, `aReaderPutsBackADeeperPartitionThatWasOverwrittenByItsPath`,
`aWriteIntoAPartitionByItsPathFirstPutsBackWhatItsTableLacks`, `describingOrRepointingATableDoesNotLookAtItsFolder` and `aCommandThatNeedsNoFilesDoesNotWaitForADeadNameNode`.
`PartitionContract.aReaderAtAnotherLevelPutsBackAPartitionThatWasSetAside` crashes at each call. `TableFilesTest` is for the command line.

**Cost.** The listings of W14 and W15 apply to tables of every format, and to the command line's inputs. A path that names a partition costs one more listing for each level.
Commands that add, drop or rename partitions still wait for a name node that is gone, as Spark's do, but for several of the client's time-outs in turn. With one that accepts connections and never answers,
`DROP PARTITION` of an external table succeeded after 124 s in stock Spark 4.3, and after 605 s with the jar. A look of only 3 s would pass over an interrupted overwrite during a failover, whose repair could then bring a dropped partition back.
