# S8: a cluster that grew from one worker kept one copy

**How it showed.** After `up --workers 1` and `up --workers 4`, one worker that returned with an empty disk took a committed result with it.

**Cause.** The number of copies was chosen once, from the first number of workers.

**Fix.** `up` chooses it from the present number. If it rises, `up` restarts the nodes, whose settings have it, raises it for every file, and waits for the copies. A marker file lets
the next `up` finish that if this one is killed. The next `up` also mends a cluster that 0.2.0 has grown.

**Test.** `ClusterFolderIT.aClusterThatGrowsKeepsThreeCopiesOfOldAndNewFiles`.

**Cost.** Such an `up` restarts the cluster, and takes as long as the copying does.

**Found by** the review of 0.2.0.
