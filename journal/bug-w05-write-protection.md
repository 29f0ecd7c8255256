# W5: an overwrite replaced a folder that the user may not write

**How it showed.** On HDFS, we replaced another user's folder and a read-only partition. Spark was denied.

**Cause.** We rename the old files away, and a rename asks only for rights on the parent.

**Fix.** `Store.requireDeletable` checks what a recursive delete would: the right to change every folder of the tree that is not empty, and on HDFS the sticky bit. A whole folder is checked before the join, and partitions before the first is replaced. The error is `BAD_OPTION`. The command line's `--overwrite` has the same check.

**Test.** `WriteProtectionTest`, on HDFS. The check of a local disk has no test, because the tests run as root.

**Cost.** Up to two calls to the name node for each folder that is replaced.

**Found by** the review of 0.2.0.
