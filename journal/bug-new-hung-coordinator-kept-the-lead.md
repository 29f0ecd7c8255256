# A coordinator whose disk hung kept the lead

**How it showed.** Of three coordinators, the one with the active name node had its disk frozen. No other took over, and a `join` had neither begun nor failed after 300 s. The first fix missed a busy coordinator: while eight readers asked its name node for listings, no other took over in 100 s.

**Cause.** The failover controller's health check blocks on that disk, but its heartbeats to ZooKeeper need none. Only workers had a `HungDiskMonitor`. And that counted only the seconds in which the daemons were idle, but a name node answers reads without its disk.

**Fix.** A coordinator with standbys has it too, and there every second counts, because its daemons run no tasks that would make the disk slow. It ends the node's daemons, and they start again when the disk answers.

**Test.** `HungCoordinatorIT`, in which a named pipe makes the probe hang. With a disk that was really frozen, another name node was active after 32 s, and the `join` committed. `HungDiskMonitorTest` has a busy daemon, and fails if only idle seconds count.

**Cost.** A coordinator with standbys, busy or idle, forces two bytes to its disk every few seconds. One whose disk takes over 20 s for that is restarted, also if the disk is only overloaded, as by a worker on the same machine.

**Found by** the check of the promises; the busy coordinator by an independent test.
