# `saveAsTable` kept partitions that Spark's drop removes

**Found by** independent comparisons with stock Spark.

**How it showed.** In the dynamic mode, an external table in a managed table's folder got that table's other partitions. A managed table replaced the files of an external one, where Spark refuses.
And the catalog kept a partition whose folder was gone.

**Cause.** We asked whether the new table is managed, but what Spark deletes depends on the old one. A table that keeps its definition only ever gained partitions.

**Fix.** The overwrite is static if the old table owns that folder. If it does not, Spark's check of a new table's location runs first. A managed table that is set aside gets a property, so that a rerun knows what it was. A dynamic overwrite drops the catalog's partitions that have no files, and then lists the folder's.

**A wrong guess.** We first let `external.table.purge` count as owning the folder. An independent test showed that Spark's bundled metastore ignores it, so we deleted partitions that Spark keeps.

**Tests.** In `ReplaceTableTest`, `aManagedTableLosesAllItsPartitionsToAnExternalOneInItsFolder`, `aManagedTableDoesNotTakeTheFolderOfAnExternalOne` and `aDynamicOverwriteForgetsAPartitionWhoseFolderIsGone` failed without the fix.

**Cost.** A dynamic `saveAsTable` of an external table lists each partition once more.
