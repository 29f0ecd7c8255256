# A flat Hive table stayed unreadable after a crash between two renames

**Found by** an independent check of recorded requests.

**How it showed.** Each read of a table `STORED AS parquet`, and each rerun of the overwrite, failed with `PATH_NOT_FOUND`, with the jar too.

**Cause.** Spark turns such a table into a relation of files at the end of analysis, and requires its folder. Our rules put folders back later, in the optimizer.

**Fix.** `RestoreTables.InAnalysis` puts back the missing folder of a flat Hive table of Parquet or ORC, for a scan and for an insert.

**Test.** `InterruptedOverwriteTest.aFlatTableOfHivesIsPutBackInAnalysis`, which failed without the fix.

**Cost.** One look at the folder in each of the analyzer's few passes over such a table.
