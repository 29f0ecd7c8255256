# W26: with our jar in Spark's `jars/`, a connector from `--packages` was not found

**How it showed.** Writes to S3 failed with `ClassNotFoundException`.

**Cause.** The tasks' Hadoop configuration had the class loader of our own classes, which does not see an application's jars.

**Fix.** It has the thread's context class loader, provided that this sees our classes too.

**Test.** `ObjectStoreRaceTest.connectorsAreLookedUpInTheThreadsClassLoader`.

**Cost.** None.

**Found by** the review of 0.2.0.
