# A14: the check of cached blocks failed under strict Kryo

**How it showed.** With `spark.kryo.registrationRequired`, a query over a persisted and shuffled RDD failed with "Class is not registered".

**Cause.** The check's job sent the ids of blocks through the user's serializer.

**Fix.** They go in the task's closure. Each partition is a number as text: Spark has not registered a sequence of plain integers either, as the first attempt showed.

**Test.** `StrictKryoTest.theCheckOfCachedBlocksNeedsNoRegistration`.

**Cost.** Each of the job's tasks gets the list of all blocks.

**Found by** an independent comparison with stock Spark.
