# A damaged copy of a block was never replaced

**How it showed.** One of three workers came back with a disk that had a half-written block. `cluster up` ended with `blocks_lacking_copies` above 0, and it stayed so.

**Cause.** HDFS deletes a damaged copy only after it has made a new one on another data node. If every worker has a copy, there is none.

**Fix.** The name node deletes such a copy if a sound one exists and no data node is free. HDFS then copies the block back.

**Two sound copies were required at first,** in case a copy was reported in error. The same test of the tools then showed that a block with one sound copy stayed on one disk for good, which is the greater risk.

**A wrong guess.** `getCorruptReplicaBlockIterator` does not give the blocks with a damaged copy, but those with no sound one.

**Test.** `NameNodeCrashTest.aHalfWrittenCopyIsReplacedAlthoughEveryDataNodeHasOne`. Without the deletion, the block still had two copies after 30 s.

**Found by** an independent test of the operator's tools.
