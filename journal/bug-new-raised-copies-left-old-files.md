# A raised `node --copies` left old files with the old number, and status said that none lacked a copy

**How it showed.** A cluster of `node` commands grew from two workers to five, and `--copies` from 2 to 3. `blocks_lacking_copies` was 0. The first two workers got new disks, and a committed result was gone.
That count was also 0 while no name node answered, although the documents make 0 the sign that the next disk may go.

**Cause.** HDFS keeps the number for each file, and only `cluster up` raised it. `ClusterStatus` took an unknown count for 0.

**Fix.** A name node that takes writes compares its number with the one in an attribute of the root folder. If its own is larger, it raises every file that has less, and then notes it (`RaisedCopies`).
It finds files by their ids, so none escapes by a rename. The count is null while no name node takes writes.

**Test.** `ClusterFolderIT.nodesThatStartWithMoreCopiesGiveThemToOldFiles` and `aCoordinatorFromABackupGivesTheFilesThatItKnowsAndTakesNoOthers`.

**Cost.** The root folder has the attribute `user.evenjoin.copies`, which earlier versions ignore. A file that was given fewer copies on purpose gets the cluster's number at the first start of this version, and whenever the number is raised.
`blocks_lacking_copies` may be null. A client that still has the old number afterwards writes files with that.

**Found by** an independent test of the operator's tools.
