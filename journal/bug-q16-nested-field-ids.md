# Q16: field ids inside a struct were dropped

**How it showed.** A Spark that reads by field id could not read our result.

**Cause.** Only the ids of top-level columns left the write to Spark.

**Fix.** Spark's `ParquetUtils.hasFieldIds` decides, at any depth, and for a batch's `INSERT OVERWRITE DIRECTORY` too.

**Test.** `AsInSparkWriteTest.fieldIdsInsideAStructAreWritten`.

**Cost.** Those writes are Spark's, and not atomic.

**Found by** the review of 0.2.0.
