# A batch could not drop a managed table on HDFS

**How it showed.** Each such `DROP TABLE` failed with `JOB_FAILED`: "Can not create a Path from an empty string". Nothing was deleted.

**Cause.** `FencedDelete` names its store's root by the empty path. `HdfsStore` passed that on to Hadoop, which refuses it. The tests of `FencedDelete` ran only on the local disk.

**Fix.** `HdfsStore` takes the empty path for its root, as `LocalStore` does. The other callers with an empty path only force the root, which on HDFS needs no call.

**Test.** `HdfsFencedDeleteTest` runs all of `FencedDeleteTest` on HDFS.

**Cost.** None.

**Found by** an independent test of the command line.
