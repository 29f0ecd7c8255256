# S9: a copy of a cluster's folder reached the original

**How it showed.** While the original ran, `up` on the copy said "up", and an overwrite that was aimed at the copy replaced the original's result.

**Cause.** The copy has the same addresses, and whoever answered there was taken for its cluster.

**Fix.** A command refuses a folder if a name node listens at its coordinators' addresses while no process holds the lock of any of their folders.
The first version missed a worker's folder inside the copy, which now counts as its whole cluster.
New addresses for the copy would have been wrong: manifests and Iceberg tables in it name the old ones.

**Test.** `ClusterFolderIT.aCopyOfTheFolderDoesNotReachTheOriginal`.

**Cost.** The refusal takes 10 s, since the daemons of a node that was just killed look the same for a moment.

**Found by** the review of 0.2.0.
