# Our write skipped two steps of Spark's own

**How it showed.** By comparing with Spark's write command, line by line. We wrote maps whose keys have a collation, which Spark refuses. And a written `_metadata` column kept, in the stored schema, the marks by which Spark knows a file's own metadata.

**Cause.** We checked types by `supportDataType` alone, and took the columns' metadata as it came.

**Fix.** Spark's `verifySchema` checks the types, a map with collated keys is left to Spark, and Spark's own function removes the marks.

**Test.** `AsInSparkWriteTest.aMapWithCollatedKeysIsRefused` and `aColumnOfTheInputsMetadataIsReadBackAsItWasWritten`.

**Cost.** None.

**Found by** those who wrote or attacked the fix beside it; the record does not say which.
