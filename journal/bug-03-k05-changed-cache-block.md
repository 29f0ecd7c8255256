# K5: a changed byte in a cached block is committed (open)

**How it showed.** See [the first report](bug-new-truncated-cache-of-the-user.md#what-has-no-fix).

**Cause.** Spark gives a block a checksum only under `spark.rdd.compress`, which it reads before it loads any extension.

**What was tried.** We had `evenjoin.configure` turn that setting on, since it runs before Spark starts. The control showed that PySpark 3.5 already does so by itself, so the change was dropped.
The bug therefore needs a Java, Scala or SQL application with the setting off, where no code of ours runs early enough. Refusing uncompressed blocks would refuse every ordinary `cache()` that spills there.

**Test.** `ChangedCacheBlockTest.itIsNoticedInAnUncompressedBlockToo`, which is expected to fail.

**Found by** a review of the known issues.
