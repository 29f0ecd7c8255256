# W2: `saveAsTable` succeeded with no rows in a table that purges its files

**How it showed.** An overwrite onto the path of an external table with `external.table.purge` left an empty table, in Hive 4's metastore.

**Cause.** `ReplaceTable` drops the old table after the write, and that drop deleted the folder.

**Fix.** The drop comes last only in Spark's own catalog or Hive's, and for an external table only if each of its properties is on a list of harmless ones. Otherwise Spark's command runs, which drops first, and the plan says why. The write itself is still ours.

**Test.** `AsInSparkWriteTest.saveAsTableKeepsItsRowsIfTheCatalogPurgesTheOldTable`, with a catalog that purges as Hive's does.

**Cost.** An external table with a property of the user's own is missing while the query runs, and after a query that fails, as it is without the jar.

**Found by** the review of 0.2.0.
