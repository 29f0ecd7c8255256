# A write through a partition's path committed half of an interrupted append

**Found by** a check of clients' records against the promises.

**How it showed.** So did a compaction of the table after an append to that path. The rerun then left 12,500 rows for 10,000.

**Cause.** Any write to the table or its partitions might read the part, but a commit looks for records only in its own folder.

**Fix.** Only a write to that very folder may.

**Test.** `InterruptedAppendTest.aWriteToOneOfItsPartitionsDoesNotReadThePart`.

**Cost.** A repair through another path needs `spark.evenjoin.readIncomplete=true`.
