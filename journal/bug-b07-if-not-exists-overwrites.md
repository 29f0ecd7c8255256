# B7: `PARTITION ... IF NOT EXISTS` replaced a partition that existed

**How it showed.** The statement replaced 1,000 rows that Spark keeps. `PARTITION (p = '')` wiped the null partition, where Spark fails. After `RESET`, a partitioned table read as empty. All three were reproduced.

**Cause.** To find the partitions of an earlier run, the batch turned off their tracking in the catalog, by a setting. Spark asks only the catalog whether a partition exists, or whether its value is valid.

**Fix.** Tracking stays on. Before a statement is analysed, the partitions in the folders of its tables are added to the in-memory catalog.

**Test.** `OrderTest.aPartitionThatExistsIsKeptIfTheStatementSaysSo`, `anEmptyPartitionValueIsAnErrorAsInSpark` and `aTableHasThePartitionsInItsFolderAlsoAfterReset`.

**Cost.** One more listing of each partitioned table for each statement. Statements that read different partitions of a table no longer share a join, as with a Hive metastore.

**Found by** the review of 0.2.0.
