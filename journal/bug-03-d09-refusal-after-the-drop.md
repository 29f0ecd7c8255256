# D9: in `foreachBatch`, a refusal followed the drop of the table

**Found by** an independent test of streams.

**How it showed.** On Spark 3.5, under a run id, `saveAsTable` said that it had written nothing, and the table was gone.

**Cause.** The check asked the outermost statement whether a table had been dropped, and that was the stream's.

**Fix.** The write now has a record, so it needs no refusal. For one that has none, the check also asks `DroppedTable`.

**Test.** `RefusedReplacementTest.aRunIdInsideForeachBatchLeavesATable`, on Spark 3.5.

**Cost.** None.
