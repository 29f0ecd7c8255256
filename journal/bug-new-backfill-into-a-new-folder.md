# Overwrites of different partitions failed each other if their folder was new

**How it showed.** An independent test of Spark's clients wrote four days at once, each as an overwrite of dynamic partitions, into a folder that did not exist yet. Stock Spark finished all four. With the jar, three failed with `OUTPUT_EXISTS`.

**Cause.** A write to a missing folder creates it by one rename, so that it is all or nothing, and only one rename can win.

**Fix.** Such an overwrite that loses starts over (`StartOver`), and is then planned as one of partitions in an existing folder. It keeps its first baseline, which is empty, so it still fails if the winner has written one of its own partitions.
Always writing in place would have been simpler, but the first write of a folder would no longer be atomic.

**Test.** `LateRowsTest.anOverwriteOfDynamicPartitionsGoesOnInAFolderThatAnotherHasCreated`.

**Cost.** Each loser runs its join twice.
