# Replacing the workers' disks one at a time lost files

**How it showed.** An independent test of cluster operations emptied each of three workers in turn, each time after `cluster up` had said "ready". Most of 300 files were then lost.

**Cause.** `up` returned as soon as the new data node had registered. HDFS had only begun to fill it, and `status` did not say so.

**Fix.** `up` waits until no block lacks a copy. It believes that count only once the name node has heard from every data node since the start, because the replaced one counts as alive for some seconds.
If HDFS makes no copy for 70 s, as with a full disk or a lost block, `up` still succeeds, and warns. `status` shows the count, for clusters on separate machines too.

**Test.** `ClusterFolderIT.upReturnsOnlyOnceANewDiskHasItsCopies`.

**Cost.** `up` returns later after a disk was replaced, and takes at least a second when it has nothing to start. The cluster serves meanwhile.
