# A coordinator served from a replaced disk without catching up

**How it showed.** The disk of one of three coordinators died and was replaced by an empty one, while its node kept running. Its journal node and ZooKeeper started on the empty disk. After a second disk was replaced, the cluster stayed down.
With an old disk, one peer paused and one killed, a confirmed `put` was lost in two of two runs. 0.3 kept it in one run.

**Cause.** A coordinator caught up only when its node started.

**Fix.** After a disk has hung or failed, every daemon's start waits for a new catch-up.

**Cost.** After a mere hang too, that coordinator now needs both others before it serves again. With one peer down, one failed probe stopped HDFS until that peer returned. It used to take 22 s.

**The second fix.** A disk that was swapped between two probes failed no write, and was never noticed. Each probe now leaves a random stamp in the store, and the next one must find it.
On a real cluster, the node then ended its daemons and waited for its peers. Before, it had restarted its name node on the old disk again and again.

**The third fix.** A later test of the tools let a coordinator's mount drop out. The node made a new store in its place, caught up there, and confirmed a `put` with one peer. When the disk returned and that peer was lost, the file was gone, even with the stamps.
A running coordinator cannot tell such a stand-in from a new disk, so it now adopts neither: it ends once `store` is another folder. The code that laid a replaced folder out again is deleted. The stamp remains for a disk that is rolled back in place.

**What is left.** Probes are four seconds apart, and until the next one the daemons go on with the swapped disk.

**Test.** `CatchUpGateTest`, `HungDiskMonitorTest` and `HungCoordinatorIT`. The case with the old disk was run again on a real cluster, and kept the file.

**Found by** an independent test of the operator's tools.
