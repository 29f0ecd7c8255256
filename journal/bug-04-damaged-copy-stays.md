# A damaged copy of a block was never replaced

**How it showed.** One of three workers came back with a disk that had a half-written block. `cluster up` ended with `blocks_lacking_copies` above 0, and it stayed so.

**Cause.** HDFS deletes a damaged copy only after it has made a new one on another data node. If every worker has a copy, there is none.

**Fix.** The name node deletes such a copy if two sound ones exist and no data node is free. HDFS then copies the block back.

**What is left.** A block with only one sound copy gets no other while every data node has a damaged one, as a later test of the tools showed. We tried deleting in that case too, and undid it.
HDFS calls a copy sound until somebody reports it. With a flipped bit at another place in each of two copies, a file could still be read, and the deletion then lost 3 of 6 such files. A fix must read the remaining copy first.

**A wrong guess.** `getCorruptReplicaBlockIterator` does not give the blocks with a damaged copy, but those with no sound one.

**Test.** `NameNodeCrashTest.aHalfWrittenCopyIsReplacedAlthoughEveryDataNodeHasOne`. Without the deletion, the block still had two copies after 30 s.

**Found by** an independent test of the operator's tools.
