# W21: a reader of a plain folder sees part of a write

**How it showed.** A reader that listed a folder while the driver was paused got part of an append, and old and new rows together from an overwrite of
partitions. A write to an object store shows the same.

**Cause.** A reader by path finds its files by listing, and such a write changes several names.

**Fix, for readers that have the jar.** A reader can notice what no writer can hide. Each file has its job's id in its name, and each commit keeps a record from before
its first file until after its last. `WholeListing` checks a listing against those. It waits for a running commit that has files in the listing, looks at the folders once
more, and has the reader list again if that job has other files. Part of an interrupted commit is the error `INCOMPLETE_INPUT`, until the write is run again. `ReadWholeCommits`
does this for Spark's file sources and catalog tables, and `TableFiles` for the command line's inputs. Neither needs the reader to be a join.

It leaves ordinary reads alone:

- Each listing is checked once. One that is only old is kept, so a DataFrame keeps its files, as in Spark.
- A file that a reader's own filter leaves out is not missed, and a folder that it may not list is not checked.
- It waits only if the listing has part of a commit, and for at most a minute for each. It fails with `INPUT_CHANGED` only if eight listings in a row each had such a part,
  or if the new listing has other partition columns.
- A statement that writes the commit's table, or one of the commit's partitions, may read the part, since it is the rerun or a repair. `spark.evenjoin.readIncomplete=true` turns the check off.

**Still open, with the jar.** A stream may get a commit in several batches, and gets all of it in the end. Spark chooses a batch's files and logs them before any extension sees them, and `maxFilesPerTrigger` cuts
even a finished commit. A batch that we failed would be run again with the same files, for good.
Hive's own reader lists by itself. Writes that are Spark's own have no record. Two scans of one table in a query each get whole commits, but perhaps not the same ones.

**Still open, without the jar.** No fix can hold for these readers:

- *Several partitions.* The reader lists `day=1`, and later `day=2`. Let the whole write fall between the two calls, and let it even be one atomic step.
  The first listing was of the old table, and the second is of the new, in which an append has kept every old name. So the reader opens all that it
  has listed, and has half of the append. An overwrite can at best turn that into a missing file, and not if its first partition is new. Only the
  reader could notice, and Spark, DuckDB and Arrow look at nothing but the listings.
- *An append to one folder.* A rename adds one name. One subfolder for all the files would be one rename, but Spark skips a subfolder that is no
  partition. One file would need one task to write all the rows, against promise 5. That leaves building a new folder from hard links to the old
  files, and exchanging the two. HDFS has neither call. On Linux, Java 17 cannot exchange, and two renames would make the table vanish for a moment in
  every append, so that readers got no rows where they now get at least the old ones. It would also lose the files that another program adds meanwhile.
- *An object store.* Each request makes one object appear, and a listing comes in pages.

Hiding the state in between behind a file that fails readers does not help the first case, and would leave the table unreadable after a crash.
[Appends, and what readers see](appends-and-readers.md) has the other options. A new folder, a new partition and a commit to Iceberg or Delta are atomic.

**Test.** `WholeListingTest` and `ReadWholeCommitsTest`. Expected failures:
`PartitionContract.aReaderSeesAllOfAnAppendOrNone` and `aReaderSeesAllTheReplacedPartitionsChangeAtOnce`, and
`ObjectStoreRaceTest.aReaderSeesTheOldRowsOrTheNew`. Beside a process that kept appending to 30 partitions, 6 of 299 listings had a part without the check, and none of 119 with it.

**Cost.** A folder that has files of ours is listed once more by the driver, and twice if a job wrote only there. Another partitioned folder has its levels above the files listed twice, and a flat one costs nothing.
With 1,000 partitions on a local disk of a busy machine, listing took 0.7 s instead of 0.3 s.
After a crash in a commit, queries on the files of that commit fail until it is run again, where they used to get a part. On an object store that also happens if the job died
just before it deleted its record, and its partitions are changed later; the error names the record to delete.

**Found by** the review of 0.2.0.
