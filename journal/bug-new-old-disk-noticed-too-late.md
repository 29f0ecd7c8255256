# The only coordinator, restored from a backup, could destroy newer blocks

**How it showed.** An independent test of cluster operations restored the only coordinator from a backup that had no files, or started it with a worker that had missed the last result. It took writes.
When the newest disk was put back, confirmed files were damaged. The same test crashed a cluster's coordinator and started a copy of its folder, whose coordinator the original's workers then joined.

**Cause.** HDFS looks for blocks that are newer than its disk only while it is in the safe mode of its start, and the first data node can end that. It then gives new blocks the ids of those that it does not know,
and deletes the rest at their next report. The refusal of [a copied folder](bug-s09-copied-folder.md) looked only at the coordinators' addresses.

**Fix.** The only coordinator's name node (`SoleNameNode`) checks every block report before HDFS acts on it, and enters safe mode if a block has an id that its store never gave ([at first it went by stamps](bug-new-own-disk-looked-old.md)).
At each start it skips a random number of block ids, and notes the range in its store (`SkippedBlockIds`). So the check still holds after it has taken writes, and no new block has the id of an old one.
`cluster up` also refuses a folder at whose workers' addresses another cluster's data nodes listen.

Waiting for a majority of the workers would not do: a coordinator on a machine of its own does not know their number, and an old disk would know an old one.

**Test.** `ClusterFolderIT.aCoordinatorFromABackupHarmsNoBlockThatItHearsOfLate` and `aCopyOfTheFolderDoesNotReachTheOriginal`, and `SkippedBlockIdsTest`.

**Cost.** The store has one more small file, which earlier versions ignore. Each block report is read twice. If the old disk took writes before it was noticed, neither disk takes any afterwards, and `cluster get` fetches the files of each.
Three coordinators keep HDFS's own check, since they catch up from each other. They [skip ids too](bug-new-three-coordinators-from-backups.md).
