# W13: after a power loss, the next write deleted both the old partition and the new

**How it showed.** With the `fdatasync` of `moves.json` held back, an overwrite set a partition aside all the same. The file was then
emptied, as by a power loss, and the next write removed the job's folder with both copies of the partition.

**Cause.** The driver forces local files in the background, and `beginMoves` waited only for the folder. The clean-up took an
unreadable record for one whose moves had not begun.

**Fix.** `beginMoves` waits until the record is on disk. A folder with an unreadable record and something set aside is never deleted, and
the next write fails with `OUTPUT_EXISTS`, which names the old files.

**Test.** `PartitionContract.aPowerLossLeavesEachReplacedPartitionOldOrNew` and `aPartitionThatWasSetAsideOutlivesADamagedRecord`.

**Cost.** One more wait for a local disk in each append and each overwrite of partitions.

**Found by** the review of 0.2.0.
