# O2: the only coordinator's old disk undid a commit unnoticed

**How it showed.** The name node's store was restored as it had been just before a commit's rename. `cluster up` succeeded, and the result was gone.

**Cause.** A sole name node knows that its disk is old only by blocks that it never made. A rename makes none.

**Fix.** On such a cluster, a commit and `cluster put` end by writing a file of one byte to `/.evenjoin-newest-commit` (`CommitWitness`), and delete the older ones. Of two commits at once, the file with the higher id stays, and was created after both renames.

**Options that were dropped, by reasoning.** The name node could write that block itself, and so cover other programs. In the background, that leaves a gap after the reply, and makes a complete backup look old.
Inside the call, every rename would wait for data nodes, and 32 at once would hold all the threads that the block's own calls need.

**What is left.** Another program's renames and deletions. If the block cannot be written, the commit still succeeds, and only a later block protects it.

**Cost.** One small file for each commit. A cluster of three coordinators, and any other HDFS, writes none.

**Test.** `ClusterFolderIT.aBackupThatLacksOnlyACommitsRenameIsRefused`. The same with another program's rename is an expected failure.

**Found by** a reading of the manual, and shown by an independent test of the operator's tools.
