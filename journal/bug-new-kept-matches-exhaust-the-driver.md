# Under dynamic allocation, kept matches exhausted the driver's heap

**How it showed.** An independent test of the core ran an outer join whose matches stay on the workers, under dynamic allocation. The driver ran out of memory in a listener of Spark's, which stopped the application.

**Cause.** The fix of [M1](bug-m01-match-bitmaps-on-the-driver.md) stored the matches as partitions of an RDD, numbered by 31 bits of their checksum. Dynamic allocation keeps a bit for every number up to the greatest,
which is about 256 MB for each executor.

**Fix.** The matches are fields of a broadcast, named by their whole checksum. One empty partition on each executor still tells dynamic allocation to keep it.

**Test.** `KeptMatchesTest.noBlockIsAPartitionWithAGreatNumber`. The fault that deletes a worker's blocks in that class deletes those with the new names too.

**Cost.** Spark does not move such blocks from an executor that is decommissioned, so its tiles are then joined again.
