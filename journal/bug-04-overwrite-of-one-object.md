# An overwrite of a path that is one object failed

**Found by** an independent test of clients. Stock Spark passes it, and so does 0.3 for a small join.

**How it showed.** pandas had written `s3a://lake/report.parquet`. A join's overwrite of it failed with `BAD_OPTION`.

**Cause.** Our commit deletes last, and the connector makes no folder where an object has the name.

**Fix.** Such a write keeps Spark's commit, and the plan says why.

**Test.** `ObjectStoreWriteTest.anOverwriteReplacesASingleObject`, which failed without the fix.

**Cost.** As in Spark, the object is deleted before the new files are written.
