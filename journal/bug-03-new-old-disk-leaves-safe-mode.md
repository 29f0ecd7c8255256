# A briefly full disk lifted the guard of an old coordinator

**Found by** an independent test of the operator's tools.

**How it showed.** The only coordinator ran on a backup, and rightly took no writes. Its disk was nearly full for 12 s. Afterwards it took writes, and had a worker delete the block of a newer file.

**Cause.** The guard was HDFS's safe mode, entered once. HDFS's monitor of free space leaves safe mode when space returns, whoever had entered it.

**Fix.** The fact that the disk is old now decides, and not the mode. Such a name node sends no order to delete a block, and enters safe mode again at each heartbeat and before each new block.
Turning the monitor off would have left `dfsadmin -safemode leave` with the same effect.

**Test.** `ClusterFolderIT.aCoordinatorFromABackupHarmsNoBlockIfItIsTakenOutOfSafeMode`.
