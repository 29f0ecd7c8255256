# B1: two batches on one table deleted each other's staged files

**How it showed.** Two batches wrote one table with statements that were no joins. Both exited with 0, and one had 14,000 of its 20,000 rows. It took no fault.

**Cause.** Spark's committer stages every job in the table's `_temporary`, and publishes whatever it finds there. To keep a dead job's files out, a batch deleted that folder before each write, and with it a live job's files.

**Fix.** Spark's committer is no longer used. `SparkWrite` calls Spark's writer with a commit protocol that commits nothing, and the files go to the job's own staging area. The commit of a join then publishes the winning attempts' files,
with its lease, its fence and its mark in the checkpoint. The writer gets its streams from a small `FileSystem`, because a real path would not be forced to disk, and would let a zombie task make a fenced staging directory again.
A statement with a setting of its own is now a join of ours that does not share. A target that this commit cannot serve is refused.

**Test.** `WritesOfSparkTest.neitherDeletesNorCommitsTheFilesThatAnotherJobHasStaged` and `writesEveryFormatOfFilesSoThatSparkReadsItBack`.
`RandomBatchTest` compares random batches with stock Spark, under dropped applications, lost locks and reruns. Eight seeds pass. The two that CI runs pass on 0.2 too, so it guards the new code and shows none of the old bugs.

**Cost.** A batch refuses to write to JDBC, to Hive's own formats but Parquet and ORC, to Hive's bucketed tables, to a partition with a location of its own, over a symbolic link, and on an object store anything but plain Parquet. Files are forced to disk, and a folder that is written whole gets a `_manifest.json`.

**Found by** the review of 0.2.0.
