# K5: a changed byte in a cached block is committed (open for RDDs)

**How it showed.** See [the first report](bug-new-truncated-cache-of-the-user.md#what-has-no-fix).

**Cause.** Spark gives a block a checksum only under `spark.rdd.compress`, which it reads before it loads any extension.

**What was tried.** We had `evenjoin.configure` turn that setting on, since it runs before Spark starts. The control showed that PySpark 3.5 already does so by itself, so the change was dropped.
The bug therefore needs a Java, Scala or SQL application with the setting off, where no code of ours runs early enough. Refusing uncompressed blocks would refuse every ordinary `cache()` that spills there.

**Fix for DataFrames.** We had written that no extension can choose the serializer of cached batches, since its setting is static. That was wrong: Spark keeps the first serializer that it is asked for.
We first put the setting into the session. A batch then took it for a statement's own, and shared no joins, so we now ask Spark's private method.
`ChecksummedCache` is Spark's format with a CRC of each column and a hash of the bounds. A scan checks those that it reads.

**No fix for RDDs.** A persisted RDD is written by the user's own job, where no code of ours runs, and Spark records only its size. A local checkpoint is such an RDD, which Spark makes above the last operator of the plan.

**Test.** `ChangedCacheBlockTest.itIsNoticedInAnUncompressedBlockToo`. `andInOneOfAnRdd` is expected to fail.

**Cost.** A CRC over each cached column that a query reads, in memory too.

**Found by** a review of the known issues.
