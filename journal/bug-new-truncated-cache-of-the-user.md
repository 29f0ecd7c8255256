# A truncated block of the user's cache on disk lost rows

**How it showed.** A join was cached with `DISK_ONLY`, one `rdd_*` file was halved, and Spark's write succeeded with 219,617 rows of 300,000. With a cached side, our commit succeeded with 240,000.
Spark without the jar loses exactly as many rows in both forms.

**Cause.** Spark takes the end of a truncated block for the end of the partition. `DiskCache` [guards only our own caches](bug-new-damaged-groups.md).

**Fix.** Spark records each block's size when it writes it. `CheckCachedBlocks` stands over each scan of a cache, a persisted RDD or a local checkpoint that may use the disk. Before its first row and after its last,
a task compares that size with the length of the file that it reads: its executor's, or that of another executor on its host. A shorter file is `CORRUPT_INPUT`, and the error names the block.
By Spark's source, a transfer from another host asks for the recorded size, and fails by itself. Queries without a join are checked too, since one cache may be filled from another.

**Options that were dropped.**

- *The cache's row count.* Spark 3.5 has only a sum, which counts a partition again each time that it is computed. An RDD has none, and a filter skips whole batches.
- *A job that audits the files before the commit.* Spark may run a task away from its block, and the executor that was read may be gone by then.
- *Discard the block, and let Spark compute it again.* A cache that does not repeat would become a mixture that `WatchedCaches` cannot see, since the block's holder stays the same. A checkpoint cannot be computed again.
  And another task that is still reading the short file would find no damage at its end.

**Test.** `DamagedUserCacheTest`, and `DamagedBlockOfAnotherExecutorTest` for encrypted blocks of two executors. An encrypted file is 16 bytes longer than its recorded size.

**Cost.** Two looks at a file's length for each block, and two questions to the driver if the block is not the executor's own. A bare sum over 20 million cached rows in 200 blocks took 0.52, 0.57 and 0.48 s, against 0.56, 0.43 and 0.40 s with 4dc6c761.
Over a local checkpoint of 4 million it took 0.31, 0.32 and 0.34 s, against 0.30, 0.29 and 0.24 s. The two jars took turns on six cores of a busy machine, and each figure is the better of two runs.

**What failed.** The first version skipped a plan that was only the scan, in the belief that adaptive execution would bring it back inside a stage. But Spark applies no columnar rule when it makes that stage, and such a plan is often not adaptive at all.
So `collect`, `toPandas`, PySpark's `rdd` and a join over `localCheckpoint` gave 1,000 rows of 2,000. The check also changed plans under the mode `never`, where it now needs evenjoin's hint.

**Found by** an independent test, which truncated one worker's files under load.

## A block that the user's RDD code reads ahead of a shuffle

No plan has that stage, so no operator of ours is in its tasks. But the lineage of the scanned RDD shows the cache. So here we took the audit that we had dropped above, and answered its two objections.
`BlocksUnderShuffles` sends a task to each executor that holds such a block, and asks again if Spark ran the task on another host. It does so before the RDD's stages run, and again before a join releases its rows.
It also discards the shuffles over a truncated block, which would keep their short rows after the cache is unpersisted.

**Test.** `aBlockUnderTheShuffleOfAnRddIsCheckedToo` and `alsoIfItIsCutWhileThatShuffleIsWritten` in `DamagedUserCacheTest`, and `TwoHostsTest`.

**Cost.** A few jobs of one task for each such executor, and none for a query without such an RDD.

**Limit.** A host on which Spark runs none of five such tasks stays unchecked, with a warning. An error would fail sound queries beside a long job.

## What has no fix

A check can only compare what it reads with something that was recorded before the damage.

- **A changed byte without `spark.rdd.compress`.** By default Spark records only a block's size. So a cache of the word `sound` whose first byte has changed is, in its file and in Spark's records, a sound cache of `wound`.
  Computing it again decides nothing: a cache need not repeat, and a checkpoint has no lineage. An extension cannot add a record either. A persisted RDD is written by the user's own job, in which no code of ours runs.
  A DataFrame's batches are written by the serializer of a static setting. And Spark reads `spark.rdd.compress` when it starts, before it loads any extension.
  A checksum of a DataFrame's rows, taken while it is filled, could be compared only by a scan that reads every column and batch, and would leave RDDs and checkpoints as they are.
  `ChangedCacheBlockTest.itIsNoticedInAnUncompressedBlockToo` stays an expected failure. With that setting, LZ4's own checksum shows the change.
- **A truncated block that the user's code has read, and that is gone before we look,** since it was unpersisted or its executor has died. All that remains is a shuffle with fewer rows, which a filter in that code would have written too.
