# A coordinator served from a replaced disk without catching up

**How it showed.** The disk of one of three coordinators died and was replaced by an empty one, while its node kept running. Its journal node and ZooKeeper started on the empty disk. After a second disk was replaced, the cluster stayed down.
With an old disk, one peer paused and one killed, a confirmed `put` was lost in two of two runs. 0.3 kept it in one run.

**Cause.** A coordinator caught up only when its node started.

**Fix.** After a disk has hung or failed, every daemon's start waits for a new catch-up.

**Cost.** After a mere hang too, that coordinator now needs both others before it serves again. With one peer down, one failed probe stopped HDFS until that peer returned. It used to take 22 s.

**The second fix.** A disk that was swapped between two probes failed no write, and was never noticed. Each probe now leaves a random stamp in the store, and the next one must find it.
On a real cluster, the node then ended its daemons and waited for its peers. Before, it had restarted its name node on the old disk again and again.

**What is left.** Probes are four seconds apart, and until the next one the daemons go on with the swapped disk.

**Test.** `CatchUpGateTest` and `HungDiskMonitorTest`. The case with the old disk was run again on a real cluster, and kept the file.

**Found by** an independent test of the operator's tools.
