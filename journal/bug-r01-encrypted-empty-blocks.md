# R1: with encryption, a skewed join whose mapper spilled always failed

**How it showed.** With `spark.io.encryption.enabled`, every attempt ended with "The output of mapper ... is truncated or corrupt". The same happened without
encryption under `spark.shuffle.unsafe.fastMergeEnabled=false`.

**Cause.** The reader awaited an end marker from each block that had any bytes. When Spark merges a mapper's spills as streams, it writes the header of the cipher or the codec for every partition,
even one without rows. Such a block has no end marker.

**Fix.** A block that gives no frame at all is accepted if the fetch has all the rows that the mappers reported. Otherwise the largest such block is reported as lost, as before. A block
that begins and has no end marker is always reported.

**Test.** `EmptyBlocksTest`, for both settings. `DamagedShuffleTest` still shows that emptied and damaged files are made again.

**Cost.** None. If a block is damaged at its very start while others are empty, and Spark knows only their average size, the wrong mapper may be run again first.

**Found by** the review of 0.2.0.
