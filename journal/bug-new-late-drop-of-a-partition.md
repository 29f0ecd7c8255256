# A late drop of an emptied partition hid a committed append

**Found by** an independent test that paused and killed drivers at their calls to the metastore.

**How it showed.** An overwrite was slow to drop a partition that it had emptied. Another job appended there. The drop then arrived, its driver died, and readers lacked the appended rows.

**Cause.** The overwrite adds such a partition again after its drop, and nothing recorded that step. `PendingCatalog` does not cover it: the append itself finishes and deletes that record, before the drop arrives.

**Fix.** The overwrite leaves a note of the partitions until it has looked at them again (`PendingDrops`). Any statement on the table lists a noted partition again if it has files.

**Test.** `ReplaceTableTest.anAppendOutlivesTheLateDropOfItsPartitionByAnOverwriteThatThenDies`.

**Cost.** One more listing for each partitioned table of a statement. A dead driver's note stays until the whole table is overwritten, or `.evenjoin-drops` is deleted. Until then, such a partition of an external table comes back if it is dropped without its files. An object store has no note.

## The partition that came back

A dead job's note stayed for good, so a partition that the user later dropped without its files was listed again. Leaving emptied partitions in the catalog would have removed the notes altogether. We did not take that way: without any crash, `SHOW PARTITIONS` would differ from Spark's, and a later `INSERT OVERWRITE ... IF NOT EXISTS` would silently write nothing. Instead, a `DROP PARTITION` with the jar takes its partitions out of the notes first.
