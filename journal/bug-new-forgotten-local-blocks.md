# Under a local master, a mixed cache was not discarded after a failed fetch

**How it showed.** In one run on an overloaded machine, 22 cases of `LostShuffleTest` failed, all after one point and all with a cache. Fourteen had wrong rows. Alone, and in the next run, they passed.

**Cause.** After a failed fetch, Spark removes the block manager that was blamed from its records. An executor registers again, but a local master's driver did not. Its tasks still read the blocks that it holds.
`CachedBlocks` asked only those records, so it found no block, and `discard` removed none. The join then read a mixture of two computations.

Removing that record at the start of the class failed the seven cases with a cache that we tried, each in the same way as in that run. We did not see the failed fetch itself.
The likely source is [a dropped prefetch](runs/new-paths-under-faults.md), which that build reported as one. A deleted shuffle file should do the same in any version.

**Fix.** Under a local master, `CachedBlocks` also asks the driver's own block manager. The test is `CachedBlocksTest`.
