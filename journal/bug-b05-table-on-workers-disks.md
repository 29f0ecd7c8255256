# B5: on a cluster, a new table was committed empty

**How it showed.** With `--cluster`, `CREATE TABLE sites AS SELECT ...` exited with 0, and the table had no rows.

**Cause.** Spark's default warehouse is in the driver's working directory. Each worker wrote to that path on its own disk, and the driver committed what it found on its own: nothing.

**Fix.** Unless a setting or `hive-site.xml` names a warehouse, it is `spark-warehouse` on the default file system. Tasks can no longer create their staging directory, so a worker that does not share a local target fails the statement, and says so.

**Test.** `WritesOfSparkTest.putsANewTableOnTheDefaultFileSystem` and `failsOnALocalFolderThatTheWorkersDoNotShare`.

**Cost.** A default has changed: on HDFS, such tables are now under the user's home folder.

**Found by** the review of 0.2.0.
