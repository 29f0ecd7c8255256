# A truncated block of the user's cache on disk loses rows (open)

**How it shows.** A join was cached with `DISK_ONLY`, one `rdd_*` file was halved, and Spark's write succeeded with 219,617 rows of 300,000. With a cached side, our commit succeeded with 240,000.
Spark without the jar loses exactly as many rows in both forms.

**Cause.** Spark takes the end of a truncated block for the end of the partition. `DiskCache` [guards only our own caches](bug-new-damaged-groups.md).

**What was tried.** Nothing, for lack of time. Spark writes and reads these blocks, and keeps no checksum of them. A fix would have to check each partition that is read against what was cached.

**Test.** `DamagedUserCacheTest` is an expected failure. It empties a block of a cached side.

**Found by** a tester, who truncated one worker's files under load.
