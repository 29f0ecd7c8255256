# W14: a crash before the catalog was told left a table with part of its new rows

**How it showed.** The driver was killed after it had swapped a partitioned table's folder. The table then had only the new rows of its old partitions, for good.

**Cause.** Nothing recorded that the catalog had yet to be told.

**Fix.** The result holds `_catalog_pending/_JOB`, which the commit's rename publishes with it, and which is deleted once the catalog is told. Any statement that uses the table from a Spark with the jar finds it and takes the step (`RestoreTables`). The same record covers a `saveAsTable` into the old table's folder. An overwrite of some partitions already has its record of moves: if all of them are replaced, the next statement tells the catalog, once.

The record names the table and the second of its creation, because several tables, also of several catalogs, may share a folder. A statement on another table leaves it alone. A table that was renamed meanwhile is known by that time.

A reader cannot always tell whether the job is dead, so it may take the step beside it. Hive's metastore may then fail either, so both try up to three times.

Adding the partitions before the swap would need no record, but a scheduler that waits for a partition would start on an empty one. So a reader without the jar still gets only some partitions until a statement with the jar comes.

We later built that order: just before its swap, the commit made the new partitions' folders and listed them. The catalog then had all partitions after a crash behind the swap. But after a crash ahead of it, `INSERT OVERWRITE ... PARTITION (day = 2) IF NOT EXISTS` found that day listed, succeeded and wrote nothing, with the jar too.
A load that is silently skipped is worse than the bug, so the change was not kept.

**Test.** `InterruptedOverwriteTest.theNextStatementTellsTheCatalogWhatADeadOverwriteHasCommitted`, `aDeadSaveAsTableLeavesAllOfItsRowsInTheOldTablesFolder` and `theNextStatementTellsTheCatalogOnceOfThePartitionsInAReplacedOne`. For two tables, `aReaderOfAnotherTableInTheSameFolderLeavesTheRecord` and the two after it; for the clash, `aClashInTheCatalogFailsNeitherTheWriterNorAReader`.

**Cost.** A hidden folder in the result for a moment. Each query of a partitioned table of the catalog makes two more listings for this, on a local disk or HDFS.

**Found by** the review of 0.2.0.
