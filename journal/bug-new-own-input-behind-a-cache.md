# The rerun of an interrupted overwrite applied twice if its own input was hidden

**How it showed.** An independent test killed a driver in the commit of a dynamic overwrite that added 1 to the rows of its own folder, which it read through `cache()` or `localCheckpoint()`. The rerun failed at that step with `INCOMPLETE_INPUT`.
With `readIncomplete=true`, as the error advised, it succeeded, and 8,200 of 10,000 rows had got 2. No way led to the right table.

**Cause.** An overwrite that does not read its own folder can simply run again, so it records no digest. `FolderTarget` looked only for V1 scans in the plan itself.

**Fix.** `OwnInput` looks into caches, knows V2 and Hive scans, and takes any RDD for a possible reader. Such a rerun fails with `AMBIGUOUS_RERUN`, since those sources have no versions, and `complete` then moves the first run's remaining files in.
`INCOMPLETE_INPUT` names both settings. It cannot be spared: when a cache is filled, nothing shows that a rerun will follow.
On an object store an overwrite cannot be completed, and a rerun under `readIncomplete` read the old rows and the new (we found that by reading).
So an overwrite that may read its own folder fails there with `AMBIGUOUS_RERUN` while an interrupted one has its record, until the user has mended the folder or says `keep`.

**Test.** `HiddenOwnInputTest`, and `ObjectStoreWriteTest.theRerunOfAnOverwriteOfItsOwnCachedRowsAsks`.

**Cost.** After an interrupted commit, the rerun of an overwrite of partitions with an RDD or a checkpoint among its inputs asks, even if that holds other rows. `keep` lets it run again.
On an object store so does any such overwrite. It lists its folder once more, and first waits for an overwrite that is committing there.
