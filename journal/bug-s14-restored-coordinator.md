# S14: a coordinator from a backup gave no file, and three interrupted commands left a mess

**How it showed.** With an old disk the only name node stays in safe mode, and `get` refused even the files that it knew, blaming the machines. An interrupted first `up` left a folder that `up` refused. `node init` refused
the folder of a coordinator that had been started first. A killed `put` left its files.

**Cause.** Every command waited for a name node that takes writes. The others took their own leftovers for somebody's data.

**Fix.** `get` needs only an active name node. `up` and the other commands name the old disk and the way on. Leaving safe mode stays the operator's decision, since it deletes the newer blocks.
The first `up` marks its folder, and the next finishes it. `init` ignores the note of the number of coordinators. A copy holds a lease, and the next copy into that folder removes a dead one's files.

**Test.** `ClusterFolderIT`, and `AtomicCopyTest.removesWhatAKilledCopyLeftButNotWhatALiveOneHas`.

**Cost.** None.

**Found by** the review of 0.2.0.
